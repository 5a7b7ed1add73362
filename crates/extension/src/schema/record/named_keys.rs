//! Refuses the schema changes that would make a key depend on a name, and reports the keys that do.

use pgrx::IntoDatum;
use pgrx::pg_sys::{self, NodeTag, Oid};

use super::index_limits;
use crate::data::table::lookups::{Lookup, take_failure};
use crate::data::table::{Fault, KeyNames};
use crate::pg::catalog::{self, Class};
use crate::pg::settings::is_client;
use crate::pg::subtransaction::Subtransaction;
use crate::pg::tree::Tree;
use crate::sql_function;

fn fault_of(relation: Oid) -> Option<Fault> {
    KeyNames::of(relation)?.fault()
}

/// Refuses the first of these indexes and partitioned tables that has such keys.
pub fn check(relations: &[Oid]) {
    if let Some(fault) = relations.iter().copied().find_map(fault_of) {
        fault.refuse();
    }
}

/// Computes an index's entry for every row, and so finds the names that the text of its functions does not show.
pub fn fault_in_rows(index: Oid) -> Option<Fault> {
    let keys = KeyNames::of(index).filter(KeyNames::calls_user_functions)?;
    take_failure();
    let outcome = Subtransaction::attempt(|_undone| {
        index_limits::check_entries(index, |it| it.runs_user_code)
    });
    // A setting that only the application's sessions have gives the same code as a missing name.
    let error =
        outcome.err().filter(|it| !it.starts_with("unrecognized configuration parameter"))?;
    let fault = format!("fails on the table's rows ({error})");
    keys.fault_of(&Lookup { function: take_failure()?, fault, path: "...".into() })
}

/// The keys that were sound before a statement which changes code. An older build may have let others in,
/// and those are mended one at a time.
pub struct Before(Vec<Oid>);

impl Before {
    pub fn of(tree: Tree) -> Self {
        use NodeTag::{T_AlterDomainStmt, T_AlterExtensionStmt, T_AlterFunctionStmt};
        let changes_code = tree.get::<pg_sys::CreateFunctionStmt>().is_some_and(|it| it.replace)
            || matches!(tree.tag(), T_AlterDomainStmt | T_AlterExtensionStmt | T_AlterFunctionStmt);
        let sql = c"
            SELECT DISTINCT objid FROM pg_depend JOIN pg_class ON oid = objid
            WHERE refclassid IN ('pg_proc'::regclass, 'pg_operator'::regclass, 'pg_type'::regclass)
              AND (classid, objsubid) = ('pg_class'::regclass, 0) AND relkind IN ('i', 'I', 'p')";
        let mut relations = if changes_code { catalog::query_oids(sql, &[]) } else { Vec::new() };
        relations.retain(|&it| fault_of(it).is_none());
        Self(relations)
    }

    pub fn check(self) {
        check(&self.0);
    }
}

sql_function!("interlock_keys_to_mend", keys_to_mend);

/// A text for each such key in the database, which says what to change.
unsafe fn keys_to_mend(_call: pg_sys::FunctionCallInfo) -> pg_sys::Datum {
    let advice = |keys: KeyNames| {
        let Some(Fault { message, hint }) = keys.fault() else {
            let owner = Class::of(keys.relation)?.0.relowner;
            // SAFETY: it only looks up roles.
            let is_owner = unsafe { pg_sys::has_privs_of_role(pg_sys::GetUserId(), owner) };
            // The member asks before it serves, and must not wait for a user's function.
            let fault = (is_client() && is_owner).then(|| fault_in_rows(keys.relation))??;
            return Some(format!("{}. {}", fault.message, fault.hint));
        };
        Some(match keys.grave_fault() {
            Some(_) => format!("{message}, so its table takes no writes. {hint}"),
            None => format!("{message}, so rows that differ only there conflict. {hint}"),
        })
    };
    let sql = c"SELECT oid FROM pg_class WHERE relkind IN ('i', 'I', 'p') AND oid >= 16384 ORDER BY relname";
    let keys = catalog::query_oids(sql, &[]).into_iter().filter_map(KeyNames::of);
    Vec::from_iter(keys.filter_map(advice)).into_datum().expect("an array is not null")
}
