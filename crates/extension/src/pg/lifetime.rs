//! A backend's state that ends by itself: with the transaction, or when the backend passes to another client.
//!
//! | State that lasts for | Is declared as | And is reset by |
//! |---|---|---|
//! | a statement, or a part of one | a [`Local`] that is set by [`Local::during`] | the return from that, or the error |
//! | a transaction | [`PerTransaction`] | [`end_transaction`] |
//! | one client's run of transactions, at most | [`PerClient`] | [`end_client`] |
//! | the process | [`Local`] | nothing |
//!
//! A value enters its lifetime's list when it is first changed. So none can be left out of the reset, and a
//! reset costs nothing for those that were not used.

use std::cell::Cell;
use std::mem::ManuallyDrop;

use super::backend::Local;

/// State that goes back to its first value when a transaction commits or aborts, but not at a savepoint.
/// In a lane, whose transactions are no client's, it stays.
pub type PerTransaction<T> = Scoped<T, TRANSACTION>;

/// State that goes back to its first value before the backend serves another client. The same client may
/// come back afterwards, so what it needs then must travel with its session. A convoy counts as one client.
pub type PerClient<T> = Scoped<T, CLIENT>;

const TRANSACTION: usize = 0;
const CLIENT: usize = 1;

type Link = Option<&'static dyn Reset>;

/// For each lifetime, the head of the list of values that may have changed in it.
static CHANGED: Local<[Link; 2]> = Local::new([None; 2]);

pub fn end_transaction() {
    reset(TRANSACTION);
}

pub fn end_client() {
    reset(CLIENT);
}

fn reset(lifetime: usize) {
    while let Some(first) = CHANGED.get()[lifetime] {
        let rest = first.unlink();
        CHANGED.with(|heads| heads[lifetime] = rest);
        first.reset();
    }
}

trait Reset {
    /// Leaves the list, and returns the rest of it.
    fn unlink(&self) -> Link;

    fn reset(&self);
}

/// Like [`Local`], and under the same rules.
pub struct Scoped<T, const LIFETIME: usize> {
    state: Local<T>,
    first: ManuallyDrop<T>,
    clear: Option<fn(&mut T)>,
    /// The rest of the list, while this is in it.
    rest: Cell<Option<Link>>,
}

// SAFETY: a backend has one thread, and this library starts none.
unsafe impl<T, const LIFETIME: usize> Sync for Scoped<T, LIFETIME> {}

impl<T: 'static, const LIFETIME: usize> Scoped<T, LIFETIME> {
    /// Only for the value of a `static`.
    pub const fn new(value: T) -> Self {
        Self::of(value, None)
    }

    /// For a buffer that is to keep its memory: the reset calls `clear` on it.
    pub const fn cleared_by(value: T, clear: fn(&mut T)) -> Self {
        Self::of(value, Some(clear))
    }

    const fn of(value: T, clear: Option<fn(&mut T)>) -> Self {
        // SAFETY: a value that is computed at compile time owns nothing, so its copy is as good.
        let first = ManuallyDrop::new(unsafe { std::ptr::read(&raw const value) });
        Self { state: Local::new(value), first, clear, rest: Cell::new(None) }
    }

    pub fn with<R>(&'static self, use_it: impl FnOnce(&mut T) -> R) -> R {
        if self.rest.get().is_none() {
            self.rest.set(Some(CHANGED.with(|heads| heads[LIFETIME].replace(self))));
        }
        self.state.with(use_it)
    }

    pub fn set(&'static self, value: T) {
        self.with(|it| std::mem::replace(it, value));
    }
}

impl<T: Copy + 'static, const LIFETIME: usize> Scoped<T, LIFETIME> {
    pub fn get(&self) -> T {
        self.state.get()
    }
}

impl<T, const LIFETIME: usize> Reset for Scoped<T, LIFETIME> {
    fn unlink(&self) -> Link {
        self.rest.take().flatten()
    }

    fn reset(&self) {
        match self.clear {
            Some(clear) => self.state.with(clear),
            // SAFETY: as in `of`.
            None => self.state.set(unsafe { std::ptr::read(&raw const *self.first) }),
        }
    }
}
