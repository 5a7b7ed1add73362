//! Hands a thread the blocks that it has freed last, which are still in its processor's cache.
//!
//! mimalloc goes through all the free blocks of a page before it comes back to one. Each then has to be fetched from
//! memory, to find the next.

use std::alloc::{GlobalAlloc, Layout};
use std::cell::Cell;
use std::ptr::null_mut;

use mimalloc::MiMalloc;

const ALIGNMENT: usize = 16;

/// Sizes go up by the alignment as far as this, and then by the wide step.
const NARROW_BYTES_MAX: usize = 512;
const WIDE_STEP_BYTES: usize = 128;
const BYTES_MAX: usize = 4096;

const NARROW_SIZES: usize = NARROW_BYTES_MAX / ALIGNMENT;
const SIZES: usize = NARROW_SIZES + (BYTES_MAX - NARROW_BYTES_MAX) / WIDE_STEP_BYTES;

/// What a thread keeps of one size, so under 2 MB in all. The rest goes back to mimalloc.
const KEPT_BYTES_MAX: usize = 32 << 10;

/// One of the sizes to which blocks are rounded up.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Size(usize);

/// Free blocks, each of which begins with the address of the next.
struct Stack {
    top: Cell<*mut u8>,
    bytes: Cell<usize>,
}

struct Stacks([Stack; SIZES]);

thread_local! {
    static STACKS: Stacks = const {
        Stacks([const { Stack { top: Cell::new(null_mut()), bytes: Cell::new(0) } }; SIZES])
    };
}

impl Size {
    /// Nothing, if such blocks are not kept.
    #[inline]
    pub fn of(layout: Layout) -> Option<Self> {
        let index = match layout.size().saturating_sub(1) {
            last @ ..NARROW_BYTES_MAX => last / ALIGNMENT,
            last => NARROW_SIZES + (last - NARROW_BYTES_MAX) / WIDE_STEP_BYTES,
        };
        (index < SIZES && layout.align() <= ALIGNMENT).then_some(Self(index))
    }

    #[inline]
    fn layout(self) -> Layout {
        let bytes = match self.0.checked_sub(NARROW_SIZES) {
            None => (self.0 + 1) * ALIGNMENT,
            Some(wide) => NARROW_BYTES_MAX + (wide + 1) * WIDE_STEP_BYTES,
        };
        Layout::from_size_align(bytes, ALIGNMENT).expect("it is small")
    }

    /// A block of this size, or null.
    #[inline]
    pub fn take(self) -> *mut u8 {
        let kept = if interlock_member::sw(0) { STACKS.try_with(|it| it.0[self.0].pop(self)).ok().flatten() } else { None };
        // SAFETY: no size is zero.
        kept.unwrap_or_else(|| unsafe { MiMalloc.alloc(self.layout()) })
    }

    /// # Safety
    /// The block is from [`Self::take`] of this size, on any thread, and nothing uses it any more.
    #[inline]
    pub unsafe fn give_back(self, block: *mut u8) {
        // SAFETY: as the caller promises.
        unsafe {
            if !interlock_member::sw(0) || STACKS.try_with(|it| it.0[self.0].push(self, block)) != Ok(true) {
                MiMalloc.dealloc(block, self.layout());
            }
        }
    }
}

impl Stack {
    #[inline]
    fn pop(&self, size: Size) -> Option<*mut u8> {
        let block = Some(self.top.get()).filter(|it| !it.is_null())?;
        // SAFETY: `push` has written that address.
        self.top.set(unsafe { block.cast::<*mut u8>().read() });
        self.bytes.update(|it| it - size.layout().size());
        Some(block)
    }

    /// Returns whether there was room.
    ///
    /// # Safety
    /// The block is free, and has the size of the others.
    #[inline]
    unsafe fn push(&self, size: Size, block: *mut u8) -> bool {
        let bytes = self.bytes.get() + size.layout().size();
        if bytes <= KEPT_BYTES_MAX {
            // SAFETY: every block has the room and the alignment for an address.
            unsafe { block.cast::<*mut u8>().write(self.top.replace(block)) };
            self.bytes.set(bytes);
        }
        bytes <= KEPT_BYTES_MAX
    }
}

impl Drop for Stacks {
    fn drop(&mut self) {
        for (stack, size) in self.0.iter().zip((0..).map(Size)) {
            while let Some(block) = stack.pop(size) {
                // SAFETY: it came from there, with that layout.
                unsafe { MiMalloc.dealloc(block, size.layout()) };
            }
        }
    }
}
