//! Puts PostgreSQL's code on huge pages.
//!
//! A statement passes through some hundreds of its pages. Backends take turns on a core, so each
//! turn starts with none of those addresses cached.

use std::ffi::{c_int, c_void};
use std::ops::Range;
use std::ptr::{null_mut, with_exposed_provenance_mut as pointer};

use super::HUGE_BYTES;

/// The parts of the executable that are never written: all of them, and the code among them.
#[derive(Default)]
struct Image {
    fixed: Range<usize>,
    code: Range<usize>,
}

impl Image {
    fn of_executable() -> Self {
        unsafe extern "C" fn read(
            object: *mut libc::dl_phdr_info,
            _: usize,
            image: *mut c_void,
        ) -> c_int {
            // SAFETY: the loader describes an object, and passes on the pointer from below.
            let (object, image) = unsafe { (&*object, &mut *image.cast::<Image>()) };
            // SAFETY: that is the number of its headers.
            let headers =
                unsafe { std::slice::from_raw_parts(object.dlpi_phdr, object.dlpi_phnum.into()) };
            let loaded = headers.iter().filter(|header| header.p_type == libc::PT_LOAD);
            for header in loaded.take_while(|header| header.p_flags & libc::PF_W == 0) {
                let start = (object.dlpi_addr + header.p_vaddr) as usize;
                let part = start..start + header.p_memsz as usize;
                if image.fixed.is_empty() {
                    image.fixed = part.clone();
                } else if start <= image.fixed.end.next_multiple_of(4096) {
                    image.fixed.end = part.end;
                }
                if header.p_flags & libc::PF_X != 0 {
                    image.code = part;
                }
            }
            // The executable comes first.
            1
        }
        let mut image = Self::default();
        // SAFETY: `image` outlives the call.
        unsafe { libc::dl_iterate_phdr(Some(read), (&raw mut image).cast()) };
        image
    }
}

/// Replaces the code with a copy on huge pages, which every child inherits.
pub fn move_to_huge_pages() {
    let Image { fixed, code } = Image::of_executable();
    let floor = |address: usize| address / HUGE_BYTES * HUGE_BYTES;
    let (start, end) =
        (floor(code.start), code.end.next_multiple_of(HUGE_BYTES).min(floor(fixed.end)));
    if code.is_empty() || start >= end {
        return;
    }
    let (bytes, first) = (end - start, start.max(fixed.start));
    let (flags, writable) =
        (libc::MAP_PRIVATE | libc::MAP_ANONYMOUS, libc::PROT_READ | libc::PROT_WRITE);
    // SAFETY: the range holds only what never changes, and room that is first made sure to be free.
    // One system call swaps it for an equal copy, and the postmaster has one thread.
    unsafe {
        let only_free = flags | libc::MAP_FIXED_NOREPLACE;
        let has_room = first == start
            || libc::mmap(pointer(start), first - start, libc::PROT_NONE, only_free, -1, 0).addr()
                == start;
        let spare = libc::mmap(null_mut(), bytes + HUGE_BYTES, writable, flags, -1, 0);
        if !has_room || spare == libc::MAP_FAILED {
            return;
        }
        let copy = spare.map_addr(|address| address.next_multiple_of(HUGE_BYTES));
        libc::madvise(copy, bytes, libc::MADV_HUGEPAGE);
        copy.byte_add(first - start).copy_from_nonoverlapping(pointer(first), end - first);
        if libc::mprotect(copy, bytes, libc::PROT_READ | libc::PROT_EXEC) == 0 {
            let moving = libc::MREMAP_MAYMOVE | libc::MREMAP_FIXED;
            libc::mremap(copy, bytes, bytes, moving, pointer::<c_void>(start));
        }
        libc::munmap(spare, bytes + HUGE_BYTES);
    }
}
