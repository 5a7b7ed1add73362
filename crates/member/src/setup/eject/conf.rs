//! The configuration files of an ejected database. A member keeps its own elsewhere.

use std::os::unix::fs::MetadataExt;

use nix::unistd::User;

use crate::Config;
use crate::error::{Context, Result};
use crate::postgres::manifest::{ACCEPTED, MANIFEST};
use crate::postgres::{PlainCluster, settings};
use crate::setup::source_settings::AUTO_CONF;
use crate::storage::files;

const SETTINGS: &str = "\
# All that is not set here has PostgreSQL's default, so size the server before you put it to work.

# These change what applications see, and are as they were in the group.
timezone = 'UTC'
datestyle = 'iso, mdy'
default_text_search_config = 'pg_catalog.english'
max_locks_per_transaction = 256

";

/// What a member or a backup leaves in a data directory besides PostgreSQL's own files, by the start of the name.
const LEFTOVERS: [&str; 4] = [MANIFEST, ACCEPTED, "postmaster.opts", "pgsql_tmp"];

/// Writes settings under which the owner of the files gets in as `superuser`, and everyone else by
/// their password. A backup has no `config`, and keeps what it has noted in `postgresql.auto.conf`.
pub fn write(
    cluster: &PlainCluster,
    config: Option<&Config>,
    database: &str,
    superuser: &str,
) -> Result<()> {
    let mut own = config.map(settings::overrides).unwrap_or_default();
    // A member supplies this by itself.
    if !cluster.run(database, "SELECT 1 FROM pg_extension WHERE extname = 'pg_cron'")?.is_empty() {
        own.entry("cron.database_name".into()).or_insert_with(|| database.into());
    }
    let noted = std::fs::read(cluster.path.join(AUTO_CONF)).unwrap_or_default();
    let noted = String::from_utf8_lossy(&noted);
    let is_ours = |line: &&str| line.starts_with("interlock.") || line.starts_with("# Interlock");
    let noted = String::from_iter(noted.split_inclusive('\n').filter(|line| !is_ours(line)));
    let own = own.iter().filter(|(name, _)| !name.starts_with("interlock."));
    let own: String = own.map(|(name, value)| settings::line(name, value)).collect();
    let conf = SETTINGS.to_owned() + &own;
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
    let names = ["postgresql.conf", AUTO_CONF, "pg_hba.conf", "pg_ident.conf"];
    for (name, text) in names.into_iter().zip([conf, noted, hba, ident]) {
        let path = cluster.path.join(name);
        files::replace(&path, text.as_bytes())?;
        cluster.account.give(&path)?;
    }
    let entries = std::fs::read_dir(&cluster.path).on("read", &cluster.path)?.flatten();
    let is_left_over = |name: &str| LEFTOVERS.iter().any(|it| name.starts_with(it));
    let mut leftovers = entries.filter(|it| is_left_over(&it.file_name().to_string_lossy()));
    leftovers.try_for_each(|it| files::remove(&it.path()))
}
