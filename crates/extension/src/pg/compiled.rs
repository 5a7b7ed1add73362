//! Keeps a PL/pgSQL function that was compiled for one client, or under one search path, from running
//! for another.
//!
//! PL/pgSQL looks up a function's types and names once for each backend, and a backend serves many
//! clients. So whenever the client, the path or the role changes, each function that was compiled
//! under another is made to look replaced, and each that was compiled under this one is made valid
//! again. Only one that is called in between is compiled anew.
//!
//! From 18 on a backend also keeps functions in SQL, with the rights to the schemas that they name. Those are forgotten.

use std::ffi::{CStr, c_char, c_void};
use std::hash::{BuildHasher, Hash, RandomState};
use std::sync::LazyLock;

use pgrx::pg_guard;
use pgrx::pg_sys::{self, PLpgSQL_execstate, PLpgSQL_function, PLpgSQL_plugin, TransactionId};
use rustc_hash::{FxBuildHasher, FxHashMap};

use crate::pg::backend::Local;
use crate::pg::compat;
use crate::pg::settings::builtin;

/// For whom a function's source is read, and hashes of the settings by which it is.
#[derive(Clone, Copy, PartialEq)]
struct Context {
    /// How often the backend has passed to another client.
    client: u64,
    session: u64,
    search_path: u64,
    role: u64,
    has_standard_strings: bool,
    /// For whom the member itself is running functions. Zero in a client's own statements.
    scope: u64,
}

struct Compiled {
    /// The version of the function, by which PL/pgSQL tells whether it has been replaced.
    xmin: TransactionId,
    under: Context,
    /// The last transaction that ran it. Within that one it stays as it is, as in PostgreSQL.
    run_in: u64,
}

struct State {
    functions: FxHashMap<*mut PLpgSQL_function, Compiled>,
    context: Context,
    transaction: u64,
    has_context_changed: bool,
}

static STATE: Local<State> = Local::new(State {
    functions: FxHashMap::with_hasher(FxBuildHasher),
    context: Context {
        client: 0,
        session: 0,
        search_path: 0,
        role: 0,
        has_standard_strings: true,
        scope: 0,
    },
    transaction: 0,
    has_context_changed: false,
});

/// Is called before each block that has an exception handler.
pub static BEFORE_HANDLED_BLOCK: Local<fn()> = Local::new(|| ());

/// PostgreSQL's own hooks for `search_path` and `role`.
static ASSIGN: Local<[pg_sys::GucStringAssignHook; 2]> = Local::new([None; 2]);

// SAFETY: it holds only optional function pointers.
static mut PLUGIN: PLpgSQL_plugin = PLpgSQL_plugin {
    func_setup: Some(before_function),
    stmt_beg: Some(on_statement::<false>),
    stmt_end: Some(on_statement::<true>),
    ..unsafe { std::mem::zeroed() }
};

pub fn watch_settings() {
    // SAFETY: both are strings, and the postmaster is still starting.
    let [path, role] = [c"search_path", c"role"]
        .map(|name| unsafe { &mut *builtin(name).cast::<pg_sys::config_string>() });
    ASSIGN.set([path.assign_hook.replace(assign::<0>), role.assign_hook.replace(assign::<1>)]);
    // SAFETY: it is a boolean, which PostgreSQL has no hook for.
    let strings =
        unsafe { &mut *builtin(c"standard_conforming_strings").cast::<pg_sys::config_bool>() };
    strings.assign_hook = Some(assign_strings);
}

#[pg_guard]
unsafe extern "C-unwind" fn assign_strings(value: bool, _extra: *mut c_void) {
    change(|it| it.has_standard_strings = value);
}

#[pg_guard]
unsafe extern "C-unwind" fn assign<const SETTING: usize>(value: *const c_char, extra: *mut c_void) {
    // SAFETY: these are the arguments that the hook was called with. An assign hook cannot fail.
    let hash = unsafe {
        ASSIGN.get()[SETTING].inspect(|assign| assign(value, extra));
        FxBuildHasher.hash_one((!value.is_null()).then(|| CStr::from_ptr(value)))
    };
    change(|it| *[&mut it.search_path, &mut it.role][SETTING] = hash);
}

/// Takes the hash of the session's settings for parsing, and returns whether that has changed.
pub fn keep_only_for(session: u64) -> bool {
    if STATE.with(|it| it.context.session == 0) {
        install_plugin();
    }
    let has_changed = STATE.with(|it| it.context.session != session);
    change(|it| it.session = session);
    has_changed
}

pub fn changed_client() {
    change(|it| it.client += 1);
}

/// Whether we hear of the functions that are compiled.
pub fn is_watching() -> bool {
    // SAFETY: the variable lives as long as the process.
    unsafe { *plugin() == (&raw mut PLUGIN).cast() }
}

/// Runs `run` with only the functions that were compiled for the same `purpose`. It is for running
/// them with the rights of a role that this backend's other users do not have.
pub fn apart<R>(purpose: impl Hash, run: impl FnOnce() -> R) -> R {
    let _scope = Scope::enter(purpose);
    run()
}

/// What [`apart`] does, until it is dropped. It holds the scope before it.
pub struct Scope(u64);

impl Scope {
    pub fn enter(purpose: impl Hash) -> Self {
        /// With a secret in it, so that no role can arrange to share another's scope.
        static HASHER: LazyLock<RandomState> = LazyLock::new(RandomState::new);
        install_plugin();
        let before = Self(STATE.with(|it| it.context.scope));
        change(|it| it.scope = HASHER.hash_one(purpose) | 1);
        before
    }
}

impl Drop for Scope {
    fn drop(&mut self) {
        change(|it| it.scope = self.0);
    }
}

fn change(edit: impl FnOnce(&mut Context)) {
    STATE.with(|state| {
        let before = state.context;
        edit(&mut state.context);
        if state.context != before {
            state.has_context_changed = true;
            state.hide_others();
        }
        // PostgreSQL itself analyzes a function in SQL again under another path.
        if state.context != (Context { search_path: state.context.search_path, ..before }) {
            compat::forget_sql_functions();
        }
    });
}

pub fn after_transaction() {
    STATE.with(|state| {
        state.transaction += 1;
        if std::mem::take(&mut state.has_context_changed) {
            state.hide_others();
        }
    });
}

impl State {
    fn hide_others(&self) {
        for (&function, compiled) in &self.functions {
            // SAFETY: PostgreSQL never frees the record of a function that has run.
            let Some(xmin) = compat::compiled_version(unsafe { &mut *function }) else { continue };
            let is_kept = compiled.run_in == self.transaction
                && (compiled.under.scope, self.context.scope) == (0, 0);
            let is_valid = compiled.under == self.context || is_kept;
            *xmin = if is_valid { compiled.xmin } else { pg_sys::InvalidTransactionId };
        }
    }
}

/// Where PL/pgSQL looks for its plugin.
pub fn plugin() -> *mut *mut c_void {
    // SAFETY: the name is copied, and the variable lives as long as the process.
    unsafe { pg_sys::find_rendezvous_variable(c"PLpgSQL_plugin".as_ptr()) }
}

/// PL/pgSQL has room for one plugin, and an operator's debugger or profiler keeps it.
fn install_plugin() {
    // SAFETY: the variable and the plugin live as long as the process.
    unsafe {
        if (*plugin()).is_null() {
            *plugin() = (&raw mut PLUGIN).cast();
        }
    }
}

/// Raises no error, and so needs no guard.
unsafe extern "C-unwind" fn before_function(
    _: *mut PLpgSQL_execstate,
    function: *mut PLpgSQL_function,
) {
    // SAFETY: PL/pgSQL is about to run it.
    let (oid, xmin) =
        unsafe { ((*function).fn_oid, compat::compiled_version(&mut *function).copied()) };
    // A `DO` block has no OID, and is freed afterwards.
    if let Some(xmin) = xmin.filter(|_| oid != pg_sys::Oid::INVALID) {
        STATE.with(|state| {
            let now = Compiled { xmin, under: state.context, run_in: state.transaction };
            let known = state.functions.get(&function);
            let is_kept = |it: &Compiled| {
                (it.xmin, it.run_in) == (xmin, now.run_in)
                    && (it.under.scope, now.under.scope) == (0, 0)
            };
            if !known.is_some_and(is_kept) {
                state.functions.insert(function, now);
            }
        });
    }
}

/// Guards only what can raise an error, since it is called for every statement.
unsafe extern "C-unwind" fn on_statement<const IS_DONE: bool>(
    _: *mut PLpgSQL_execstate,
    statement: *mut pg_sys::PLpgSQL_stmt,
) {
    use pg_sys::PLpgSQL_stmt_type::{
        PLPGSQL_STMT_BLOCK, PLPGSQL_STMT_COMMIT, PLPGSQL_STMT_ROLLBACK,
    };
    // SAFETY: its function is running, and the type says what the statement is. This frame owns nothing.
    let chains = unsafe {
        if !IS_DONE
            && (*statement).cmd_type == PLPGSQL_STMT_BLOCK
            && !(*statement.cast::<pg_sys::PLpgSQL_stmt_block>()).exceptions.is_null()
        {
            crate::pg::rethrow::hook(BEFORE_HANDLED_BLOCK.get());
        }
        match (*statement).cmd_type {
            PLPGSQL_STMT_COMMIT => (*statement.cast::<pg_sys::PLpgSQL_stmt_commit>()).chain,
            PLPGSQL_STMT_ROLLBACK => (*statement.cast::<pg_sys::PLpgSQL_stmt_rollback>()).chain,
            _ => false,
        }
    };
    if chains {
        crate::pg::isolation::on_chain_in_procedure(IS_DONE);
    }
}
