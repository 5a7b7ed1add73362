//! The live status page. It is static, and shows nothing that `/group` does not tell anyone.

use bytes::Bytes;
use interlock_gateway::Histogram;

/// The page loads nothing from elsewhere, and no table's name can make it run a script.
pub const SECURITY_POLICY: &str = "default-src 'self'; img-src data:";

/// The content type and the body of the file at `path`, if the page has one.
pub fn file(path: &str) -> Option<(&'static str, Bytes)> {
    const SCRIPT: &str = "text/javascript; charset=utf-8";
    Some(match path {
        "/" => ("text/html; charset=utf-8", include_str!("index.html").into()),
        "/page.css" => ("text/css; charset=utf-8", include_str!("page.css").into()),
        "/chart.js" => (SCRIPT, include_str!("chart.js").into()),
        "/page.js" => {
            let (bounds, script) = (Histogram::BOUNDS_MICROS, include_str!("page.js"));
            (SCRIPT, format!("const LATENCY_BOUNDS_MICROS = {bounds:?};\n{script}").into())
        }
        _ => return None,
    })
}
