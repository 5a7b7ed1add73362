//! The form of a hook, in which no step compiles until it says what a lane does instead.
//!
//! | Before a step | A lane |
//! |---|---|
//! | `#[lane(too)]` | takes it as well |
//! | `#[lane(instead = call())]` | does that in its place |
//! | `#[lane(skips = Why)]` | does nothing, for one of the [reasons](Why) below |
//!
//! Steps may stand within an `if`, which has no `else`. Each ends with a semicolon, and the name of the hook's
//! result may follow the last. CONCURRENCY.md says how to choose.

/// Why a lane is right without a step.
pub(super) enum Why {
    /// The step concerns only sessions, statements, tables or functions that `lane/admission.rs` and
    /// `lane/functions.rs` keep out.
    NotAdmitted,
    /// The gateway does that for a transaction in a lane: it passes its barriers, gets its locks, knows its
    /// session and commits it.
    Gateway,
    /// The step guards against a snapshot and a catalog that do not fit. A lane's snapshots never move, and it
    /// falls back if one is older than a schema change.
    SameCatalog,
    /// The step leads to claims or changes, which `lane/write_set.rs` makes from the transaction's log.
    Log,
    /// The step keeps or forgets the state of a backend's own session or transaction. A lane has none of that, and
    /// `lane/take_over.rs` sets it up for a transaction that leaves.
    NoState,
}

/// Defines a function whose steps have that form. Its body counts as an `unsafe` block, which relies on the
/// arguments being those that PostgreSQL has called the hook with. `#[guarded]` stands for `#[pg_guard]`.
macro_rules! hook {
    ($(#[doc = $doc:literal])* #[guarded] $($function:tt)*) => {
        $crate::hooks::steps::hook! {
            @[pgrx::pg_sys::panic::pgrx_extern_c_guard] $(#[doc = $doc])* $($function)*
        }
    };
    (
        $(@[$guard:path])? $(#[doc = $doc:literal])*
        $visibility:vis unsafe $(extern $abi:literal)? fn $name:ident($($argument:ident: $kind:ty),* $(,)?)
        $(-> $result:ty)? { $($steps:tt)* }
    ) => {
        $(#[doc = $doc])*
        #[allow(unused_unsafe, reason = "not every hook has an unsafe step")]
        $visibility unsafe $(extern $abi)? fn $name($($argument: $kind),*) $(-> $result)? {
            // SAFETY: see above.
            let run = move || unsafe {
                if $crate::lane::is_serving() {
                    $crate::hooks::steps::steps! { in_lane $($steps)* }
                } else {
                    $crate::hooks::steps::steps! { in_backend $($steps)* }
                }
            };
            $(
                // SAFETY: this is the outermost Rust frame.
                let run = move || unsafe { $guard(run) };
            )?
            run()
        }
    };
}
pub(super) use hook;

macro_rules! steps {
    ($side:ident) => {};
    ($side:ident $result:ident) => { $result };
    ($side:ident if $($rest:tt)*) => {
        $crate::hooks::steps::steps! { @condition $side [] $($rest)* }
    };
    (@condition $side:ident [$($condition:tt)*] { $($steps:tt)* } $($rest:tt)*) => {
        if $($condition)* {
            $crate::hooks::steps::steps! { $side $($steps)* }
        }
        $crate::hooks::steps::steps! { $side $($rest)* }
    };
    (@condition $side:ident [$($condition:tt)*] $next:tt $($rest:tt)*) => {
        $crate::hooks::steps::steps! { @condition $side [$($condition)* $next] $($rest)* }
    };
    (in_backend #[lane $rule:tt] $step:stmt; $($rest:tt)*) => {
        $step
        $crate::hooks::steps::steps! { in_backend $($rest)* }
    };
    (in_lane #[lane(too)] $step:stmt; $($rest:tt)*) => {
        $step
        $crate::hooks::steps::steps! { in_lane $($rest)* }
    };
    (in_lane #[lane(instead = $other:expr)] let $name:ident = $value:expr; $($rest:tt)*) => {
        let $name = $other;
        $crate::hooks::steps::steps! { in_lane $($rest)* }
    };
    (in_lane #[lane(instead = $other:expr)] $step:stmt; $($rest:tt)*) => {
        $other;
        $crate::hooks::steps::steps! { in_lane $($rest)* }
    };
    (in_lane #[lane(skips = $why:ident)] $step:stmt; $($rest:tt)*) => {
        let _ = $crate::hooks::steps::Why::$why;
        $crate::hooks::steps::steps! { in_lane $($rest)* }
    };
    ($($rest:tt)*) => {
        compile_error!("a step of a hook must say what a lane does instead: see hooks/steps.rs")
    };
}
pub(super) use steps;
