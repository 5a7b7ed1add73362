//! Reads the settings of a server that is being imported, and carries over those that change what a
//! statement means. They become settings of the database, so that every member has them.

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};
use std::{fs, io};

use crate::Config;
use crate::error::Result;
use crate::postgres::carried::{self, PORTABLE_TYPES, is_carried};
use crate::postgres::{quote_literal, settings};
use crate::storage::files;

/// What `ALTER SYSTEM` writes. A group's backup has its member's settings there.
pub const AUTO_CONF: &str = "postgresql.auto.conf";

/// As in PostgreSQL.
const INCLUDE_DEPTH_MAX: u32 = 10;

/// Makes `value` the database's setting `name`, unless that is the value already or the database has its
/// own. `FROM CURRENT` quotes a list as PostgreSQL wants it.
const CARRY: &str = "
    CREATE FUNCTION pg_temp.carry(name text, value text, path text) RETURNS SETOF text LANGUAGE plpgsql
    SET search_path = pg_catalog AS $$
    DECLARE
        -- The member's own sessions have another level and path than clients get.
        before text := CASE name WHEN 'default_transaction_isolation' THEN 'read committed'
                       WHEN 'search_path' THEN '\"$user\", public'
                       ELSE current_setting(name, true) END;
        command text := format('ALTER DATABASE %I SET %I FROM CURRENT', current_database(), name);
        note text := format('the database now has the server''s setting %s = %L', name, value);
        is_new bool;
        stored text;
        whole text;
    BEGIN
        -- A stored style may name only one of its two halves, and took the other from the server's.
        FOR stored IN SELECT DISTINCT it FROM pg_db_role_setting, unnest(setconfig) it
                      WHERE name = 'datestyle' AND it ~* '^datestyle=' LOOP
            PERFORM set_config(name, before, true), set_config(name, value, true);
            whole := 'DateStyle=' || set_config(name, split_part(stored, '=', 2), true);
            UPDATE pg_db_role_setting SET setconfig = array_replace(setconfig, stored, whole);
            PERFORM set_config(name, before, true);
        END LOOP;
        IF EXISTS (SELECT FROM pg_db_role_setting s LEFT JOIN pg_database d ON d.oid = setdatabase,
                          unnest(setconfig) setting
                   WHERE setrole = 0 AND (setdatabase = 0 OR datname = current_database())
                     AND lower(split_part(setting, '=', 1)) = name) THEN
            RETURN;
        END IF;
        -- No session can set this one for itself.
        IF name = 'interlock.locking' THEN
            EXECUTE format('ALTER DATABASE %I SET %s = %L', current_database(), name, value);
            RETURN NEXT note;
            RETURN;
        END IF;
        -- From here on the value may be a search path, so no name is left to it.
        IF name = 'default_text_search_config' THEN
            PERFORM set_config('search_path', path, true);
        END IF;
        is_new := coalesce(pg_catalog.set_config(name, value, true) OPERATOR(pg_catalog.<>) before, true);
        IF is_new THEN
            EXECUTE command;
            RETURN NEXT note;
        END IF;
    END $$;\n\n";

/// Values by the names of their settings, in lower case.
#[derive(Default)]
pub struct SourceSettings {
    values: BTreeMap<String, String>,
    /// Debian keeps it outside the data directory, so a base backup lacks it.
    pub has_main_file: bool,
    /// The one that was read, if the server's command line named one.
    pub chosen_file: Option<PathBuf>,
    /// The directory has a main file too, which means something else.
    is_ambiguous: bool,
    /// The files that it names with `include_if_exists`, and that are not there.
    pub absent: Vec<PathBuf>,
    /// The files and directories without which PostgreSQL would not have started.
    unread: Vec<(PathBuf, io::Error)>,
}

impl SourceSettings {
    /// Those that a server last ran with on the directory `source`.
    pub fn of_server(source: &Path) -> Self {
        let inner = source.join("postgresql.conf");
        let Some(named) = options(source).get("config_file").map(|it| source.join(it)) else {
            return Self::with_main_file(source, &inner);
        };
        // The directory may have come from another machine, so that this is another server's file.
        let written = |file: &Path| fs::metadata(file).and_then(|it| it.modified()).ok();
        let shutdown = written(&source.join("global/pg_control"));
        let may_be_its_own = written(&named).is_some_and(|time| Some(time) <= shutdown);
        let main = if may_be_its_own || !inner.is_file() { named } else { inner.clone() };
        let (mut settings, rival) =
            (Self::with_main_file(source, &main), Self::with_main_file(source, &inner));
        settings.is_ambiguous = rival.has_main_file && !rival.carried().eq(settings.carried());
        settings.chosen_file = settings.has_main_file.then_some(main);
        settings
    }

    fn with_main_file(source: &Path, main: &Path) -> Self {
        let mut settings = Self { has_main_file: main.is_file(), ..Self::default() };
        if settings.has_main_file {
            // PostgreSQL's default. A member's is what `initdb` would have written.
            settings.values.insert("default_text_search_config".into(), "pg_catalog.simple".into());
        }
        settings.read_if_present(main, 0);
        settings.read_if_present(&source.join(AUTO_CONF), 0);
        settings.values.extend(options(source));
        settings
    }

    /// For a source that is known to bring no settings, as an archive brings none.
    pub fn none() -> Self {
        Self { has_main_file: true, ..Self::default() }
    }

    /// Those that a member has noted in its backup. It never ran by the other files there.
    pub fn of_backup(source: &Path) -> Self {
        let mut settings = Self::none();
        settings.read_if_present(&source.join(AUTO_CONF), 0);
        settings
    }

    /// Those that a backup would have noted, by the `file` that a member has written for its PostgreSQL.
    pub fn of_member(file: &Path) -> Self {
        let mut all = Self::default();
        all.read_if_present(file, 0);
        let own = all.carried().filter(|(name, value)| !settings::is_built_in(name, value));
        let own = own.chain(all.get(PORTABLE_TYPES).map(|types| (PORTABLE_TYPES, types)));
        let values = own.map(|(name, value)| (name.to_owned(), value.to_owned())).collect();
        Self { values, has_main_file: true, ..all }
    }

    /// Where the server on the directory `source` had its `pg_hba.conf`. A copy may have it in that directory instead.
    pub fn rules_file(&self, source: &Path) -> PathBuf {
        let inner = source.join("pg_hba.conf");
        let beside_main = self.chosen_file.as_ref().map(|it| it.with_file_name("pg_hba.conf"));
        let named = self.get("hba_file").map(|it| source.join(it)).or(beside_main);
        named.filter(|it| it.exists()).unwrap_or(inner)
    }

    pub fn get(&self, name: &str) -> Option<&str> {
        self.values.get(name).map(String::as_str)
    }

    /// Why a group could not mean by a statement what the server did.
    pub fn obstacle(&self) -> Option<String> {
        if let Some(file) = self.chosen_file.as_ref().filter(|_| self.is_ambiguous) {
            return Some(format!(
                "its postgresql.conf differs from \"{}\", which its postmaster.opts names; if the server ran \
                 with the first, remove postmaster.opts, and otherwise remove that postgresql.conf",
                file.display()
            ));
        }
        if let Some((path, error)) = self.unread.first() {
            return Some(format!(
                "could not read its settings in \"{}\": {error}; put there what the server had",
                path.display()
            ));
        }
        (self.get("timezone") == Some("localtime")).then(|| {
            "its timezone is localtime, which differs between machines; name the zone".into()
        })
    }

    /// The script that carries them over. It selects a note for each that has changed the database.
    pub fn carrying_script(&self) -> String {
        let path = quote_literal(self.get("search_path").unwrap_or("public"));
        let calls = self.carried().map(|(name, value)| {
            format!(
                "SELECT pg_temp.carry({}, {}, {path});\n\n",
                quote_literal(name),
                quote_literal(value)
            )
        });
        CARRY.to_owned() + &calls.collect::<String>()
    }

    /// The names of all the others.
    pub fn left_behind(&self) -> Vec<&str> {
        let carried: BTreeSet<_> = self.carried().map(|(name, _)| name).collect();
        self.values
            .keys()
            .map(String::as_str)
            .filter(|&name| !carried.contains(name) && name != PORTABLE_TYPES)
            .collect()
    }

    fn carried(&self) -> impl Iterator<Item = (&str, &str)> {
        let all = self.values.iter().map(|(name, value)| (name.as_str(), value.as_str()));
        all.filter(|(name, _)| is_carried(name, self.get("shared_preload_libraries")))
    }

    /// Says whether it is present.
    fn read_if_present(&mut self, file: &Path, depth: u32) -> bool {
        let is_present = file.try_exists().unwrap_or(true);
        if is_present {
            self.read(file, depth);
        }
        is_present
    }

    /// Takes in a file, with the files that it includes. A later value replaces an earlier one.
    fn read(&mut self, file: &Path, depth: u32) {
        let too_deep = || Err(io::Error::other("includes are nested too deeply"));
        let text = match if depth > INCLUDE_DEPTH_MAX { too_deep() } else { fs::read(file) } {
            Ok(text) => text,
            Err(error) => return self.unread.push((file.to_owned(), error)),
        };
        for (name, value) in String::from_utf8_lossy(&text).lines().filter_map(parse_line) {
            let included = file.with_file_name("").join(&value);
            match name.as_str() {
                "include" => self.read(&included, depth + 1),
                "include_if_exists" => {
                    let is_present = self.read_if_present(&included, depth + 1);
                    self.absent.extend((!is_present).then_some(included));
                }
                "include_dir" => match settings_files(&included) {
                    Ok(files) => files.iter().for_each(|file| self.read(file, depth + 1)),
                    Err(error) => self.unread.push((included, error)),
                },
                _ => drop(self.values.insert(name, value)),
            }
        }
    }
}

/// The files that `include_dir` takes, in its order.
fn settings_files(dir: &Path) -> io::Result<BTreeSet<PathBuf>> {
    let mut files = BTreeSet::new();
    for entry in fs::read_dir(dir)? {
        let entry = entry?;
        let name = entry.file_name().to_string_lossy().into_owned();
        if name.ends_with(".conf") && !name.starts_with('.') && !entry.path().is_dir() {
            files.insert(entry.path());
        }
    }
    Ok(files)
}

/// Writes those of the member's own settings into its backup that a restore must carry over.
pub fn note_in_backup(config: &Config, backup: &Path) -> Result<()> {
    files::replace(&backup.join(AUTO_CONF), settings::framed(&carried::lines_of(config)).as_bytes())
}

/// The settings on the server's last command line.
fn options(source: &Path) -> BTreeMap<String, String> {
    let line = fs::read_to_string(source.join("postmaster.opts")).unwrap_or_default();
    let setting = |word: &str| {
        let word = if word == "-e" { "datestyle=euro" } else { word };
        let (name, value) = word.trim_start_matches("--").split_once('=')?;
        let name = name.strip_prefix("-c").unwrap_or(name).replace('-', "_");
        Some((name.to_ascii_lowercase(), value.to_owned()))
    };
    line.split('"').filter_map(setting).collect()
}

/// The name and the value on a line of a settings file.
fn parse_line(line: &str) -> Option<(String, String)> {
    const BLANKS: [char; 3] = [' ', '\t', '\r'];
    let line = line.trim_start_matches(BLANKS);
    let ends_name = |it: char| it.is_ascii() && !it.is_ascii_alphanumeric() && !"._".contains(it);
    let (name, rest) = line.split_at(line.find(ends_name).filter(|&at| at > 0)?);
    let rest = rest.trim_start_matches(|it| it == '=' || BLANKS.contains(&it));
    let value = match rest.strip_prefix('\'') {
        Some(quoted) => unquote(quoted).split('\0').next()?.to_owned(),
        None => rest.split(|it| it == '#' || BLANKS.contains(&it)).next()?.to_owned(),
    };
    Some((name.to_ascii_lowercase(), value))
}

/// The text up to the closing quote.
fn unquote(quoted: &str) -> String {
    let (mut bytes, mut text) = (quoted.bytes().peekable(), Vec::new());
    while let Some(byte) = bytes.next() {
        match byte {
            b'\'' if bytes.next_if_eq(&b'\'').is_none() => break,
            b'\\' => text.extend(bytes.next().map(|escaped| {
                match escaped {
                    b'b' => 0x08,
                    b'f' => 0x0c,
                    b'n' => b'\n',
                    b'r' => b'\r',
                    b't' => b'\t',
                    b'0'..=b'7' => {
                        std::iter::from_fn(|| bytes.next_if(|it| matches!(it, b'0'..=b'7')))
                            .take(2)
                            .fold(escaped - b'0', |value, digit| (value << 3) + (digit - b'0'))
                    }
                    other => other,
                }
            })),
            other => text.push(other),
        }
    }
    String::from_utf8_lossy(&text).into_owned()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn serializable_is_found_however_the_command_line_spells_it() {
        let source = tempfile::tempdir().unwrap();
        fs::write(source.path().join("own.conf"), "default_transaction_isolation = serializable")
            .unwrap();
        for (options, expected) in [
            (r#""-c" "default_transaction_isolation=serializable""#, "serializable"),
            (r#""-cdefault_transaction_isolation=serializable""#, "serializable"),
            (r#""--default-transaction-isolation=SERIALIZABLE""#, "SERIALIZABLE"),
            (r#""--config-file=other.conf" "--config-file=own.conf""#, "serializable"),
            (
                r#""--config-file=own.conf" "-cdefault_transaction_isolation=read committed""#,
                "read committed",
            ),
        ] {
            fs::write(source.path().join("postmaster.opts"), format!("postgres {options}"))
                .unwrap();
            let settings = SourceSettings::of_server(source.path());
            assert_eq!(settings.get("default_transaction_isolation"), Some(expected), "{options}");
        }
    }

    #[test]
    fn a_line_is_read_as_postgresql_reads_it() {
        for (line, expected) in [
            ("DateStyle = 'iso, dmy'\t# ours", Some(("datestyle", "iso, dmy"))),
            ("  timezone Europe/Berlin#ours\r", Some(("timezone", "Europe/Berlin"))),
            (r"app.motto='it''s #1, \'ok\''", Some(("app.motto", "it's #1, 'ok'"))),
            (r"app.city = 'M\303\274nchen'", Some(("app.city", "München"))),
            ("timezone\r=\rUTC\r# ours\rport = 1", Some(("timezone", "UTC"))),
            ("timezone'Europe/Berlin'", Some(("timezone", "Europe/Berlin"))),
            ("extra_float_digits-1", Some(("extra_float_digits", "-1"))),
            (r"app.city = 'Bern\000e'", Some(("app.city", "Bern"))),
            ("search_path = ''", Some(("search_path", ""))),
            ("#timezone = 'UTC'", None),
            ("# a remark", None),
            ("", None),
        ] {
            let parsed = parse_line(line);
            assert_eq!(parsed.as_ref().map(|it| (&*it.0, &*it.1)), expected, "{line}");
        }
    }

    #[test]
    fn an_applications_own_setting_is_carried_and_a_librarys_is_not() {
        let libraries = Some("pg_stat_statements, pg_cron");
        for name in ["app.tenant", "timezone", "interlock.locking"] {
            assert!(is_carried(name, libraries), "{name}");
        }
        for name in ["pg_stat_statements.max", "cron.database_name", "interlock.applier", "port"] {
            assert!(!is_carried(name, libraries), "{name}");
        }
    }
}
