//! Changes a constant of PostgreSQL's, in this process's memory, where it offers no hook.

use std::ffi::c_int;
use std::io;

/// Stores `value` at `place`, which may be in read-only memory, and returns what was there.
///
/// # Safety
/// `place` is aligned, holds a `T` and lies within one page. Nothing else uses it meanwhile.
pub unsafe fn replace<T>(place: *const T, value: T) -> io::Result<T> {
    let maps = std::fs::read("/proc/self/maps")?;
    let protection = protection_at(&String::from_utf8_lossy(&maps), place.addr())
        .ok_or_else(|| io::Error::other("the address is not in /proc/self/maps"))?;
    // SAFETY: as the caller promises, and the page ends up protected as it was.
    unsafe {
        let page_bytes = libc::sysconf(libc::_SC_PAGESIZE) as usize;
        let page = place.map_addr(|address| address / page_bytes * page_bytes).cast_mut();
        let protect = |protection| match libc::mprotect(page.cast(), page_bytes, protection) {
            0 => Ok(()),
            _ => Err(io::Error::last_os_error()),
        };
        protect(protection | libc::PROT_WRITE)?;
        let before = place.cast_mut().replace(value);
        protect(protection).map(|()| before)
    }
}

/// Finds `address` among lines such as `55d0c0a00000-55d0c0a1f000 r--p ...`.
fn protection_at(maps: &str, address: usize) -> Option<c_int> {
    maps.lines().find_map(|line| {
        let mut words = line.split([' ', '-']);
        let mut bound = || usize::from_str_radix(words.next()?, 16).ok();
        let range = bound()?..bound()?;
        let letters = line.split(' ').nth(1)?;
        let flags = [('r', libc::PROT_READ), ('w', libc::PROT_WRITE), ('x', libc::PROT_EXEC)];
        let granted = flags.into_iter().filter(|&(letter, _)| letters.contains(letter));
        range.contains(&address).then(|| granted.map(|(_, flag)| flag).sum())
    })
}
