//! Gives a pooled backend the defaults that a new connection would have had.

use std::ffi::{CStr, CString};

use pgrx::PgSqlErrorCode::{ERRCODE_PROTOCOL_VIOLATION, ERRCODE_SYNTAX_ERROR};
use pgrx::pg_sys::{self, GucContext, GucSource, Oid};

use super::settings::{self, Settings};
use crate::pg::error::{fail, refuse};
use crate::pg::sys;

/// `pg_db_role_setting`.
const ROLE_SETTINGS: Oid = Oid::from_u32(2964);

/// Startup parameters that are not settings.
const NOT_SETTINGS: [&[u8]; 4] = [b"user", b"database", b"replication", b"options"];

/// Starts afresh from the catalog and from `packet`, the name and value pairs of a startup packet.
pub fn apply(packet: &[u8]) {
    Settings::NONE.install();
    settings::remember_configuration();

    let pairs = pairs_of(packet);
    let options = pairs.iter().filter(|(name, _)| *name == c"options");
    let options: Vec<_> = options.flat_map(|(_, text)| parse_options(text.to_bytes())).collect();
    let plain = pairs.into_iter().filter(|(name, _)| {
        !NOT_SETTINGS.contains(&name.to_bytes()) && !name.to_bytes().starts_with(b"_pq_.")
    });
    for (name, value) in options.iter().map(|(name, value)| (&**name, &**value)).chain(plain) {
        apply_from_client(name, value);
    }
    // In PostgreSQL's order, since a `DateStyle` takes what it leaves out from the one in force.
    apply_catalog();
}

/// `ALTER ROLE ... SET` and `ALTER DATABASE ... SET`, as they stand now.
fn apply_catalog() {
    let lock = pg_sys::AccessShareLock as pg_sys::LOCKMODE;
    // SAFETY: we are in a transaction, which frees the relation and the snapshot on an error.
    unsafe {
        let (database, role) = (pg_sys::MyDatabaseId, pg_sys::GetSessionUserId());
        let catalog = pg_sys::table_open(ROLE_SETTINGS, lock);
        let snapshot = pg_sys::RegisterSnapshot(pg_sys::GetCatalogSnapshot(ROLE_SETTINGS));
        for (database, role, source) in [
            (database, role, GucSource::PGC_S_DATABASE_USER),
            (Oid::INVALID, role, GucSource::PGC_S_USER),
            (database, Oid::INVALID, GucSource::PGC_S_DATABASE),
            (Oid::INVALID, Oid::INVALID, GucSource::PGC_S_GLOBAL),
        ] {
            sys::ApplySetting(snapshot, database, role, catalog, source);
        }
        pg_sys::UnregisterSnapshot(snapshot);
        pg_sys::table_close(catalog, lock);
    }
}

fn apply_from_client(name: &CStr, value: &CStr) {
    // Among these is the setting that exempts a backend from capture.
    if settings::is_fixed_at_backend_start(name) {
        refuse(
            format!("cannot set parameter \"{}\" for one connection", name.to_string_lossy()),
            "Backends are shared between connections, and this parameter is fixed when they start.",
        );
    }
    // SAFETY: both strings outlive the call, which copies them.
    unsafe {
        let role = pg_sys::GetSessionUserId();
        let context = match pg_sys::superuser_arg(role) {
            true => GucContext::PGC_SU_BACKEND,
            false => GucContext::PGC_BACKEND,
        };
        pg_sys::set_config_option_ext(
            name.as_ptr(),
            value.as_ptr(),
            context,
            GucSource::PGC_S_CLIENT,
            role,
            pg_sys::GucAction::GUC_ACTION_SET,
            true,
            0,
            false,
        );
    }
}

fn pairs_of(packet: &[u8]) -> Vec<(&CStr, &CStr)> {
    let mut strings = packet.split_inclusive(|&byte| byte == 0).map(CStr::from_bytes_with_nul);
    let mut pairs = Vec::new();
    loop {
        match (strings.next(), strings.next()) {
            (None, _) => return pairs,
            (Some(Ok(end)), None) if end.is_empty() => return pairs,
            (Some(Ok(name)), Some(Ok(value))) => pairs.push((name, value)),
            _ => fail(ERRCODE_PROTOCOL_VIOLATION, "invalid startup packet layout"),
        }
    }
}

/// Reads `-c name=value`, `-cname=value` and `--name=value`. PostgreSQL's other switches are
/// shorthands for settings.
fn parse_options(text: &[u8]) -> Vec<(CString, CString)> {
    let mut words = split_words(text).into_iter();
    let mut options = Vec::new();
    while let Some(word) = words.next() {
        let assignment = match word.as_slice() {
            b"-c" => words.next().unwrap_or_default(),
            [b'-', b'c' | b'-', assignment @ ..] => assignment.to_vec(),
            _ => refuse(
                format!("cannot use the connection option {}", String::from_utf8_lossy(&word)),
                "Write it as -c name=value.",
            ),
        };
        let Some(equals) = assignment.iter().position(|&byte| byte == b'=') else {
            let name = String::from_utf8_lossy(&assignment);
            fail(ERRCODE_SYNTAX_ERROR, format!("-c {name} requires a value"));
        };
        let name = assignment[..equals].iter().map(|&byte| if byte == b'-' { b'_' } else { byte });
        let string = |bytes: Vec<u8>| CString::new(bytes).expect("cut from a C string");
        options.push((string(name.collect()), string(assignment[equals + 1..].to_vec())));
    }
    options
}

/// Splits at white space; a backslash makes the next byte ordinary.
fn split_words(text: &[u8]) -> Vec<Vec<u8>> {
    let (mut words, mut word) = (Vec::new(), Vec::new());
    let mut bytes = text.iter().copied();
    while let Some(byte) = bytes.next() {
        match byte {
            b'\\' => word.extend(bytes.next()),
            _ if byte.is_ascii_whitespace() => words.push(std::mem::take(&mut word)),
            _ => word.push(byte),
        }
    }
    words.push(word);
    words.retain(|word| !word.is_empty());
    words
}
