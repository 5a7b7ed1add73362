//! A utility statement, as the `ProcessUtility` hook receives it.

use std::ffi::c_char;

use pgrx::pg_sys;

use super::backend::Local;
use super::rethrow;
use super::tree::Tree;
use crate::pg::sys::unguarded;

/// The hook that another library installed before ours.
pub static PREVIOUS_HOOK: Local<pg_sys::ProcessUtility_hook_type> = Local::new(None);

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
    /// The parse tree. A `CALL` that ends its transaction may free it, so ask nothing of it after one has run.
    pub fn tree(&self) -> Tree<'_> {
        // SAFETY: PostgreSQL always passes a planned statement, which lasts as long as the hook's call.
        unsafe { Tree::from_raw((*self.planned).utilityStmt) }
    }

    pub fn tag(&self) -> pg_sys::NodeTag {
        self.tree().tag()
    }

    /// Whether the client sent the statement itself, and no function or other statement runs it.
    pub fn is_top_level(&self) -> bool {
        self.context == pg_sys::ProcessUtilityContext::PROCESS_UTILITY_TOPLEVEL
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
            let next = PREVIOUS_HOOK.get().unwrap_or(unguarded::standard_ProcessUtility);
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
