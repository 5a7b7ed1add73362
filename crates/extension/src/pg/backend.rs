//! Small tools for living inside a PostgreSQL backend.

use std::cell::{RefCell, RefMut};
use std::ffi::{CStr, c_char};
use std::mem::ManuallyDrop;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use pgrx::pg_sys::{self, Oid};

/// State that belongs to one backend. Do not call into PostgreSQL from within [`Local::with`]
/// if that can run SQL or raise an error: a hook might want the same state.
pub struct Local<T> {
    state: RefCell<T>,
    /// The first value, for the callbacks of a backend that exits while the state is in use.
    stand_in: ManuallyDrop<RefCell<T>>,
}

static IS_ABANDONED: AtomicBool = AtomicBool::new(false);

/// Says that the backend is about to exit from wherever it is, so that no borrow will be given back.
pub fn abandon_borrows() {
    IS_ABANDONED.store(true, Relaxed);
}

// SAFETY: a backend has one thread, and this library starts none.
unsafe impl<T> Sync for Local<T> {}

impl<T> Local<T> {
    /// Only for the value of a `static`.
    pub const fn new(value: T) -> Self {
        // SAFETY: a value that is computed at compile time owns nothing, so its copy is as good.
        let copy = unsafe { std::ptr::read(&raw const value) };
        Self { state: RefCell::new(value), stand_in: ManuallyDrop::new(RefCell::new(copy)) }
    }

    /// Whoever has borrowed the state of an exiting backend never goes on, and may have left it half changed.
    #[cold]
    fn while_borrowed(&self) -> &RefCell<T> {
        if IS_ABANDONED.load(Relaxed) { &self.stand_in } else { &self.state }
    }

    fn borrow_mut(&self) -> RefMut<'_, T> {
        self.state.try_borrow_mut().unwrap_or_else(|_| self.while_borrowed().borrow_mut())
    }

    pub fn with<R>(&self, use_it: impl FnOnce(&mut T) -> R) -> R {
        use_it(&mut self.borrow_mut())
    }

    pub fn set(&self, value: T) {
        self.with(|it| std::mem::replace(it, value));
    }
}

impl<T: Copy> Local<T> {
    pub fn get(&self) -> T {
        *self.state.try_borrow().unwrap_or_else(|_| self.while_borrowed().borrow())
    }

    /// Holds `value` while `run` runs, and goes back to the old one even if it raises an error.
    pub fn during<R>(&self, value: T, run: impl FnOnce() -> R) -> R {
        struct Restore<'a, T: Copy>(&'a Local<T>, T);
        impl<T: Copy> Drop for Restore<'_, T> {
            fn drop(&mut self) {
                self.0.set(self.1);
            }
        }
        let _restore = Restore(self, self.with(|it| std::mem::replace(it, value)));
        run()
    }
}

/// Starts a walk over one of PostgreSQL's trees with a `#[pg_guard]` function of ours.
///
/// Never call such a function directly. It raises its errors as C does, by a jump, which would skip
/// the destructors of our frames above it, and so leave whatever [`Local::during`] had set.
///
/// # Safety
/// `node` is one that `visit` accepts, and `visit` needs no context.
pub unsafe fn walk<Node, R>(
    visit: unsafe extern "C-unwind" fn(*mut Node, *mut std::ffi::c_void) -> R,
    node: *mut Node,
) -> R {
    // SAFETY: as the caller promises, and the closure owns nothing.
    unsafe { pg_sys::ffi::pg_guard_ffi_boundary(|| visit(node, std::ptr::null_mut())) }
}

/// The elements of a list of pointers.
///
/// # Safety
/// `list` is NIL or a list of `*mut T` that does not change while the iterator lives.
pub unsafe fn pointers<T>(list: *const pg_sys::List) -> impl Iterator<Item = *mut T> {
    // SAFETY: the caller says which member of the union is in use.
    unsafe { cells(list).iter().map(|cell| cell.ptr_value.cast()) }
}

/// The cells of a list.
///
/// # Safety
/// `list` is NIL or a list that does not change while the slice lives.
pub unsafe fn cells<'a>(list: *const pg_sys::List) -> &'a [pg_sys::ListCell] {
    // SAFETY: a list that is not NIL has `length` elements.
    unsafe {
        list.as_ref()
            .map_or(&[], |list| std::slice::from_raw_parts(list.elements, list.length as _))
    }
}

/// The triggers of a table.
///
/// # Safety
/// `described` is null or a description that does not change while the slice lives.
pub unsafe fn triggers<'a>(described: *const pg_sys::TriggerDesc) -> &'a [pg_sys::Trigger] {
    // SAFETY: a description has `numtriggers` elements, and at least one.
    unsafe {
        described
            .as_ref()
            .map_or(&[], |it| std::slice::from_raw_parts(it.triggers, it.numtriggers as _))
    }
}

/// Text from PostgreSQL. A group's database is always in UTF-8.
///
/// # Safety
/// `text` is a C string that outlives the result.
pub unsafe fn text<'a>(text: *const c_char) -> &'a str {
    // SAFETY: as the caller promises.
    unsafe { CStr::from_ptr(text) }.to_str().expect("the database's encoding is UTF8")
}

/// Runs `run` with another search path. After an error, the abort restores the old one.
pub fn with_search_path<R>(path: &CStr, run: impl FnOnce() -> R) -> R {
    // SAFETY: this is how PostgreSQL runs a function that has a SET clause.
    unsafe {
        let level = pg_sys::NewGUCNestLevel();
        set_search_path(path);
        let result = run();
        pg_sys::AtEOXact_GUC(false, level);
        result
    }
}

/// Sets the search path until the innermost level of settings ends.
pub fn set_search_path(path: &CStr) {
    let (context, source) = (pg_sys::GucContext::PGC_USERSET, pg_sys::GucSource::PGC_S_SESSION);
    let (name, save) = (c"search_path".as_ptr(), pg_sys::GucAction::GUC_ACTION_SAVE);
    // SAFETY: both are C strings.
    unsafe {
        pg_sys::set_config_option(name, path.as_ptr(), context, source, save, true, 0, false)
    };
}

/// Memory for one step of a loop. After an error it goes with the transaction.
#[must_use]
pub struct Scratch(pg_sys::MemoryContext);

impl Scratch {
    pub fn new() -> Self {
        let (first, max) =
            (pg_sys::ALLOCSET_DEFAULT_INITSIZE as _, pg_sys::ALLOCSET_DEFAULT_MAXSIZE as _);
        // SAFETY: the name is static.
        Self(unsafe {
            pg_sys::AllocSetContextCreateInternal(
                pg_sys::CurTransactionContext,
                c"interlock".as_ptr(),
                0,
                first,
                max,
            )
        })
    }

    /// Serves interrupts, then takes one step. What that allocates from PostgreSQL is freed after it.
    pub fn run<R>(&self, run: impl FnOnce() -> R) -> R {
        pgrx::check_for_interrupts!();
        // SAFETY: the context lives until `free`, and whoever catches an error switches back.
        unsafe {
            let before = pg_sys::MemoryContextSwitchTo(self.0);
            let result = run();
            pg_sys::MemoryContextSwitchTo(before);
            pg_sys::MemoryContextReset(self.0);
            result
        }
    }

    pub fn free(self) {
        // SAFETY: it is not current outside `run`.
        unsafe { pg_sys::MemoryContextDelete(self.0) };
    }
}

/// `CLOCK_MONOTONIC`. Unlike an `Instant`, it means the same in every process.
pub fn now() -> Duration {
    let mut now = libc::timespec { tv_sec: 0, tv_nsec: 0 };
    // SAFETY: it fills in `now`.
    unsafe { libc::clock_gettime(libc::CLOCK_MONOTONIC, &mut now) };
    Duration::new(now.tv_sec as u64, now.tv_nsec as u32)
}

/// The time of day at which the monotonic clock showed `at`. It errs on the early side.
pub fn timestamp_of(at: Duration) -> pg_sys::TimestampTz {
    // SAFETY: it only reads the clock.
    let time_of_day = unsafe { pg_sys::GetCurrentTimestamp() };
    time_of_day - now().saturating_sub(at).as_micros() as i64
}

/// A number that no other member will draw, nor this one with an old disk.
pub fn random() -> u64 {
    let mut number = 0u64;
    // SAFETY: `number` has room for the bytes asked for.
    if unsafe { !pg_sys::pg_strong_random((&raw mut number).cast(), size_of::<u64>()) } {
        pgrx::error!("could not generate random values");
    }
    number
}

/// Exports `fn $name(pg_sys::FunctionCallInfo) -> pg_sys::Datum` to SQL under the symbol
/// `$symbol`, as in `CREATE FUNCTION ... AS 'interlock', '$symbol' LANGUAGE c`.
#[macro_export]
macro_rules! sql_function {
    ($symbol:literal, $name:path) => {
        const _: () = {
            #[unsafe(export_name = concat!("pg_finfo_", $symbol))]
            extern "C" fn info() -> &'static pgrx::pg_sys::Pg_finfo_record {
                &pgrx::pg_sys::Pg_finfo_record { api_version: 1 }
            }

            #[unsafe(export_name = $symbol)]
            unsafe extern "C-unwind" fn entry(
                call: pgrx::pg_sys::FunctionCallInfo,
            ) -> pgrx::pg_sys::Datum {
                // SAFETY: this is the outermost Rust frame, and PostgreSQL made the call record.
                unsafe { pgrx::pg_sys::panic::pgrx_extern_c_guard(|| $name(call)) }
            }
        };
    };
}

/// # Safety
/// The call's first argument is a `bytea` that is not null, and the bytes do not outlive the call.
pub unsafe fn argument<'a>(call: pg_sys::FunctionCallInfo) -> &'a [u8] {
    // SAFETY: as the caller promises.
    unsafe {
        let argument = (*call).args.as_slice(1)[0].value;
        pgrx::varlena_to_byte_slice(pg_sys::pg_detoast_datum_packed(argument.cast_mut_ptr()))
    }
}

/// Runs `run` as this role. `restrictions` are PostgreSQL's `SECURITY_*` flags.
pub fn as_role<R>(role: Oid, restrictions: u32, run: impl FnOnce() -> R) -> R {
    let (mut former, mut context) = (Oid::INVALID, 0);
    // SAFETY: after an error, the abort restores both.
    unsafe {
        pg_sys::GetUserIdAndSecContext(&mut former, &mut context);
        pg_sys::SetUserIdAndSecContext(role, context | restrictions as i32);
        let result = run();
        pg_sys::SetUserIdAndSecContext(former, context);
        result
    }
}

/// A number that stands for the login role on every member.
pub fn login_role() -> u64 {
    // SAFETY: a transaction is running. A role that has been dropped has no name.
    let name = unsafe {
        let name = pg_sys::GetUserNameFromId(pg_sys::GetAuthenticatedUserId(), true);
        if name.is_null() { "" } else { text(name) }
    };
    interlock_changes::keys::role(name).bits()
}

/// Marks the transaction as having used temporary objects, so that they are counted again at its commit.
pub fn note_temporary_access() {
    // SAFETY: a plain global, whose only other effect is on two-phase commit.
    unsafe { pg_sys::MyXactFlags |= pg_sys::XACT_FLAGS_ACCESSEDTEMPNAMESPACE as i32 };
}

/// When the client's running message began, which tells one message from the next.
pub fn message_start() -> pg_sys::TimestampTz {
    // SAFETY: it only reads a global.
    unsafe { pg_sys::GetCurrentStatementStartTimestamp() }
}
