//! Has each name that PostgreSQL makes up stand for the same thing on every member.
//!
//! It numbers such names as it goes through a table's indexes or foreign keys, by their OIDs or their
//! places in a catalog. A member whose OIDs have wrapped around goes in another order. Entries travel
//! by the name of their index, so a replay gives each index the name that it got at the origin.

use std::ffi::CStr;

use interlock_changes::schema::Name;
use interlock_changes::{footprint, keys};
use interlock_writeset::Key;
use pgrx::pg_sys::{self, Oid};

use super::rows::{Difference, Row};
use super::subjects::CLASS;
use crate::pg::catalog::{self, Class};
use crate::pg::tree::c_text;
use crate::schema::claims;

pub const CONSTRAINT: Oid = Oid::from_u32(2606);

/// Each gives an object's OID, and then its definition. That of an index lacks its name.
const INDEXES: &CStr = c"
    SELECT concat_ws(' ', indexrelid, indrelid::regclass, inhparent::regclass, indkey, indisunique,
                     indisprimary, indisexclusion, amname, indoption, pg_get_expr(indexprs, indrelid),
                     'WHERE', pg_get_expr(indpred, indrelid), indcollation::oid[]::regcollation[],
                     ARRAY(SELECT opcname FROM unnest(indclass) WITH ORDINALITY _(oid, at)
                           JOIN pg_opclass USING (oid) ORDER BY at))
    FROM pg_index JOIN pg_class c ON c.oid = indexrelid JOIN pg_am m ON m.oid = relam
    LEFT JOIN pg_inherits ON inhrelid = indexrelid WHERE indexrelid = ANY ($1)";
const FOREIGN_KEYS: &CStr = c"
    SELECT concat_ws(' ', oid, conname, conrelid::regclass, confrelid::regclass, conkey, confkey,
                     confupdtype, confdeltype, condeferrable, condeferred)
    FROM pg_constraint WHERE oid = ANY ($1) AND contype = 'f'";

/// How constants print must not depend on a member's configuration.
const PRINTING: [(&str, &str); 7] = [
    ("DateStyle", "ISO"),
    ("IntervalStyle", "postgres"),
    ("TimeZone", "UTC"),
    ("bytea_output", "hex"),
    ("extra_float_digits", "3"),
    ("lc_monetary", "C"),
    ("quote_all_identifiers", "off"),
];

/// The new objects in `catalog` with names that look made up, if any of those has a number.
fn created(difference: &Difference, catalog: Oid, sql: &CStr) -> Vec<(Oid, Key)> {
    let is_old = |row: &Row| {
        difference.removed.iter().any(|it| it.catalog == catalog && it.oid(1) == row.oid(1))
    };
    let rows = difference.added.iter().filter(|row| row.catalog == catalog);
    let rows: Vec<_> =
        rows.filter(|it| footprint::looks_made_up(&it.name) && !is_old(it)).collect();
    if rows.len() < 2 || !rows.iter().any(|row| footprint::steps_around_others(&row.name)) {
        return Vec::new();
    }
    let oids: Vec<Oid> = rows.iter().map(|row| row.oid(1)).collect();
    let described = |row: &String| {
        let (oid, definition) = row.split_once(' ')?;
        let hash = keys::within(Key::from_hash(0), definition.as_bytes());
        Some((Oid::from(oid.parse::<u32>().ok()?), hash))
    };
    let rows = catalog::with_settings(&PRINTING, || catalog::query(sql, &oids));
    rows.iter().filter_map(described).collect()
}

fn indexes(difference: &Difference) -> Vec<(Oid, (Name, Key))> {
    let named = |(index, hash)| Some((index, (Class::of(index)?.name(), hash)));
    created(difference, CLASS, INDEXES).into_iter().filter_map(named).collect()
}

/// The new indexes that may have got each other's names, each with a hash of its definition.
pub fn of(difference: &Difference) -> Vec<(Name, Key)> {
    indexes(difference).into_iter().map(|it| it.1).collect()
}

/// A hash of what the names of new foreign keys stand for. No entry travels by those.
pub fn digest_of_foreign_keys(difference: &Difference) -> u64 {
    let all = created(difference, CONSTRAINT, FOREIGN_KEYS);
    all.into_iter().map(|it| it.1.bits()).fold(0, u64::wrapping_add)
}

/// Gives a replay's new indexes the names that they have at the origin, or fails. `difference` is
/// asked again after each round, since an index's definition holds the name of its parent.
pub fn align(of_origin: &[(Name, Key)], difference: impl Fn() -> Difference) {
    if of_origin.is_empty() {
        return;
    }
    for _round in 0..=of_origin.len() {
        let own = indexes(&difference());
        let mut wanted: Vec<_> =
            of_origin.iter().filter(|&it| own.iter().all(|(_, own)| own != it)).collect();
        if wanted.is_empty() {
            return;
        }
        let mut moves = Vec::new();
        for (index, (_, hash)) in own.iter().filter(|(_, it)| !of_origin.contains(it)) {
            let found = wanted.iter().position(|it| it.1 == *hash);
            moves.extend(found.map(|at| (*index, &wanted.swap_remove(at).0)));
        }
        let is_free = |name: &Name| {
            catalog::find(name).is_none_or(|holder| moves.iter().any(|it| it.0 == holder))
        };
        if moves.is_empty() || !moves.iter().all(|it| is_free(it.1)) {
            break;
        }
        moves.iter().for_each(|it| rename(it.0, &format!("interlock_renaming_{}", it.0.to_u32())));
        moves.iter().for_each(|it| rename(it.0, &it.1.relation));
    }
    claims::lose_to_schema_change();
}

/// Renames its constraint too.
fn rename(index: Oid, name: &str) {
    // SAFETY: this transaction has created the index.
    unsafe {
        pg_sys::RenameRelationInternal(index, c_text(name), true, true);
        pg_sys::CommandCounterIncrement();
    }
}
