//! Gives a database from an older build's backup the objects that the extension has gained since.

use tokio_postgres::Client;

use crate::error::{Result, failed};

/// Each is a table, and the script that makes it and whatever comes with it.
const ADDITIONS: [(&str, &str); 2] = [
    (
        "interlock.locales",
        concat!(
            include_str!("../../extension/sql/46-locales.sql"),
            "ALTER EXTENSION interlock ADD FUNCTION interlock.locale_hash;
             ALTER EXTENSION interlock ADD FUNCTION interlock.zone_hash;"
        ),
    ),
    ("interlock.dropped", include_str!("../../extension/sql/47-dropped.sql")),
];

pub async fn install(client: &Client) -> Result<()> {
    for (table, script) in ADDITIONS {
        let action = format!("add table {table}");
        let found = client.query_one("SELECT to_regclass($1) IS NULL", &[&table]).await;
        if found.map_err(failed(&action))?.get(0) {
            let script = format!("{script} ALTER EXTENSION interlock ADD TABLE {table}");
            client.batch_execute(&script).await.map_err(failed(&action))?;
        }
    }
    Ok(())
}
