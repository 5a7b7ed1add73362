//! Serves the *maintenance databases*, `postgres` and `template1`, to which PostgreSQL's tools connect first.
//!
//! The log is not applied to them, and the extension lets a session there change only what all
//! databases share. A member gives each our SQL objects when its first client asks for it.

use std::sync::Arc;

use interlock_gateway::{OtherDatabase, OtherDatabases};
use interlock_writeset::FORMAT_ROLLING;
use tokio::runtime::Handle;
use tokio::sync::Mutex;

use crate::error::{Result, failed};
use crate::postgres::Postgres;

/// In a group that was founded without the first, the second serves under both names.
const NAMES: [&str; 2] = ["postgres", "template1"];

/// The extension's version there. It is no format, so that nobody takes the database for a group's.
pub const VERSION: &str = "maintenance";

/// Selects the first of the databases `$1` that takes connections, and whether the role `$2` may connect.
const FIRST_OPEN: &str = "
    SELECT array_position($1, datname::text), has_database_privilege($2::oid, oid, 'CONNECT') IS TRUE
    FROM pg_database WHERE datallowconn AND datname::text = ANY ($1) ORDER BY 1 LIMIT 1";

/// Selects whether a database has our objects, and whether an import has left it unfit for them.
const STATE: &str = "
    SELECT EXISTS (SELECT FROM pg_extension WHERE extname = 'interlock'),
           EXISTS (SELECT FROM pg_class WHERE oid >= 16384 AND relkind IN ('r', 'p', 'm', 'f', 'S'))
               OR getdatabaseencoding() <> 'UTF8'";

const BEGIN: &str = "BEGIN; SET LOCAL session_replication_role = replica;\n";

/// In an import the member's role is not role 10, which may be no superuser. That one gets the functions
/// that stand in for PostgreSQL's, and no record of ownership stays under an OID that has moved.
const HAND_OVER: &str = "
    UPDATE pg_proc SET proowner = 10 WHERE pronamespace = 'pg_catalog'::regnamespace AND proowner <> 10
      AND probin = 'interlock';
    DELETE FROM pg_shdepend USING pg_database d
    WHERE (dbid, classid, deptype) = (d.oid, 'pg_proc'::regclass, 'o') AND datname = current_database()
      AND (objid, refobjid) NOT IN (SELECT oid, proowner FROM pg_proc);";

/// Returns what the gateway asks about logins to other databases than the group's.
pub fn for_gateway(postgres: &Postgres) -> OtherDatabases {
    let (postgres, runtime) = (Arc::new(Mutex::new(postgres.clone())), Handle::current());
    Box::new(move |name, role| {
        let first = NAMES.iter().position(|&it| it == name);
        let (postgres, runtime) = (postgres.clone(), runtime.clone());
        Box::pin(async move {
            let Some(first) = first else { return OtherDatabase::Missing };
            let postgres = postgres.lock_owned().await;
            // In a task of its own, so that a client which leaves interrupts no installation.
            let task = runtime.spawn(async move {
                let outcome = open(&postgres, &NAMES[first..], role).await;
                outcome.inspect_err(|error| tracing::warn!("{error}")).ok()
            });
            task.await.ok().flatten().unwrap_or(OtherDatabase::Unavailable)
        })
    })
}

async fn open(postgres: &Postgres, names: &[&'static str], role: u32) -> Result<OtherDatabase> {
    let found = postgres.connect().await?.query_opt(FIRST_OPEN, &[&names, &role]).await;
    let name = match found.map_err(failed("look up a database"))? {
        None => return Ok(OtherDatabase::Missing),
        Some(row) if row.get(1) => names[row.get::<_, i32>(0) as usize - 1],
        Some(_) => return Ok(OtherDatabase::Forbidden),
    };
    let (client, action) = (postgres.connect_to(name).await?, format!("prepare database {name}"));
    let state = client.query_one(STATE, &[]).await.map_err(failed(&action))?;
    match (state.get(0), state.get(1)) {
        (true, _) => {}
        (false, true) => return Ok(OtherDatabase::Unfit),
        (false, false) => {
            let first = [BEGIN, super::EXTENSION_SQL, HAND_OVER].concat();
            client.batch_execute(&first).await.map_err(failed(&action))?;
            let format = super::format_of(&client).await?;
            super::migrate(&client, format, FORMAT_ROLLING).await.map_err(failed(&action))?;
            let end = format!(
                "UPDATE pg_extension SET extversion = '{VERSION}' WHERE extname = 'interlock'; COMMIT"
            );
            client.batch_execute(&end).await.map_err(failed(&action))?;
        }
    }
    Ok(OtherDatabase::Ready(name))
}
