//! Has the processor fetch memory that is about to be used.
//!
//! Between two turns of a client, a lane, the kernel and the other clients have used the caches. Its code would then
//! wait for each line of its state, one after the other. Asked for together, they come side by side.

const LINE_BYTES: usize = 64;

/// More would push out what is needed.
const BYTES_MAX: usize = 8 << 10;

/// So many bytes on either side of a buffer's end hold a short message.
const MESSAGE_BYTES: usize = 128;

pub fn value<T: ?Sized>(it: &T) {
    lines(std::ptr::from_ref(it).cast(), size_of_val(it).min(BYTES_MAX));
}

/// The message that was last added to a buffer, and the room for the next.
pub fn end_of(buffer: &Vec<u8>) {
    let start = buffer.len().saturating_sub(MESSAGE_BYTES);
    let end = buffer.capacity().min(buffer.len() + MESSAGE_BYTES);
    lines(buffer.as_ptr().wrapping_add(start), end - start);
}

fn lines(start: *const u8, bytes: usize) {
    (0..bytes).step_by(LINE_BYTES).for_each(|at| line(start.wrapping_add(at)));
}

#[cfg(target_arch = "x86_64")]
fn line(address: *const u8) {
    use std::arch::x86_64::{_MM_HINT_T0, _mm_prefetch};
    // SAFETY: every such processor has the instruction, and it takes any address.
    unsafe { _mm_prefetch::<_MM_HINT_T0>(address.cast()) };
}

#[cfg(not(target_arch = "x86_64"))]
fn line(_address: *const u8) {}
