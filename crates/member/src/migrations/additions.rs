//! Gives a database from a backup in format 4 the objects that format 5 added.

use tokio_postgres::Client;

use crate::error::{Result, failed};

/// Each is a script, and the objects that it makes.
const ADDITIONS: [(&str, &[&str]); 3] = [
    (
        include_str!("../../../extension/sql/46-locales.sql"),
        &[
            "TABLE interlock.locales",
            "FUNCTION interlock.locale_hash",
            "FUNCTION interlock.zone_hash",
        ],
    ),
    (include_str!("../../../extension/sql/47-dropped.sql"), &["TABLE interlock.dropped"]),
    (
        include_str!("../../../extension/sql/48-waits.sql"),
        &["FUNCTION interlock.waits", "FUNCTION interlock.let_pass"],
    ),
];

/// Users' event triggers must not run as the member.
const WITHOUT_TRIGGERS: &str = "SET LOCAL session_replication_role = replica;";

pub async fn install(client: &Client) -> Result<()> {
    for (script, objects) in ADDITIONS {
        let (_, name) = objects[0].split_once(' ').expect("a kind and a name");
        let action = format!("add {name}");
        let is_missing = "SELECT to_regclass($1) IS NULL AND to_regproc($1) IS NULL";
        if client.query_one(is_missing, &[&name]).await.map_err(failed(&action))?.get(0) {
            let adopt = |object| format!("ALTER EXTENSION interlock ADD {object};");
            let adoptions: String = objects.iter().map(adopt).collect();
            let mut script = [WITHOUT_TRIGGERS, script, &adoptions].concat();
            if name == "interlock.locales" {
                script += &crate::postgres::locales::adoption();
            }
            client.batch_execute(&script).await.map_err(failed(&action))?;
        }
    }
    Ok(())
}
