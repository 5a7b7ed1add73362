//! Compiles the libraries that are preloaded into members whose disks or clocks are rigged.

use std::env;
use std::path::Path;

fn main() {
    let out_dir = env::var_os("OUT_DIR").expect("cargo sets OUT_DIR");
    for name in ["clock", "disk"] {
        let source = format!("src/rig/{name}.c");
        println!("cargo::rerun-if-changed={source}");
        let library = Path::new(&out_dir).join(format!("{name}.so"));
        let mut compiler = cc::Build::new().debug(false).get_compiler().to_command();
        let status = compiler.args(["-shared", &source, "-ldl", "-o"]).arg(library).status();
        assert!(status.is_ok_and(|status| status.success()), "could not compile {source}");
    }
}
