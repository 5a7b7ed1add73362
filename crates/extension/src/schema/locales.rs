//! Keeps members whose locales differ from sharing an index or a partitioned table.
//!
//! An index is only valid under the order that it was built in, and claims on a key only meet if
//! all members fold it alike. So a statement that creates one carries its origin's fingerprints of
//! the locales in use. A replay fails unless it has the same, and notes them in `interlock.locales`.
//! The member compares that table with its machine whenever it starts PostgreSQL.

use std::collections::BTreeMap;
use std::ffi::{CStr, CString};

use interlock_changes::keys;
use interlock_changes::schema::Name;
use interlock_link::LOCALES_IN_USE_SQL;
use interlock_writeset::Key;
use pgrx::pg_sys::{self, Datum, FunctionCallInfo, Oid};
use pgrx::{IntoDatum, pg_getarg};

use crate::pg::backend::Local;
use crate::pg::catalog::{self, Class};
use crate::pg::error::refuse;
use crate::pg::settings::MEMBER_ID;
use crate::pg::sys;
use crate::sql_function;

sql_function!("interlock_locale_hash", locale_hash);

/// The last of the characters that are tried. No later one has a case.
const CHARACTER_MAX: char = '\u{1ffff}';

/// All pairs of these are sorted, to show contractions, accents, case, numbers and punctuation.
const PAIRED: &str = "aAbcChHlsyzZ 019-_.'éÉßåäñøæ";

/// The fingerprints that a statement must carry, if it has created these relations.
pub fn fingerprints_for(created: &[Oid]) -> Vec<(String, String)> {
    let kinds = [
        pg_sys::RELKIND_INDEX,
        pg_sys::RELKIND_PARTITIONED_INDEX,
        pg_sys::RELKIND_PARTITIONED_TABLE,
    ];
    let mut classes = created.iter().copied().filter_map(Class::of);
    match classes.any(|class| kinds.into_iter().any(|kind| class.is(kind))) {
        true => select(LOCALES_IN_USE_SQL),
        false => Vec::new(),
    }
}

/// Fails if a locale in use behaves otherwise here than at a statement's origin, and notes those
/// that are new. Each list may have more than the other, from schema changes that run side by side.
pub fn verify(of_origin: &[(String, String)]) {
    if of_origin.is_empty() {
        return;
    }
    let noted = select(c"TABLE interlock.locales");
    for own in select(LOCALES_IN_USE_SQL) {
        let (name, fingerprint) = &own;
        if of_origin.iter().any(|(other, theirs)| other == name && theirs != fingerprint) {
            refuse(
                format!(
                    "cannot replicate an index while member {} differs in {name}",
                    MEMBER_ID.get()
                ),
                "Install the same versions of the C library, its locales and ICU on all members.",
            );
        }
        if !noted.contains(&own) {
            let table = Name { schema: "interlock".into(), relation: "locales".into() };
            // SAFETY: it has two columns of text.
            unsafe {
                catalog::insert(&table, [name, fingerprint].map(|it| it.as_str().into_datum()))
            };
        }
    }
}

/// The columns `name` and `fingerprint` of a query's rows.
fn select(query: &CStr) -> Vec<(String, String)> {
    let sql = format!("SELECT fingerprint || ' ' || name FROM ({}) _", query.to_string_lossy());
    let rows = catalog::query(&CString::new(sql).expect("it comes from a C string"), &[]);
    let split = |row: &String| row.split_once(' ').map(|(it, name)| (name.into(), it.into()));
    rows.iter().filter_map(split).collect()
}

/// `interlock.locale_hash()` sums up how a collation sorts, or what it makes of each character.
/// Versions alone would not do: character classes have none, and a locale's files can change
/// without its library.
///
/// # Safety
/// The call has an `oid` and a `bool` as its arguments, which are not null.
unsafe fn locale_hash(call: FunctionCallInfo) -> Datum {
    /// A backend keeps the locales that it has loaded.
    static KNOWN: Local<BTreeMap<(u32, bool), u64>> = Local::new(BTreeMap::new());
    // SAFETY: as the caller promises.
    let (collation, of_characters): (Oid, bool) =
        unsafe { (pg_getarg(call, 0).unwrap_or_default(), pg_getarg(call, 1).unwrap_or_default()) };
    let key = (collation.to_u32(), of_characters);
    let hash = KNOWN.with(|known| known.get(&key).copied()).unwrap_or_else(|| {
        let answers = if of_characters { characters(collation) } else { order(collation) };
        keys::within(Key::from_hash(0), &answers).bits()
    });
    KNOWN.with(|known| known.insert(key, hash));
    format!("{hash:016x}").into_datum().expect("a string is never null")
}

/// A sample of strings, as the collation sorts them.
fn order(collation: Oid) -> Vec<u8> {
    let singles = ('\u{1}'..'\u{600}').chain(('\u{600}'..=CHARACTER_MAX).step_by(61));
    let pairs = PAIRED.chars().flat_map(|a| PAIRED.chars().map(move |b| format!("{a}{b}")));
    let mut sample: Vec<String> = singles.map(String::from).chain(pairs).collect();
    sample.sort_by(|a, b| {
        let (a_length, b_length) = (a.len() as _, b.len() as _);
        // SAFETY: both are valid in the database's encoding, and have these lengths.
        let order = unsafe {
            pg_sys::varstr_cmp(a.as_ptr().cast(), a_length, b.as_ptr().cast(), b_length, collation)
        };
        // A collation that holds two strings equal must hash like its deterministic twin.
        order.cmp(&0).then_with(|| a.cmp(b))
    });
    sample.concat().into_bytes()
}

/// Every character in lower and in upper case. For the database's collation also whether it is a
/// letter, which text search and `pg_trgm` ask of the C library whatever the provider is.
fn characters(collation: Oid) -> Vec<u8> {
    let all: String = ('\u{1}'..=CHARACTER_MAX).collect();
    let mut answers = Vec::new();
    for fold in [sys::str_tolower, sys::str_toupper] {
        // SAFETY: the text is valid in the database's encoding, and the result is a C string.
        answers.extend(unsafe {
            CStr::from_ptr(fold(all.as_ptr().cast(), all.len(), collation)).to_bytes()
        });
    }
    if collation == pg_sys::DEFAULT_COLLATION_OID {
        // SAFETY: the function takes any character.
        let is_letter = |it: char| unsafe { sys::unguarded::iswalpha(it.into()) } != 0;
        answers.extend(all.chars().map(|it| u8::from(is_letter(it))));
    }
    answers
}
