//! Takes our changes out of the catalogs for `pg_upgrade`, and puts them back.
//!
//! The schema `interlock` stays, and is carried like a user's, along with the grants on it and the
//! users' objects that depend on it. Only the rows of its tables and a few settings travel in files.

use interlock_link::served_databases;

use super::tool::Workspace;
use crate::config::Sizing;
use crate::data_dir::INCOMING;
use crate::error::Result;
use crate::postgres::{PlainCluster, Postgres, quote_literal};
use crate::setup::existing::TABLES;
use crate::{Config, files};

const PARK: &str = include_str!("park.sql");
const UNPARK: &str = include_str!("unpark.sql");
const HIDE_VERSIONS: &str = include_str!("hide_versions.sql");
const ATTACH: &str = include_str!("../../../../extension/sql/90-attach.sql");

const IS_ATTACHED: &str = "SELECT 1 FROM pg_extension WHERE extname = 'interlock'";

/// `pg_upgrade` leaves out the rows of tables with OIDs as low as those of ours.
const OWN_TABLES: &str = "SELECT oid::regclass FROM pg_class
    WHERE relnamespace = 'interlock'::regnamespace AND relkind = 'r' AND oid < 16384";

/// Each database changes in one transaction, and its tables are saved afterwards, so this can be
/// repeated.
pub fn detach(
    cluster: &PlainCluster,
    new: &Postgres,
    config: &Config,
    workspace: &Workspace,
) -> Result<()> {
    let hide = if new.installation().has_attribute_versions() { "" } else { HIDE_VERSIONS };
    for (number, database) in served_databases(&config.database).enumerate() {
        if !cluster.run(database, IS_ATTACHED)?.is_empty() {
            cluster.run(database, &format!("BEGIN;\n\n{PARK}\n{hide}\nCOMMIT"))?;
        }
        for table in cluster.run(database, OWN_TABLES)? {
            let rows = cluster.run(database, &export(&table))?;
            files::replace(&workspace.path(&file_of(number, &table)), rows.join("\n").as_bytes())?;
        }
    }
    Ok(())
}

/// Selects each row as hexadecimal text, which needs no quoting and fits on a line.
fn export(table: &str) -> String {
    format!("SELECT encode(convert_to(it::text, 'UTF8'), 'hex') FROM {table} it")
}

fn file_of(database: usize, table: &str) -> String {
    format!("{database}-{table}.rows")
}

/// Makes the databases under `name` a member's again. Only those in `incoming` have lost their rows.
pub fn attach(
    postgres: &Postgres,
    name: &str,
    config: &Config,
    workspace: &Workspace,
) -> Result<()> {
    postgres.configure(config, &Sizing::of(config))?;
    for (number, database) in served_databases(&config.database).enumerate() {
        let run = |script: &str| postgres.run_script_durably(name, database, script);
        if run(IS_ATTACHED)?.is_empty() {
            let mut script = "BEGIN;\n\n".to_owned();
            for table in run(OWN_TABLES)?.iter().filter(|_| name == INCOMING) {
                let file = quote_literal(&workspace.shared_path(&file_of(number, table)));
                script += &format!(
                    "DELETE FROM {table};\n\nINSERT INTO {table} SELECT it.* FROM \
                     string_to_table(pg_read_file({file}), E'\\n') line, \
                     unnest(ARRAY[convert_from(decode(line, 'hex'), 'UTF8')::{table}]) it;\n\n"
                );
            }
            run(&format!("{script}{}\nCOMMIT", UNPARK.replace("{attach}", ATTACH)))?;
        }
        // One transaction each, because there may be more tables than room for locks.
        let enlist = |table| format!("SELECT interlock.enlist({table});\n\n");
        run(&run(TABLES)?.iter().map(enlist).collect::<String>())?;
    }
    Ok(())
}

/// Analyzes the tables that have no statistics, which before PostgreSQL 18 is all of them, and those
/// with extended statistics, which no version carries. That calls users' functions, which must not write.
pub fn analyze(postgres: &Postgres, config: &Config) -> Result<()> {
    let run = |script: &str| postgres.run_script_durably(INCOMING, &config.database, script);
    let tables = run("SELECT oid FROM pg_class c
        WHERE oid >= 16384 AND relkind IN ('r', 'm', 'p')
            AND (NOT EXISTS (SELECT FROM pg_statistic WHERE starelid = c.oid)
                OR EXISTS (SELECT FROM pg_statistic_ext WHERE stxrelid = c.oid))")?;
    // By OID, because a name with a line break cannot be read from the output.
    let analyze = |table| {
        format!(
            "BEGIN READ ONLY; DO $$BEGIN EXECUTE 'ANALYZE ' || {table}::regclass; END$$; COMMIT;\n\n"
        )
    };
    run(&tables.iter().map(analyze).collect::<String>()).map(drop)
}
