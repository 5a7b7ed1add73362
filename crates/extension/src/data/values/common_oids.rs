//! The range of OIDs in which a new type gets the same number on every member.

use pgrx::pg_sys::Oid;

/// The first number of the range, and also how many there are. Some drivers keep an OID
/// in a signed integer.
pub const FIRST_COMMON: u32 = 1 << 30;

/// Whether a type with this OID may have got it from the range.
pub fn is_common(oid: Oid) -> bool {
    (FIRST_COMMON..2 * FIRST_COMMON).contains(&oid.to_u32())
}
