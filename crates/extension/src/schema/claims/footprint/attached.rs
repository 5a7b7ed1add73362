//! Has the same index of a partition belong to its parent's on every member.
//!
//! Of several that fit, PostgreSQL attaches the one with the lowest OID, which is another on a
//! member whose OIDs have wrapped around.

use interlock_changes::schema::Name;
use pgrx::pg_sys::{self, Oid};

use super::INHERITANCE;
use super::rows::Difference;
use super::subjects::CLASS;
use crate::pg::catalog::{self, Class};
use crate::pg::sys;
use crate::schema::claims;

/// The indexes that a statement has attached, each with its parent.
fn pairs(difference: &Difference) -> Vec<(Oid, Oid)> {
    let rows = difference.added.iter().filter(|it| it.catalog == INHERITANCE);
    let is_index =
        |it: Class| it.is(pg_sys::RELKIND_INDEX) || it.is(pg_sys::RELKIND_PARTITIONED_INDEX);
    rows.map(|it| (it.oid(1), it.oid(2)))
        .filter(|it| Class::of(it.0).is_some_and(is_index))
        .collect()
}

/// Those by name, unless all are new, in which case there was no choice.
pub fn of(difference: &Difference) -> Vec<(Name, Name)> {
    let pairs = pairs(difference);
    let is_old =
        |index| difference.removed.iter().any(|it| it.catalog == CLASS && it.oid(1) == index);
    if !pairs.iter().any(|it| is_old(it.0)) {
        return Vec::new();
    }
    let name = |index| Class::of(index).map(|it| it.name());
    pairs.into_iter().filter_map(|(index, parent)| name(index).zip(name(parent))).collect()
}

/// Has a replay attach the indexes that its origin did, or fails.
pub fn align(of_origin: &[(Name, Name)], difference: impl FnOnce() -> Difference) {
    if of_origin.is_empty() {
        return;
    }
    let find = |name| catalog::find(name).unwrap_or_else(|| claims::lose_to_schema_change());
    let wanted: Vec<_> =
        of_origin.iter().map(|(index, parent)| (find(index), find(parent))).collect();
    let own = pairs(&difference());
    own.iter().filter(|it| !wanted.contains(it)).for_each(|it| set_attached(*it, false));
    wanted.iter().filter(|it| !own.contains(it)).for_each(|it| set_attached(*it, true));
}

/// Attaches or detaches an index, with its constraint.
fn set_attached((index, parent): (Oid, Oid), is_attached: bool) {
    let (relation, table) =
        (catalog::open(index, pg_sys::AccessShareLock), catalog::table_of(index));
    let or_none = |parent| if is_attached { parent } else { Oid::INVALID };
    // SAFETY: the statement has locked both tables. This is what PostgreSQL does to attach or detach.
    unsafe {
        let [own, above] = [index, parent].map(|it| pg_sys::get_index_constraint(it));
        pg_sys::IndexSetParentIndex(relation.as_ptr(), or_none(parent));
        if above != Oid::INVALID {
            sys::ConstraintSetParentConstraint(own, or_none(above), table);
        }
        pg_sys::CommandCounterIncrement();
    }
}
