//! The configuration files of an ejected database. A member keeps its own elsewhere.

use std::os::unix::fs::MetadataExt;

use nix::unistd::User;

use crate::config::PostgresConfig;
use crate::error::{IoContext, Result};
use crate::files;
use crate::postgres::{PlainCluster, settings};

const SETTINGS: &str = "\
# All that is not set here has PostgreSQL's default, so size the server before you put it to work.

# These change what applications see, and are as they were in the group.
timezone = 'UTC'
datestyle = 'iso, mdy'
default_text_search_config = 'pg_catalog.english'
max_locks_per_transaction = 256
# A group lets only one of two concurrent writers of a row commit. Under READ COMMITTED both would,
# and an application that relies on that would lose updates.
default_transaction_isolation = 'repeatable read'

";

const PG_CRON_SETTINGS: &str = "\
# pg_cron's own launcher runs its jobs from now on. In background workers they need no password.
shared_preload_libraries = 'pg_cron'
cron.use_background_workers = on
";

/// What a member or a backup leaves in a data directory besides PostgreSQL's own files.
const LEFTOVERS: [&str; 8] = [
    "postgresql.auto.conf",
    "backup_manifest",
    "postmaster.opts",
    "pgsql_tmp_interlock_attempts",
    "pgsql_tmp_interlock_link",
    "pgsql_tmp_interlock_stamp",
    "pgsql_tmp_interlock_stanza",
    interlock_writeset::Spool::DIRECTORY,
];

/// Writes settings under which the owner of the files gets in as `superuser`, and everyone else by
/// their password.
pub fn write(
    cluster: &PlainCluster,
    config: &PostgresConfig,
    database: &str,
    superuser: &str,
) -> Result<()> {
    LEFTOVERS.iter().try_for_each(|name| files::remove(&cluster.path.join(name)))?;
    let mut conf = SETTINGS.to_owned();
    if !cluster.run(database, "SELECT 1 FROM pg_extension WHERE extname = 'pg_cron'")?.is_empty() {
        conf += PG_CRON_SETTINGS;
        conf += &settings::line("cron.database_name", database);
    }
    for (name, value) in config.settings.iter().filter(|it| !it.0.starts_with("interlock.")) {
        let text = value.as_str().map_or_else(|| value.to_string(), str::to_owned);
        conf += &settings::line(name, &text);
    }
    let uid = cluster.path.metadata().on("read", &cluster.path)?.uid();
    let owner = User::from_uid(uid.into()).ok().flatten();
    let owner = owner.map_or_else(|| "postgres".to_owned(), |user| user.name);
    let hba = format!(
        "local all \"{superuser}\" peer map=owner\n\
         local all all scram-sha-256\n\
         host all all 127.0.0.1/32 scram-sha-256\n\
         host all all ::1/128 scram-sha-256\n\
         local replication \"{superuser}\" peer map=owner\n"
    );
    let ident = format!("owner \"{owner}\" \"{superuser}\"\n");
    for (name, text) in [("postgresql.conf", conf), ("pg_hba.conf", hba), ("pg_ident.conf", ident)]
    {
        let path = cluster.path.join(name);
        files::replace(&path, text.as_bytes())?;
        cluster.account.give(&path)?;
    }
    Ok(())
}
