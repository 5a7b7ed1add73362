//! Finds the tables whose indexes call a function that spells a subject. The catalogs do not record that.

use std::collections::BTreeSet;

use interlock_changes::footprint::Subject;
use pgrx::pg_sys::Oid;

use super::reads::{Spelling, Visited};
use super::rows::Difference;
use super::subjects::{PROC, Subjects};
use crate::data::sandbox::is_user_code;
use crate::data::table::{KeyNames, lookups};
use crate::pg::catalog;
use crate::schema::claims::fences;

/// A mere word in a function counts only if the user could lock its table anyway. Otherwise any role could
/// stop that table's writes, by naming an object of its own after a variable.
pub fn tables_computed_with(changed: &BTreeSet<Subject>) -> Vec<Oid> {
    if changed.is_empty() {
        return Vec::new();
    }
    let sql = c"SELECT indexrelid FROM pg_index WHERE indexprs IS NOT NULL OR indpred IS NOT NULL";
    let indexes = catalog::query_oids(sql, &[]).into_iter().filter_map(KeyNames::of);
    let table_if_reached = |keys: KeyNames| {
        let (table, reach) = (catalog::table_of(keys.relation), Reach::of(&keys.functions()));
        let is_reached = !reach.named.is_disjoint(changed)
            || !reach.possible.is_disjoint(changed) && fences::may_lock(table);
        is_reached.then_some(table)
    };
    indexes.filter_map(table_if_reached).collect()
}

/// What some functions, and all that they call, can look up.
#[derive(Default)]
struct Reach {
    /// By a name with its schema.
    named: BTreeSet<Subject>,
    possible: BTreeSet<Subject>,
}

impl Reach {
    fn of(functions: &[Oid]) -> Self {
        let (mut reach, mut visited) = (Self::default(), Visited::default());
        let mut subjects = Subjects::after(&Difference::default());
        let mut found: Vec<_> = functions.iter().map(|&it| (PROC, it)).collect();
        while !found.is_empty() {
            for object in visited.insert_closure(std::mem::take(&mut found), <_>::default()) {
                reach.possible.extend(subjects.of_object(object));
                if object.0 == PROC && is_user_code(object.1) {
                    let mut spelling = Spelling::default();
                    spelling.add_function(object.1);
                    reach.possible.extend(spelling.candidates().into_iter().flatten());
                    found.extend(spelling.objects());
                }
            }
        }
        reach.named.extend(lookups::qualified_names(functions).into_iter().map(Subject::from));
        reach
    }
}
