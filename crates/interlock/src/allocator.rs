//! Takes small blocks from mimalloc, and the others from the system.
//!
//! A sale makes hundreds of small blocks, many of which another thread frees. mimalloc is quicker at that, and
//! keeps them on huge pages. But it holds on to large blocks, and a member counts on getting that memory back.

mod recent;

use std::alloc::{GlobalAlloc, Layout, System};
use std::ffi::c_long;

use libmimalloc_sys::{mi_option_arena_reserve, mi_option_set};
use mimalloc::MiMalloc;

use self::recent::Size;

/// Above this mimalloc gives each size half a megabyte at a time, in every thread.
const SMALL_BYTES_MAX: usize = 8 << 10;

/// The addresses that mimalloc takes at once. They count against a limit on the process's data, used or not.
const ARENA_KB: c_long = 32 << 10;

#[global_allocator]
static ALLOCATOR: BySize = BySize;

/// Rust allocates before `main`.
#[used]
#[unsafe(link_section = ".init_array")]
static AT_START: extern "C" fn() = {
    extern "C" fn configure() {
        // SAFETY: the process has no other thread yet.
        unsafe { mi_option_set(mi_option_arena_reserve, ARENA_KB) };
    }
    configure
};

struct BySize;

fn is_small(bytes: usize) -> bool {
    bytes <= SMALL_BYTES_MAX
}

fn source(layout: Layout) -> &'static dyn GlobalAlloc {
    if is_small(layout.size()) { &MiMalloc } else { &System }
}

// SAFETY: a block's size says where it came from, and it is moved when a new size would say otherwise.
unsafe impl GlobalAlloc for BySize {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        // SAFETY: as the caller promises.
        Size::of(layout).map_or_else(|| unsafe { source(layout).alloc(layout) }, Size::take)
    }

    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        // SAFETY: as the caller promises, and the block is at least as large as was asked for.
        unsafe {
            let Some(size) = Size::of(layout) else { return source(layout).alloc_zeroed(layout) };
            let block = size.take();
            if !block.is_null() {
                block.write_bytes(0, layout.size());
            }
            block
        }
    }

    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        // SAFETY: as the caller promises.
        unsafe {
            match Size::of(layout) {
                Some(size) => size.give_back(block),
                None => source(layout).dealloc(block, layout),
            }
        }
    }

    unsafe fn realloc(&self, block: *mut u8, layout: Layout, bytes: usize) -> *mut u8 {
        // SAFETY: the caller promises that `bytes` makes a layout. The copy fits both blocks.
        unsafe {
            let wanted = Layout::from_size_align_unchecked(bytes, layout.align());
            match (Size::of(layout), Size::of(wanted)) {
                (Some(old), Some(new)) if old == new => return block,
                (None, None) if is_small(layout.size()) == is_small(bytes) => {
                    return source(layout).realloc(block, layout, bytes);
                }
                _ => {}
            }
            let moved = self.alloc(wanted);
            if !moved.is_null() {
                moved.copy_from_nonoverlapping(block, layout.size().min(bytes));
                self.dealloc(block, layout);
            }
            moved
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn is_mimallocs(block: &[u8]) -> bool {
        // SAFETY: it takes any address.
        unsafe { libmimalloc_sys::mi_any_heap_contains(block.as_ptr().cast()) }
    }

    #[test]
    fn a_block_keeps_its_content_when_it_changes_sides() {
        let content: Vec<_> = (0..SMALL_BYTES_MAX).map(|at| (at % 251) as u8).collect();
        let mut block = content.clone();
        assert!(is_mimallocs(&block));
        block.reserve_exact(1);
        assert!(!is_mimallocs(&block) && block == content);
        block.shrink_to_fit();
        assert!(is_mimallocs(&block) && block == content);
    }
}
