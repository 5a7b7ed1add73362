//! Refuses the schema changes that would make a key depend on a name, and reports the keys that do.

use pgrx::IntoDatum;
use pgrx::pg_sys::{self, NodeTag, Oid};

use crate::data::table::{Fault, KeyNames};
use crate::pg::catalog;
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
        let Fault { message, hint } = keys.fault()?;
        Some(match keys.grave_fault() {
            Some(_) => format!("{message}, so its table takes no writes. {hint}"),
            None => format!("{message}, so rows that differ only there conflict. {hint}"),
        })
    };
    let sql = c"SELECT oid FROM pg_class WHERE relkind IN ('i', 'I', 'p') AND oid >= 16384 ORDER BY relname";
    let keys = catalog::query_oids(sql, &[]).into_iter().filter_map(KeyNames::of);
    Vec::from_iter(keys.filter_map(advice)).into_datum().expect("an array is not null")
}
