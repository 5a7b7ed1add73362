//! The settings under which a statement ran, and under which it is replayed.
//!
//! All that the session changed travel, and so do those that shape a statement's meaning even if
//! it did not, since members can be configured differently. Only those that govern the connection,
//! the transaction or the log stay behind.

use std::ffi::{CStr, CString};

use interlock_changes::schema::{Setting, Settings};
use pgrx::pg_sys::{self, GucContext, GucSource, Oid, VariableSetKind, config_generic};

use super::{origin_format, origin_release};
use crate::pg::catalog::null;
use crate::pg::compat;
use crate::pg::settings::builtin;
use crate::pg::tree::{self, Tree, all, c_text, word};

/// The settings that are the replay's own, although others of their group travel.
const OF_THE_REPLAY: [&str; 20] = [
    "check_function_bodies",
    "client_encoding",
    "client_min_messages",
    "default_transaction_deferrable",
    "default_transaction_isolation",
    "default_transaction_read_only",
    "event_triggers",
    "idle_in_transaction_session_timeout",
    "idle_session_timeout",
    "lock_timeout",
    "max_stack_depth",
    "session_replication_role",
    "statement_timeout",
    "temp_buffers",
    "temp_file_limit",
    "transaction_deferrable",
    "transaction_isolation",
    "transaction_read_only",
    "transaction_timeout",
    "vacuum_cost_delay",
];

/// What every replay runs under.
const FIXED: [(&str, &str); 3] = [
    // Bodies were checked once, and may refer to their author's temporary tables.
    ("check_function_bodies", "off"),
    ("client_min_messages", "error"),
    // No ordinary event trigger fires.
    ("session_replication_role", "replica"),
];

/// A replay starts deeper in the stack than its statement did, and must not run out where that
/// only just did not.
const STACK_MARGIN_KB: u32 = 256;

/// Reads the settings that must travel with a statement.
pub fn of_session(tree: Tree) -> Settings {
    // SAFETY: the records live as long as the process, and nothing here adds one.
    let variables = compat::guc_variables().map(|variable| unsafe { &*variable });
    let mut current: Vec<_> = variables.filter(|it| travels(it)).filter_map(read).collect();
    let stack_kb = value_of("max_stack_depth").and_then(|it| it.parse::<u32>().ok());
    let value = (stack_kb.expect("it is a number") + STACK_MARGIN_KB).to_string();
    current.push(Setting { name: "max_stack_depth".into(), value, needs_superuser: true });
    let format = origin_format::of_database();
    current.push(origin_format::setting(format));
    current.extend(origin_release::setting(format));

    let stored = stored_by(tree);
    let copied = stored.iter().filter(|it| it.kind == VariableSetKind::VAR_SET_CURRENT);
    Settings {
        current,
        copied: copied.map(|it| shown(word(it.name))).collect(),
        libraries: if stored.is_empty() { Vec::new() } else { loaded_libraries() },
        known: library_settings(tree).map(|it| name_of(it).into()).collect(),
        // SAFETY: every version has this setting.
        default_path: word(unsafe { pg_sys::GetConfigOptionResetString(SEARCH_PATH.as_ptr()) })
            .into(),
    }
}

const SEARCH_PATH: &CStr = c"search_path";

fn travels(variable: &config_generic) -> bool {
    use pg_sys::config_group::*;
    let name = word(variable.name);
    let is_changed = variable.source >= GucSource::PGC_S_GLOBAL;
    let is_wanted = match variable.group {
        CLIENT_CONN_STATEMENT | CLIENT_CONN_LOCALE => true,
        COMPAT_OPTIONS_PREVIOUS | compat::COMPAT_OPTIONS_OTHER => true,
        QUERY_TUNING_METHOD..=QUERY_TUNING_OTHER => is_changed,
        CLIENT_CONN_OTHER | CUSTOM_OPTIONS => is_changed,
        DEVELOPER_OPTIONS => name == "allow_system_table_mods",
        group => compat::is_of_resources(group) && is_changed,
    };
    is_wanted
        && matches!(variable.context, GucContext::PGC_USERSET | GucContext::PGC_SUSET)
        && !OF_THE_REPLAY.contains(&name)
        && !name.starts_with("interlock.")
}

fn read(variable: &config_generic) -> Option<Setting> {
    let name = word(variable.name);
    let needs_superuser = variable.context == GucContext::PGC_SUSET;
    Some(Setting { name: name.into(), value: value_of(name)?, needs_superuser })
}

fn value_of(name: &str) -> Option<String> {
    // SAFETY: the name is a C string, and the value is copied at once.
    let value = unsafe { pg_sys::GetConfigOption(c_text(name), true, false) };
    (!value.is_null()).then(|| word(value).into())
}

/// A setting as `SHOW` has it, which is what `FROM CURRENT` stores.
fn shown(name: &str) -> String {
    // SAFETY: the name is a C string, and the value is copied at once.
    word(unsafe { pg_sys::GetConfigOptionByName(c_text(name), null(), true) }).into()
}

/// The settings that a statement stores with a function, a role or the database.
pub fn stored_by<'a>(tree: Tree) -> Vec<&'a pg_sys::VariableSetStmt> {
    stored_nodes(tree).filter_map(Tree::get).collect()
}

fn stored_nodes(tree: Tree) -> impl Iterator<Item = Tree> {
    let options = (tree.get::<pg_sys::CreateFunctionStmt>().map(|it| it.options))
        .or(tree.get::<pg_sys::AlterFunctionStmt>().map(|it| it.actions));
    let single = (tree.get::<pg_sys::AlterRoleSetStmt>().map(|it| it.setstmt))
        .or(tree.get::<pg_sys::AlterDatabaseSetStmt>().map(|it| it.setstmt));
    let listed = options.into_iter().flat_map(all::<pg_sys::DefElem>).map(|it| Tree(it.arg));
    listed.chain(single.map(Tree::of))
}

fn library_directory() -> String {
    format!("{}/", word((&raw const pg_sys::pkglib_path).cast()))
}

/// The files in the server's own directory that this backend has loaded.
fn loaded_libraries() -> Vec<String> {
    // SAFETY: the buffer has the size that PostgreSQL asks for.
    let paths = unsafe {
        let mut paths = vec![0u8; pg_sys::EstimateLibraryStateSpace()];
        pg_sys::SerializeLibraryState(paths.len(), paths.as_mut_ptr().cast());
        paths
    };
    let (paths, directory) = (String::from_utf8_lossy(&paths), library_directory());
    let files = paths.split('\0').filter_map(|path| path.strip_prefix(&directory));
    files.filter(|file| !file.starts_with("interlock")).map(str::to_owned).collect()
}

/// Runs `run` under a statement's settings, and undoes them and whatever else it set.
///
/// They are made with their author's rights. A setting that was unknown at the origin may be one of
/// a library here, which only a superuser can change.
pub fn during<R>(settings: &Settings, author: Oid, run: impl FnOnce() -> R) -> R {
    let _default_path = DefaultPath::replace(&settings.default_path);
    crate::pg::catalog::with_settings(&FIXED, || {
        let notes = [origin_format::SETTING, origin_release::SETTING];
        let real = settings.current.iter().filter(|it| !notes.contains(&&*it.name));
        for Setting { name, value, needs_superuser } in real {
            let context =
                if *needs_superuser { GucContext::PGC_SUSET } else { GucContext::PGC_USERSET };
            set(name, value, context, author);
        }
        run()
    })
}

fn set(name: &str, value: &str, context: GucContext::Type, author: Oid) {
    let (source, action) = (GucSource::PGC_S_SESSION, pg_sys::GucAction::GUC_ACTION_SAVE);
    // A setting may name something that has since been dropped.
    let level = pg_sys::DEBUG1 as _;
    // SAFETY: both are C strings, and the caller has opened a level to save the old value in.
    unsafe {
        let (name, value) = (c_text(name), c_text(value));
        pg_sys::set_config_option_ext(
            name, value, context, source, author, action, true, level, false,
        );
    }
}

/// What `RESET search_path` gave before. The member's connections have a path of their own, which
/// an extension's script would take for the database's.
struct DefaultPath(*mut std::ffi::c_char);

impl DefaultPath {
    fn slot() -> *mut *mut std::ffi::c_char {
        // SAFETY: the setting is a string, and its record lives as long as the process.
        unsafe { &raw mut (*builtin(SEARCH_PATH).cast::<pg_sys::config_string>()).reset_val }
    }

    fn replace(path: &str) -> Self {
        let path = CString::new(path).expect("PostgreSQL's strings hold no NUL");
        // SAFETY: PostgreSQL frees a string once no field of the record refers to it.
        // So the record gets a copy that we never free, and we keep another of the old string.
        unsafe {
            let former = compat::guc_string(CStr::from_ptr(*Self::slot()));
            *Self::slot() = compat::guc_string(&path);
            Self(former)
        }
    }
}

impl Drop for DefaultPath {
    fn drop(&mut self) {
        // SAFETY: see `replace`.
        unsafe { *Self::slot() = self.0 };
    }
}

/// Readies a replay for the settings that its statement stores. Call it within [`during`].
pub fn prepare_stored(tree: Tree, settings: &Settings, author: Oid) {
    // Only a superuser may store a setting that is unknown, as a library's are until it is loaded.
    for library in &settings.libraries {
        let path = format!("{}{library}", library_directory());
        if std::fs::exists(&path).unwrap_or(false) {
            // SAFETY: it is one of the server's own libraries, and a backend of the origin loaded it.
            unsafe { pg_sys::load_file(c_text(&path), false) };
        }
    }
    let is_copied = |it: &Tree| {
        it.get::<pg_sys::VariableSetStmt>()
            .is_some_and(|it| it.kind == VariableSetKind::VAR_SET_CURRENT)
    };
    for (stored, value) in stored_nodes(tree).filter(is_copied).zip(&settings.copied) {
        stored.edit::<pg_sys::VariableSetStmt>(|stored| spell_out(stored, value, author));
    }
}

/// The settings that this backend's libraries define, if `tree` is a `RESET ALL` of stored ones.
fn library_settings(tree: Tree) -> impl Iterator<Item = *mut config_generic> {
    // That of a function clears them all, whatever is known.
    let is_of_function = tree.get::<pg_sys::AlterFunctionStmt>().is_some()
        || tree.get::<pg_sys::CreateFunctionStmt>().is_some();
    let resets_all = !is_of_function
        && stored_by(tree).iter().any(|it| it.kind == VariableSetKind::VAR_RESET_ALL);
    let variables = resets_all.then(compat::guc_variables).into_iter().flatten();
    // SAFETY: the records live as long as the process.
    let is_defined = |&it: &*mut config_generic| unsafe { (*it).flags & PLACEHOLDER == 0 };
    variables.filter(|&it| name_of(it).contains('.')).filter(is_defined)
}

fn name_of<'a>(variable: *mut config_generic) -> &'a str {
    // SAFETY: it is one of PostgreSQL's records, which live as long as the process.
    word(unsafe { (*variable).name })
}

const PLACEHOLDER: i32 = pg_sys::GUC_CUSTOM_PLACEHOLDER as i32;

/// While it lives, the settings that the origin did not know are unknown here too.
///
/// An ordinary role's `RESET ALL` leaves a stored setting alone if its library is not loaded, and
/// which libraries a worker has loaded differs between members.
pub struct Hidden(Vec<*mut config_generic>);

impl Hidden {
    pub fn unless_known(tree: Tree, settings: &Settings) -> Self {
        let is_unknown = |&it: &_| !settings.known.iter().any(|name| name == name_of(it));
        let hidden = Self(library_settings(tree).filter(is_unknown).collect());
        // SAFETY: the records live as long as the process. The statement loads no library, which
        // is what would take a placeholder for one to replace.
        hidden.0.iter().for_each(|&it| unsafe { (*it).flags |= PLACEHOLDER });
        hidden
    }
}

impl Drop for Hidden {
    fn drop(&mut self) {
        // SAFETY: as above.
        self.0.iter().for_each(|&it| unsafe { (*it).flags &= !PLACEHOLDER });
    }
}

/// Has `FROM CURRENT` store the origin's value, without putting such as a timeout into force.
fn spell_out(stored: &mut pg_sys::VariableSetStmt, value: &str, author: Oid) {
    // SAFETY: the name is a C string.
    let flags = unsafe { pg_sys::GetConfigOptionFlags(stored.name, true) };
    // As a literal, a list of names would become one name. None of them affects a replay.
    if flags & pg_sys::GUC_LIST_QUOTE as i32 != 0 {
        return set(word(stored.name), value, GucContext::PGC_SUSET, author);
    }
    stored.kind = VariableSetKind::VAR_SET_VALUE;
    stored.args = tree::append(null(), tree::literal(Some(value)));
}
