//! Keeps members whose locales differ from sharing an index or a partitioned table.
//!
//! An index is only valid under the order that it was built in, and claims on a key only meet if
//! all members fold it alike. So a statement that creates one carries its origin's fingerprints of
//! the locales in use. A replay fails unless it has the same, and notes them in `interlock.locales`.
//! The member compares that table with its machine whenever it starts PostgreSQL.
//!
//! Time zones count too: those that a key names, and those by which a statement reads its literals.

use std::collections::{BTreeMap, BTreeSet};
use std::ffi::{CStr, CString};

use interlock_changes::keys;
use interlock_changes::schema::Name;
use interlock_link::LOCALES_IN_USE_SQL;
use interlock_writeset::{Key, codec};
use pgrx::pg_sys::ffi::pg_guard_ffi_boundary;
use pgrx::pg_sys::{self, Datum, FunctionCallInfo, Oid};
use pgrx::{IntoDatum, pg_getarg};

use crate::pg::backend::Local;
use crate::pg::catalog::{self, Class};
use crate::pg::error::refuse;
use crate::pg::settings::MEMBER_ID;
use crate::pg::sys::unguarded::{iswalpha, str_tolower, str_toupper};
use crate::pg::tree::{c_text, tokens, word};
use crate::sql_function;

sql_function!("interlock_locale_hash", locale_hash);
sql_function!("interlock_zone_hash", zone_hash);

/// The last of the characters that are tried. No later one has a case.
const CHARACTER_MAX: char = '\u{1ffff}';

/// All pairs of these are sorted, to show contractions, accents, case, numbers and punctuation.
const PAIRED: &str = "aAbcChHlsyzZ 019-_.'éÉßåäñøæ";

/// The start of a zone's name among the fingerprints, as in [`LOCALES_IN_USE_SQL`].
const ZONE: &str = "the rules of time zone \"";

/// A zone's changes of offset are compared from 1800 to 2100, in seconds since 1970.
const ZONE_YEARS: std::ops::Range<i64> = -5_364_662_400..4_102_444_800;

/// The fingerprints that a statement with this text must carry, if it has created these relations.
pub fn fingerprints_for(text: &str, created: &[Oid]) -> Vec<(String, String)> {
    let mut all = if has_key(created) { select(LOCALES_IN_USE_SQL) } else { Vec::new() };
    for zone in zones_of(text) {
        all.extend(rules_of(&zone).map(|it| (format!("{ZONE}{zone}\""), it)));
    }
    all
}

/// The session's time zone, and the words of a statement that look like `Europe/Paris`.
fn zones_of(text: &str) -> BTreeSet<String> {
    // SAFETY: a session always has a time zone.
    let own = word(unsafe { pg_sys::pg_get_timezone_name(pg_sys::session_timezone) });
    let tokens = tokens(text);
    let words = tokens
        .iter()
        .flat_map(|it| it.split(|c: char| c.is_whitespace() || ",\"[](){}".contains(c)));
    let is_zone = |it: &&str| it.contains('/') && it.starts_with(|c: char| c.is_ascii_alphabetic());
    words.filter(is_zone).chain([own]).map(str::to_lowercase).collect()
}

/// Fails if a locale in use behaves otherwise here than at a statement's origin, and notes those
/// that are new. Each list may have more than the other, from schema changes that run side by side.
pub fn verify(of_origin: &[(String, String)], created: &[Oid]) {
    let compare = |name: &str, own: &str| {
        if of_origin.iter().any(|(other, theirs)| other == name && theirs != own) {
            refuse(
                format!(
                    "cannot replicate this statement while member {} differs in {name}",
                    MEMBER_ID.get()
                ),
                "Install the same C library, locales, ICU and time zone data on all members.",
            );
        }
    };
    for (name, _) in of_origin {
        if let Some(zone) = name.strip_prefix(ZONE).and_then(|it| it.strip_suffix('"')) {
            compare(name, &rules_of(zone).unwrap_or_default());
        }
    }
    if of_origin.is_empty() || !has_key(created) {
        return;
    }
    let noted = select(c"TABLE interlock.locales");
    for own in select(LOCALES_IN_USE_SQL) {
        compare(&own.0, &own.1);
        if !noted.contains(&own) {
            note(&own.0, &own.1);
        }
    }
}

fn has_key(created: &[Oid]) -> bool {
    let kinds = [
        pg_sys::RELKIND_INDEX,
        pg_sys::RELKIND_PARTITIONED_INDEX,
        pg_sys::RELKIND_PARTITIONED_TABLE,
    ];
    let mut classes = created.iter().copied().filter_map(Class::of);
    classes.any(|class| kinds.into_iter().any(|kind| class.is(kind)))
}

fn note(name: &str, fingerprint: &str) {
    let table = Name { schema: "interlock".into(), relation: "locales".into() };
    let table = catalog::open_named(&table, pg_sys::RowExclusiveLock);
    let mut values = [name, fingerprint].map(|it| it.into_datum().expect("it is not null"));
    // SAFETY: the table has two columns of text, and no index.
    unsafe {
        let row =
            pg_sys::heap_form_tuple(table.rd_att, values.as_mut_ptr(), [false; 2].as_mut_ptr());
        pg_sys::simple_heap_insert(table.as_ptr(), row);
    }
}

/// `interlock.zone_hash()` sums up the rules of a time zone. It is empty if there is no such zone.
///
/// # Safety
/// The call has a `text` as its argument, which is not null.
unsafe fn zone_hash(call: FunctionCallInfo) -> Datum {
    // SAFETY: as the caller promises.
    let zone: &str = unsafe { pg_getarg(call, 0) }.unwrap_or_default();
    rules_of(zone).unwrap_or_default().into_datum().expect("a string is never null")
}

/// A hash of a zone's offsets, and of when they change.
fn rules_of(zone: &str) -> Option<String> {
    // SAFETY: any name may be tried.
    let zone = unsafe { pg_sys::pg_tzset(c_text(zone)).as_ref() }?;
    let (mut at, mut changes) = (ZONE_YEARS.start, Vec::new());
    while ZONE_YEARS.contains(&at) {
        let (from, mut offset) = (at, 0);
        // SAFETY: the zone is loaded for good, and the rest are numbers to fill in.
        let has_next = unsafe {
            pg_sys::pg_next_dst_boundary(&from, &mut offset, &mut 0, &mut at, &mut 0, &mut 0, zone)
        } == 1;
        // One source of data may list a change that changes nothing.
        if changes.last().is_none_or(|&(_, last)| last != offset) {
            changes.push((from, offset));
        }
        if !has_next || at <= from {
            break;
        }
    }
    Some(format!("{:016x}", keys::within(Key::from_hash(0), &codec::encode(&changes)).bits()))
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
    for fold in [str_tolower, str_toupper] {
        // SAFETY: the text is valid in the database's encoding, and the result is a C string.
        answers.extend(unsafe {
            let folded = pg_guard_ffi_boundary(|| fold(all.as_ptr().cast(), all.len(), collation));
            CStr::from_ptr(folded).to_bytes()
        });
    }
    if collation == pg_sys::DEFAULT_COLLATION_OID {
        // SAFETY: the function takes any character.
        let is_letter = |it: char| unsafe { iswalpha(it.into()) } != 0;
        answers.extend(all.chars().map(|it| u8::from(is_letter(it))));
    }
    answers
}
