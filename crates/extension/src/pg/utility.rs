//! A utility statement, as the `ProcessUtility` hook receives it.

use std::ffi::c_char;

use pgrx::pg_sys;

use super::backend::Local;
use super::rethrow;
use super::sys::unguarded::standard_ProcessUtility;

/// The hook that another library installed before ours.
pub static NEXT_HOOK: Local<pg_sys::ProcessUtility_hook_type> = Local::new(None);

/// One utility statement on its way to being run. The pointers live as long as the hook's call.
#[derive(Clone, Copy)]
pub struct Utility {
    pub planned: *mut pg_sys::PlannedStmt,
    pub source: *const c_char,
    pub read_only_tree: bool,
    pub context: pg_sys::ProcessUtilityContext::Type,
    pub params: pg_sys::ParamListInfo,
    pub environment: *mut pg_sys::QueryEnvironment,
    pub destination: *mut pg_sys::DestReceiver,
    pub completion: *mut pg_sys::QueryCompletion,
}

impl Utility {
    /// The parse tree.
    pub fn node(&self) -> *mut pg_sys::Node {
        // SAFETY: PostgreSQL always passes a planned statement.
        unsafe { (*self.planned).utilityStmt }
    }

    pub fn tag(&self) -> pg_sys::NodeTag {
        // SAFETY: a utility statement always has a parse tree.
        unsafe { (*self.node()).type_ }
    }

    pub fn is_top_level(&self) -> bool {
        self.context == pg_sys::ProcessUtilityContext::PROCESS_UTILITY_TOPLEVEL
    }

    /// Whether its transaction ends with it.
    pub fn is_alone(&self) -> bool {
        // SAFETY: it only reads the transaction's state.
        self.is_top_level() && unsafe { !pg_sys::IsTransactionBlock() }
    }

    /// The same statement, with a parse tree that may be changed.
    pub fn with_own_tree(&self) -> Self {
        // SAFETY: PostgreSQL always passes a planned statement.
        let planned = unsafe { pg_sys::copyObjectImpl(self.planned.cast()) }.cast();
        Self { planned, read_only_tree: false, ..*self }
    }

    /// Lets PostgreSQL run the statement.
    pub fn run(&self) {
        let Self { planned, source, read_only_tree, context, .. } = *self;
        let Self { params, environment, destination, completion, .. } = *self;
        // SAFETY: these are the arguments that the hook was called with.
        unsafe {
            let next = NEXT_HOOK.get().unwrap_or(standard_ProcessUtility);
            rethrow::call(|| {
                next(
                    planned,
                    source,
                    read_only_tree,
                    context,
                    params,
                    environment,
                    destination,
                    completion,
                )
            });
        }
    }
}
