//! The comparison functions whose meaning is known, from reading their source.
//!
//! A function is recognized by the compiled code that it runs, which only a superuser can choose.
//! Nothing that the catalog merely declares is believed: not a type's hash function, nor that an
//! operator class keeps equal values identical. PostgreSQL's own declarations are wrong for `name`,
//! `bpchar` and `citext` under a nondeterministic collation.

use pgrx::pg_sys::{self, Oid, SysCacheIdentifier};

use crate::pg::backend::text;
use crate::pg::catalog::{self, C_LANGUAGE};

/// What two values must have in common for a function to call them equal.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Sameness {
    /// All their bytes.
    Identical,
    /// The characters that count, under the collation.
    Text(Characters),
    /// The result of this built-in function, which takes a seed and returns 64 bits.
    Hash(u32),
    /// Their text form.
    Printed,
    /// Their outline, and each part by its own ordering.
    OrderedParts,
    /// Their outline, and each part by its type's `=`.
    EqualParts,
    /// Nothing that we know of.
    Unknown,
}

/// Which characters of a string a comparison looks at.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Characters {
    All,
    WithoutTrailingSpaces,
    UpToNul,
    InLowerCase,
}

impl Sameness {
    /// For a B-tree's comparison function, or the function behind an operator.
    pub fn of(function: Oid) -> Self {
        use Characters::{All, InLowerCase, UpToNul, WithoutTrailingSpaces};
        match code_of(function).as_deref().unwrap_or_default() {
            "btint2cmp" | "btint4cmp" | "btint8cmp" | "btoidcmp" | "btboolcmp" | "btcharcmp"
            | "int2eq" | "int4eq" | "int8eq" | "oideq" | "booleq" | "chareq" | "date_cmp"
            | "date_eq" | "time_cmp" | "time_eq" | "timetz_cmp" | "timetz_eq" | "timestamp_cmp"
            | "timestamp_eq" | "uuid_cmp" | "uuid_eq" | "byteacmp" | "byteaeq" | "bitcmp"
            | "biteq" | "enum_cmp" | "enum_eq" | "cash_cmp" | "cash_eq" | "network_cmp"
            | "network_eq" | "macaddr_cmp" | "macaddr_eq" | "macaddr8_cmp" | "macaddr8_eq"
            | "pg_lsn_cmp" | "pg_lsn_eq" | "xid8cmp" | "xid8eq" | "bttidcmp" | "tideq"
            | "btrecordimagecmp" => Self::Identical,
            "bttextcmp" | "bttext_pattern_cmp" | "texteq" => Self::Text(All),
            "bpcharcmp" | "btbpchar_pattern_cmp" | "bpchareq" => Self::Text(WithoutTrailingSpaces),
            "btnamecmp" | "nameeq" => Self::Text(UpToNul),
            "$libdir/citext:citext_cmp"
            | "$libdir/citext:citext_pattern_cmp"
            | "$libdir/citext:citext_eq" => Self::Text(InLowerCase),
            "btfloat4cmp" | "float4eq" => Self::Hash(pg_sys::F_HASHFLOAT4EXTENDED),
            "btfloat8cmp" | "float8eq" => Self::Hash(pg_sys::F_HASHFLOAT8EXTENDED),
            "numeric_cmp" | "numeric_eq" => Self::Hash(pg_sys::F_HASH_NUMERIC_EXTENDED),
            "interval_cmp" | "interval_eq" => Self::Hash(pg_sys::F_INTERVAL_HASH_EXTENDED),
            "jsonb_cmp" | "jsonb_eq" => Self::Hash(pg_sys::F_JSONB_HASH_EXTENDED),
            "$libdir/hstore:hstore_cmp"
            | "$libdir/hstore:hstore_eq"
            | "$libdir/ltree:ltree_cmp"
            | "$libdir/ltree:ltree_eq" => Self::Printed,
            "btarraycmp" | "btrecordcmp" | "range_cmp" | "range_eq" | "multirange_cmp"
            | "multirange_eq" => Self::OrderedParts,
            "array_eq" | "record_eq" => Self::EqualParts,
            _ => Self::Unknown,
        }
    }
}

/// Names the compiled code that a function runs: `symbol` within PostgreSQL, or `library:symbol`.
/// `None` for a function in any other language.
pub fn code_of(function: Oid) -> Option<String> {
    let cache = SysCacheIdentifier::PROCOID;
    let language = catalog::function(function)?.prolang;
    let column = |number: u32| {
        // SAFETY: both columns that are asked for hold text, which is copied.
        let read = |row| unsafe {
            let mut is_null = false;
            let value = pg_sys::SysCacheGetAttr(cache as _, row, number as _, &mut is_null);
            (!is_null).then(|| text(pg_sys::text_to_cstring(value.cast_mut_ptr())).to_owned())
        };
        catalog::with_row(cache, function, read).flatten()
    };
    let symbol = || column(pg_sys::Anum_pg_proc_prosrc);
    match language {
        catalog::INTERNAL_LANGUAGE => symbol(),
        C_LANGUAGE => Some(format!("{}:{}", column(pg_sys::Anum_pg_proc_probin)?, symbol()?)),
        _ => None,
    }
}
