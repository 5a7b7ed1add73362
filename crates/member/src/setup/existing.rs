//! Founds a group on a database that exists: another group's backup, or a plain PostgreSQL's.

use std::fs;
use std::io::Read;
use std::path::Path;

use interlock_gateway::import_rules;
use interlock_link::{SYSTEM_ROLE, locking_sql};

use super::copy::{CheckedCopy, Proof, Purpose, Source, Workplace};
use super::found::{Login, found_with};
use super::source_settings::{AUTO_CONF, SourceSettings};
use crate::Config;
use crate::error::{Context, Error, Result};
use crate::migrations::EXTENSION_SQL;
use crate::postgres::carried::PORTABLE_TYPES;
use crate::postgres::manifest::{ACCEPTED, MANIFEST};
use crate::postgres::wal::CONTROL_FILE;
use crate::postgres::{
    Installation, Postgres, locales, major_of_database, quote_literal, quote_name,
};
use crate::storage::data_dir::INCOMING;
use crate::storage::{files, secret};

/// The file, beside a founder's settings, that has the rules of the server that it was founded on.
pub(super) const IMPORTED_RULES: &str = "imported_hba.conf";

const SURVEY: &str = include_str!("survey.sql");
const REPLACED: &str = include_str!("replaced.sql");

const TABLES: &str = "SELECT oid FROM pg_class WHERE relkind = 'r' AND relpersistence = 'p'
    AND relnamespace::regnamespace::text NOT IN ('pg_catalog', 'information_schema', 'interlock')";

/// Lists what `CREATE` would have refused in a group, as obstacles. It needs the extension.
const REFUSALS: &str = "
    CREATE FUNCTION pg_temp.obstacle(oid, bool) RETURNS text AS 'interlock', 'interlock_obstacle' LANGUAGE c STRICT;\n
    SELECT format('!%s: %s', pg_describe_object(tableoid, oid, 0), obstacle)
    FROM (SELECT tableoid, oid, pg_temp.obstacle(oid, :is_import) FROM pg_class
          WHERE relkind IN ('i', 'I', 'p') AND oid >= 16384 AND relpersistence = 'p'
          OFFSET 0) _ WHERE obstacle <> ''";

/// The builds that kept no digest let in some of what [`REFUSALS`] lists.
const HAS_DIGEST: &str = "SELECT 1 FROM pg_attribute WHERE (attrelid, attname) = ('interlock.applied'::regclass, 'digest')";

/// Those builds could also give indexes whose names differ only in a number each other's entries.
/// This lists the statements that build them again, by the search path that their members had.
const REBUILDS: &str = "
    SELECT format('SET search_path = pg_catalog, %s, public; REINDEX INDEX %s;', schema, index) FROM (
        SELECT oid::regclass, relnamespace::regnamespace,
               count(*) OVER namesakes > 1 AND count(coalesce(indexprs, indpred)) OVER namesakes > 0
        FROM pg_index JOIN pg_class ON oid = indexrelid
        WHERE indisvalid AND relkind = 'i' AND relpersistence = 'p'
        WINDOW namesakes AS (PARTITION BY indrelid, rtrim(left(relname, 50), '0123456789'))
    ) _(index, schema, may_be_swapped) WHERE may_be_swapped";

/// Has objects numbered from 15000, as in a new database. The extension knows its own by their being below 16384.
const LOWER_OIDS: &str = "
    CREATE FUNCTION pg_temp.swap_next_oid(oid) RETURNS oid AS 'interlock', 'interlock_swap_next_oid' LANGUAGE c STRICT;\n
    CREATE TABLE pg_temp.former_oid (next oid);\n
    INSERT INTO pg_temp.former_oid SELECT pg_temp.swap_next_oid(15000);\n\n";

const RESTORE_OIDS: &str = "SELECT pg_temp.swap_next_oid(next) FROM pg_temp.former_oid";

/// Whatever tied the copy to the server it came from.
const TIES: [&str; 3] = ["standby.signal", AUTO_CONF, MANIFEST];

/// Nothing if a superuser can log in. Otherwise the one that `initdb` made or, in a group's backup,
/// a name that is free.
const SUPERUSER_WITHOUT_LOGIN: &str = "
    SELECT name FROM (
        SELECT 0, rolname::text FROM pg_authid WHERE oid = 10 AND rolname <> 'interlock_system'
        UNION ALL SELECT n, 'admin' || n FROM generate_series(1, (SELECT count(*) FROM pg_authid)) n
        WHERE NOT EXISTS (SELECT FROM pg_authid WHERE rolname = 'admin' || n)) names (rank, name)
    WHERE NOT EXISTS (SELECT FROM pg_authid WHERE rolsuper AND rolcanlogin AND rolpassword ~ '^SCRAM'
                      AND coalesce(rolvaliduntil, 'infinity') > now())
    ORDER BY rank LIMIT 1";

/// A row if the database has `interlock.locking` on.
const IS_LOCKING: &str = "
    SELECT 1 FROM pg_db_role_setting JOIN pg_database d ON d.oid = setdatabase, unnest(setconfig) it
    WHERE setrole = 0 AND datname = current_database()
      AND CASE WHEN it ~* '^interlock[.]locking=' THEN split_part(it, '=', 2)::bool END";

/// Something that will not work as it did, in a sentence.
pub type Finding = String;

/// What an operator must be told of a new group.
#[derive(Default)]
pub struct Report {
    pub findings: Vec<Finding>,
    /// The superuser that was given a password, because an existing database had none with one.
    pub superuser: Option<Login>,
    /// A line that each member needs under `[postgres.settings]`.
    pub setting: Option<String>,
    /// Who may log in from where, if the source was a plain server that had such rules.
    pub rules: Option<String>,
    /// Whether the database has `interlock.locking` on.
    pub is_locking: bool,
}

/// Unless `locking` is given, the database keeps the `interlock.locking` that it had.
pub fn found_on(
    config: &Config,
    size: usize,
    source: &Path,
    locking: Option<bool>,
) -> Result<Report> {
    let source = Source::at(source, Purpose::Found);
    require_major(config, major_of_database(&source.database), &source.database)?;
    let state = server_state(&source.database);
    found_with(std::slice::from_ref(config), size, |postgres, _| {
        let place = Incoming { postgres, database: &config.database, state };
        adopt(config, postgres, CheckedCopy::check(&source, &place)?, locking)
    })
}

/// A new member's directory `incoming`, which takes a copy of the source, so that this is only read.
struct Incoming<'a> {
    postgres: &'a Postgres,
    database: &'a str,
    /// The source's [`server_state`] from before it was first looked at.
    state: [Option<Vec<u8>>; 2],
}

impl Workplace for Incoming<'_> {
    fn receive(&self, source: &Path) -> Result<()> {
        let incoming = self.postgres.dir.path(INCOMING);
        // Made afresh, so that all of it is given to PostgreSQL's user below.
        files::remove(&incoming)?;
        let copied = files::copy_tree(source, &incoming);
        if server_state(source) != self.state {
            return Err(refusal(
                source,
                "its server was started while it was copied; keep it shut down, or use pg_basebackup",
            ));
        }
        copied?;
        files::remove(&incoming.join("pg_replslot"))?;
        files::make_dir(&incoming.join("pg_replslot"), 0o700)?;
        if source.join("standby.signal").exists() {
            // A crash recovery would keep to one timeline, and so end where its primary last failed over.
            files::replace(&incoming.join("recovery.signal"), b"")?;
        }
        files::remove(&incoming.join(ACCEPTED))?;
        self.postgres.dir.make_private(INCOMING)
    }

    fn verify_manifest(&self) -> Result<()> {
        self.postgres.verify_backup()
    }

    fn begin(&self, _: Proof) -> Result<()> {
        let incoming = self.postgres.dir.path(INCOMING);
        TIES.iter().try_for_each(|name| files::remove(&incoming.join(name)))
    }

    fn ask(&self, sql: &str) -> Result<Vec<String>> {
        self.postgres.run_script(self.database, sql)
    }
}

/// Makes the copy in `incoming` a new group's database.
pub(super) fn adopt(
    config: &Config,
    postgres: &Postgres,
    copy: CheckedCopy,
    locking: Option<bool>,
) -> Result<Report> {
    let refuse = |why: &str| refusal(copy.name(), why);
    let (format, settings) = (copy.format(), copy.settings());
    let run = |script: &str| postgres.run_script(&config.database, script);
    let survey = |script: &str| {
        let findings = run(script)?;
        let obstacles: Vec<_> = findings.iter().filter_map(|it| it.strip_prefix('!')).collect();
        match obstacles.is_empty() {
            true => Ok(findings),
            false => Err(refuse(&format!("\n  {}", obstacles.join("\n  ")))),
        }
    };
    let mut findings = [&survey(SURVEY)?, copy.findings()].concat();
    settings.obstacle().map_or(Ok(()), |why| Err(refuse(&why)))?;
    let rules = if format.is_none() { carry_rules(&copy, &mut findings)? } else { None };
    // Our scripts need it, and its owner may have dropped it.
    let lacks_plpgsql = run("SELECT 1 FROM pg_language WHERE lanname = 'plpgsql'")?.is_empty();
    if lacks_plpgsql {
        run("CREATE EXTENSION plpgsql")?;
    }
    // A choice that the database has itself is not replaced by its server's.
    if let Some(is_on) = locking {
        run(&locking_sql(is_on))?;
    }
    findings.extend(carry_settings(settings, run)?);
    // An ejected database has that role still, if `initdb` made it.
    let has_role = format.is_none()
        && !run(&format!("SELECT 1 WHERE 10::regrole::text = '{SYSTEM_ROLE}'"))?.is_empty();
    if has_role {
        let rights =
            "LOGIN SUPERUSER REPLICATION PASSWORD NULL VALID UNTIL 'infinity' CONNECTION LIMIT -1";
        run(&format!("ALTER ROLE {SYSTEM_ROLE} {rights}; ALTER ROLE {SYSTEM_ROLE} RESET ALL"))?;
    }
    let superuser = ensure_superuser(run)?;
    let is_locking = !run(IS_LOCKING)?.is_empty();
    if run("SHOW wal_segment_size")? != ["16MB"] {
        postgres.reset_wal()?;
    }
    if run("SHOW data_checksums")? == ["off"] {
        postgres.enable_checksums()?;
    }
    if format.is_none() {
        let role = format!("CREATE ROLE {SYSTEM_ROLE} LOGIN SUPERUSER REPLICATION;\n\n");
        let role = if has_role { "" } else { &role };
        run(&[LOWER_OIDS, role, EXTENSION_SQL, RESTORE_OIDS].concat())?;
        run(&locales::adoption())?;
        survey(&REFUSALS.replace(":is_import", "true"))?;
        survey(REPLACED)?;
        // One transaction each, because there may be more tables than room for locks.
        let enlist = |table| format!("SELECT interlock.enlist({table});\n\n");
        run(&run(TABLES)?.iter().map(enlist).collect::<String>())?;
    } else if run(HAS_DIGEST)?.is_empty() {
        survey(&REFUSALS.replace(":is_import", "false"))?;
        run(&run(REBUILDS)?.join("\n\n")).map_err(|why| refuse(&why.to_string()))?;
    }
    if lacks_plpgsql {
        run("DROP EXTENSION plpgsql")?;
    }
    // The new group's log starts from nothing, and no old void may pass for one of its own.
    run("ALTER TABLE interlock.applied ADD COLUMN IF NOT EXISTS digest int8")?;
    run("UPDATE interlock.applied SET position = 0, digest = 0")?;
    run("UPDATE interlock.voided SET voided_at = -voided_at WHERE voided_at > 0")?;
    // Nor may a slot, whose positions were the old log's.
    // Before format 10, a table of that name is a user's.
    let has_slots = "SELECT count(*) > 0 FROM pg_depend WHERE deptype = 'e' \
                     AND classid = 'pg_class'::regclass AND objid = to_regclass('interlock.slots')";
    if run(has_slots)? == ["t"] {
        run("TRUNCATE interlock.slots, interlock.feed")?;
    }
    let types = settings.get(PORTABLE_TYPES).map(toml::Value::from);
    let setting = types.map(|types| format!("\"{PORTABLE_TYPES}\" = {types}"));
    findings.extend(
        setting.iter().map(|it| format!("give each further member this one's setting {it}")),
    );
    Ok(Report { findings, superuser, setting, rules, is_locking })
}

/// Refuses a source whose major version is not that of new groups.
pub(super) fn require_major(config: &Config, major: Option<u32>, source: &Path) -> Result<()> {
    let own = Installation::for_new_database(&config.postgres)?.major;
    let Some(its) = major.filter(|&it| it != own) else { return Ok(()) };
    let why = format!(
        "it is of PostgreSQL {its}, and new groups here run {own}; install Interlock for {its}, and \
         set INTERLOCK_POSTGRES_VERSION={its}"
    );
    Err(refusal(source, &why))
}

fn refusal(source: &Path, why: &str) -> Error {
    Purpose::Found.refusal(source, why)
}

/// Refuses a data directory, which need not exist yet, that would be a part of its own source.
pub(super) fn require_outside(source: &Path, data_dir: &Path) -> Result<()> {
    let data_dir = std::path::absolute(data_dir).on("resolve", data_dir)?;
    let existing = data_dir.ancestors().find_map(|it| it.canonicalize().ok());
    match existing.zip(source.canonicalize().ok()) {
        Some((inner, outer)) if inner.starts_with(&outer) => {
            Err(refusal(source, "the new data directory is inside it; choose another"))
        }
        _ => Ok(()),
    }
}

/// Differs from the moment at which a server starts on the directory, and after it has stopped again.
fn server_state(dir: &Path) -> [Option<Vec<u8>>; 2] {
    ["postmaster.pid", CONTROL_FILE].map(|name| fs::read(dir.join(name)).ok())
}

/// Gives the database the server's settings that change what a statement means, and says what became of each.
fn carry_settings(
    settings: &SourceSettings,
    run: impl Fn(&str) -> Result<Vec<String>>,
) -> Result<Vec<Finding>> {
    let mut findings = run(&settings.carrying_script())?;
    let left_behind = settings.left_behind().join(", ");
    if !left_behind.is_empty() {
        findings.push(format!("these settings of the server are not used: {left_behind}"));
    }
    if let Some(file) = &settings.chosen_file {
        findings.push(format!(
            "the server's settings were read from \"{}\"; if it ran with others, put those there and import again",
            file.display()
        ));
    }
    for file in &settings.absent {
        findings.push(format!(
            "\"{}\" is missing; if the server had settings there, put it back and import again",
            file.display()
        ));
    }
    if !settings.has_main_file {
        findings.push(
            "the copy has no postgresql.conf, so TimeZone is UTC and DateStyle is ISO, MDY; if the \
             server had others, put that file and its conf.d into the copy and import again"
                .into(),
        );
    }
    Ok(findings)
}

/// The server's `pg_hba.conf`, as far as a member can follow it.
fn carry_rules(copy: &CheckedCopy, findings: &mut Vec<Finding>) -> Result<Option<String>> {
    let file = copy.settings().rules_file(copy.name());
    if !file.exists() {
        findings.push(
            "the copy has no pg_hba.conf, so every role may log in from anywhere; if the server had \
             other rules, put that file into the copy and import again"
                .into(),
        );
        return Ok(None);
    }
    let (dir, name) = (file.with_file_name(""), file.file_name().unwrap_or_default());
    let mut text = Vec::new();
    let read =
        files::open_within(&dir, Path::new(name)).and_then(|mut it| it.read_to_end(&mut text));
    read.on("read", &file)?;
    let rules = import_rules(&String::from_utf8_lossy(&text)).map_err(|why| {
        let file = file.display();
        refusal(copy.name(), &format!("a member cannot follow \"{file}\": {why}; rewrite that"))
    })?;
    findings.extend(rules.notes.iter().map(|note| format!("in pg_hba.conf, {note}")));
    findings.push(format!(
        "the server's pg_hba.conf is now {IMPORTED_RULES}, beside the settings; add your clients' \
         addresses there, and give each further member that file in clients.hba_file"
    ));
    Ok(Some(rules.text))
}

/// Gives a superuser a password if none could log in, since nobody could do that afterwards.
fn ensure_superuser(run: impl Fn(&str) -> Result<Vec<String>>) -> Result<Option<Login>> {
    let Some(role) = run(SUPERUSER_WITHOUT_LOGIN)?.pop() else { return Ok(None) };
    let login = Login { role, password: secret::draw() };
    let (name, literal) = (quote_name(&login.role), quote_literal(&login.role));
    let exists = !run(&format!("SELECT 1 FROM pg_authid WHERE rolname = {literal}"))?.is_empty();
    let verb = if exists { "ALTER" } else { "CREATE" };
    let password = quote_literal(&login.password);
    run(&format!("{verb} ROLE {name} SUPERUSER LOGIN VALID UNTIL 'infinity' PASSWORD {password}"))?;
    Ok(Some(login))
}
