//! Points other libraries' links at our functions, where PostgreSQL has no hook.
//!
//! Code in C, such as `tcn`, calls `Async_Notify`, and the rollback at the hand-off would throw its
//! notifications away. Other code [changes sequences](bypass) on one member alone.

use std::ffi::{CStr, c_char, c_int, c_void};

use pgrx::pg_guard;
use pgrx::pg_sys::{self, Oid, SysCacheIdentifier};
use rustc_hash::{FxBuildHasher, FxHashSet};

use super::notify;
use crate::pg::backend::{Local, text};
use crate::pg::sys::unguarded::Async_Notify;
use crate::pg::{catalog, constant};
use crate::sequences::bypass;

const MAGIC: &CStr = c"Pg_magic_func";

/// The files that hold functions which this backend has come to call.
static KNOWN: Local<FxHashSet<String>> = Local::new(FxHashSet::with_hasher(FxBuildHasher));

/// What [`load_count`] was at the last search.
static SEARCHED_AT: Local<Option<u64>> = Local::new(None);

static IS_IN_LANE: Local<bool> = Local::new(false);

/// A library may act as it starts, and PostgreSQL has no hook between loading it and that. But it looks up
/// `_PG_init` in between, so its own link to `dlsym` is pointed at [`find_symbol`].
pub fn install() {
    // SAFETY: ours can stand in for it.
    if let Err(error) = unsafe { redirect_in_server(libc::dlsym as _, find_symbol as _) } {
        pgrx::error!("could not intercept the loading of libraries: {error}");
    }
}

/// Points PostgreSQL's own links to a function of the C library at `ours`, and counts them.
///
/// # Safety
/// `ours` can stand in for `original`.
pub unsafe fn redirect_in_server(original: *const (), ours: *const ()) -> std::io::Result<usize> {
    let server = bypass::originals()[0];
    let mut links = links_from(server, original.addr());
    links.retain(|it| base_of(it.addr()) == base_of(server));
    for &link in &links {
        // SAFETY: it holds the address of `original`.
        unsafe { constant::replace(link, ours.addr()) }?;
    }
    Ok(links.len())
}

/// The start of the program or library that holds this address.
fn base_of(address: usize) -> Option<*mut c_void> {
    // SAFETY: the record holds only pointers, and any address may be asked about.
    unsafe {
        let mut found: libc::Dl_info = std::mem::zeroed();
        let is_found = libc::dladdr(std::ptr::without_provenance(address), &mut found) != 0;
        is_found.then_some(found.dli_fbase)
    }
}

#[pg_guard]
unsafe extern "C-unwind" fn find_symbol(library: *mut c_void, name: *const c_char) -> *mut c_void {
    // SAFETY: these are the caller's arguments. PostgreSQL always passes a library's handle, so the
    // answer does not depend on who asks.
    unsafe {
        let symbol = libc::dlsym(library, name);
        if pg_sys::IsUnderPostmaster && !symbol.is_null() && CStr::from_ptr(name) == c"_PG_init" {
            redirect_from(symbol.addr());
        }
        symbol
    }
}

/// A library may act in its hooks, without any call of a function of its own. It may have been
/// preloaded, or loaded by `LOAD` or by a `CREATE FUNCTION`, even one that failed.
pub fn redirect_if_loaded() {
    if SEARCHED_AT.get() != Some(load_count()) {
        redirect_links();
    }
}

/// This backend is a lane from now on. It loads no library, but runs the hooks of those that it has.
pub fn redirect_for_lane() {
    IS_IN_LANE.set(true);
    redirect_if_loaded();
}

/// How many libraries this process has ever loaded.
fn load_count() -> u64 {
    unsafe extern "C" fn visit(it: *mut libc::dl_phdr_info, _: usize, count: *mut c_void) -> c_int {
        // SAFETY: the loader describes a library, and gives the same count with each.
        unsafe { *count.cast::<u64>() = (*it).dlpi_adds };
        1
    }
    let mut count = 0_u64;
    // SAFETY: `count` outlives the call.
    unsafe { libc::dl_iterate_phdr(Some(visit), (&raw mut count).cast()) };
    count
}

/// A function that is not built in may be about to be called.
pub fn before_call(function: Oid) {
    let Some(file) = file_of(function) else { return };
    if file == "interlock" || KNOWN.with(|known| known.contains(&file)) {
        return;
    }
    let name = crate::pg::tree::c_text(&file);
    // SAFETY: PostgreSQL is about to load this file itself. Every library has this function.
    unsafe { pg_sys::load_external_function(name, MAGIC.as_ptr(), true, catalog::null()) };
    redirect_links();
    KNOWN.with(|known| known.insert(file));
}

/// Does so in all the libraries that PostgreSQL has loaded so far, and in those that they need.
fn redirect_links() {
    // SAFETY: it only looks the name up, and finds it in the first of those libraries.
    redirect_from(unsafe { libc::dlsym(libc::RTLD_DEFAULT, MAGIC.as_ptr()) }.addr());
    SEARCHED_AT.set(Some(load_count()));
}

/// Does so in the library that holds this address, and in all later ones.
fn redirect_from(address: usize) {
    let notifying = ((Async_Notify as *const ()).addr(), notify_group as *const ());
    let drawing = bypass::originals().map(|it| (it, bypass::refuse_call as *const ()));
    for (original, ours) in drawing.into_iter().chain(bypass::wrappers()).chain([notifying]) {
        for link in links_from(address, original) {
            // SAFETY: it holds the address of a function for which ours can stand in.
            if let Err(error) = unsafe { constant::replace(link, ours.addr()) } {
                pgrx::error!("could not intercept the calls of a library: {error}");
            }
        }
    }
}

/// The library of a function in C.
pub(super) fn file_of(function: Oid) -> Option<String> {
    catalog::function(function).filter(|it| it.prolang == catalog::C_LANGUAGE)?;
    let cache = SysCacheIdentifier::PROCOID;
    // SAFETY: the row is pinned while its column, which is text, is copied.
    catalog::with_row(cache, function, |row| unsafe {
        let (column, mut is_null) = (pg_sys::Anum_pg_proc_probin as _, false);
        let file = pg_sys::SysCacheGetAttr(cache as _, row, column, &mut is_null);
        (!is_null).then(|| text(pg_sys::text_to_cstring(file.cast_mut_ptr())).to_owned())
    })?
}

/// The words that lead to `target` in the data of the library that holds this address, and of all later ones.
/// PostgreSQL has all links resolved as it loads a library, which may have copied some as it started.
fn links_from(address: usize, target: usize) -> Vec<*const usize> {
    /// The address is taken when its library is reached. The loader lists them in the order of loading.
    type Search = (Option<usize>, usize, Vec<*const usize>);
    unsafe extern "C" fn visit(
        it: *mut libc::dl_phdr_info,
        _: usize,
        search: *mut c_void,
    ) -> c_int {
        // SAFETY: the loader describes a library, whose segments are mapped and readable.
        unsafe {
            let (it, (address, target, links)) = (&*it, &mut *search.cast::<Search>());
            let headers = std::slice::from_raw_parts(it.dlpi_phdr, it.dlpi_phnum.into());
            let segments = headers.iter().filter(|it| it.p_type == libc::PT_LOAD).map(|header| {
                let start = (it.dlpi_addr + header.p_vaddr) as usize;
                (start..start + header.p_memsz as usize, header.p_flags & libc::PF_W != 0)
            });
            let own = (notify_group as *const ()).addr();
            let holds = |address| segments.clone().any(|it| it.0.contains(&address));
            address.take_if(|it| holds(*it));
            if address.is_none() && !holds(own) {
                let word = size_of::<usize>();
                let data = segments.filter(|it| it.1).map(|it| it.0);
                let words = data.flat_map(|it| it.start.div_ceil(word)..it.end / word);
                let words = words.map(|at| std::ptr::with_exposed_provenance::<usize>(at * word));
                links.extend(words.filter(|&it| *it == *target));
            }
        }
        0
    }
    let mut search: Search = (Some(address), target, Vec::new());
    // SAFETY: `search` outlives the call.
    unsafe { libc::dl_iterate_phdr(Some(visit), (&raw mut search).cast()) };
    search.2
}

#[pg_guard]
unsafe extern "C-unwind" fn notify_group(channel: *const c_char, payload: *const c_char) {
    if IS_IN_LANE.get() {
        // Its client never hears of this, since the statement falls back.
        pgrx::error!("a lane cannot send notifications");
    }
    // SAFETY: each is a C string, or null.
    let [channel, payload] = [channel, payload].map(|it| unsafe { it.as_ref().map(|_| text(it)) });
    notify::record(channel.unwrap_or_default(), payload.unwrap_or_default());
}
