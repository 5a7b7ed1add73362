//! Refuses compiled functions that call PostgreSQL's own `nextval` or `setval`, as those of the
//! module `autoinc` do. No hook sees such a call, and it would change one member's page in place.

use std::ffi::CStr;
use std::os::unix::ffi::OsStrExt;
use std::path::Path;

use pgrx::pg_sys::{self, Oid, SysCacheIdentifier};
use rustc_hash::{FxBuildHasher, FxHashSet};

use crate::backend::Local;
use crate::error::refuse;
use crate::schema::catalog::{self, C_LANGUAGE};
use crate::schema::tree::word;

const INTERNAL_LANGUAGE: Oid = Oid::from_u32(12);

const SYMBOLS: [&str; 5] =
    ["nextval", "nextval_oid", "nextval_internal", "setval_oid", "setval3_oid"];

/// The functions in C whose libraries have been found to use none of those.
static HARMLESS: Local<FxHashSet<Oid>> = Local::new(FxHashSet::with_hasher(FxBuildHasher));

/// Checks a function that is not built in, and is about to be called.
pub fn check(function: Oid) {
    if HARMLESS.with(|all| all.contains(&function)) {
        return;
    }
    let Some(form) = catalog::function(function) else { return };
    let bypasses = match form.prolang {
        INTERNAL_LANGUAGE => SYMBOLS.contains(&word(column(function, pg_sys::Anum_pg_proc_prosrc))),
        C_LANGUAGE => library_bypasses(function),
        _ => return,
    };
    if bypasses {
        let name = word(form.proname.data.as_ptr());
        refuse(
            format!("cannot replicate {name}(), which may change a sequence on one member alone"),
            "Call nextval() from SQL, as in a column's default.",
        );
    }
    HARMLESS.with(|all| all.insert(function));
}

fn column(function: Oid, number: u32) -> *const std::ffi::c_char {
    let cache = SysCacheIdentifier::PROCOID;
    // SAFETY: the row is pinned, and the column is text that functions of this language have.
    let read = |row| unsafe {
        let value = pg_sys::SysCacheGetAttr(cache as _, row, number as _, &mut false);
        pg_sys::text_to_cstring(value.cast_mut_ptr()).cast_const()
    };
    catalog::with_row(cache, function, read).expect("it has just been found")
}

fn library_bypasses(function: Oid) -> bool {
    let [library, symbol] =
        [pg_sys::Anum_pg_proc_probin, pg_sys::Anum_pg_proc_prosrc].map(|it| column(function, it));
    // SAFETY: PostgreSQL is about to load the same. The loader keeps the file's name for good.
    let file = unsafe {
        if word(library) == "interlock" {
            return false;
        }
        let address = pg_sys::load_external_function(library, symbol, true, catalog::null());
        let mut found: libc::Dl_info = std::mem::zeroed();
        if libc::dladdr(address as _, &mut found) == 0 {
            return false;
        }
        std::fs::read(Path::new(std::ffi::OsStr::from_bytes(
            CStr::from_ptr(found.dli_fname).to_bytes(),
        )))
    };
    let file = file.unwrap_or_default();
    imports(&file).unwrap_or_default().iter().any(|name| SYMBOLS.contains(name))
}

/// The symbols that a 64-bit ELF library expects others to define.
fn imports(file: &[u8]) -> Option<Vec<&str>> {
    const SECTION_BYTES: usize = 64;
    const SYMBOL_BYTES: usize = 24;
    const DYNAMIC_SYMBOLS: usize = 11;
    fn number(bytes: &[u8], at: usize, len: usize) -> Option<usize> {
        Some(bytes.get(at..at + len)?.iter().rfold(0, |sum, &byte| sum << 8 | usize::from(byte)))
    }
    let contents = |section| file.get(number(section, 24, 8)?..)?.get(..number(section, 32, 8)?);
    let headers = file.get(number(file, 40, 8)?..)?.chunks_exact(SECTION_BYTES);
    let sections: Vec<&[u8]> = headers.take(number(file, 60, 2)?).collect();
    let symbols = *sections.iter().find(|it| number(it, 4, 4) == Some(DYNAMIC_SYMBOLS))?;
    let names = contents(sections.get(number(symbols, 40, 4)?)?)?;
    let name = |symbol| {
        CStr::from_bytes_until_nul(names.get(number(symbol, 0, 4)?..)?).ok()?.to_str().ok()
    };
    let undefined =
        contents(symbols)?.chunks_exact(SYMBOL_BYTES).filter(|it| number(it, 6, 2) == Some(0));
    Some(undefined.filter_map(name).collect())
}
