//! Keeps changes to publications apart from the jobs that the feed records, and from writes that lack their old rows.

use interlock_changes::keys;
use interlock_writeset::{Claim, Position};
use pgrx::pg_sys::{self, Oid};

use super::slot_table;
use crate::capture::transaction;
use crate::pg::catalog::{self, Class};
use crate::pg::databases;
use crate::pg::settings::is_client;
use crate::pg::tree::Tree;
use crate::schema::record::targets::Targets;

const CATALOG: Oid = Oid::from_u32(6104);

/// A statement may add tables to a publication or take them out, and leave its own row alone.
pub fn before_statement(tree: Tree) {
    if tree.tag() == pg_sys::NodeTag::T_AlterPublicationStmt {
        claim();
    } else if is_client() && !databases::is_maintenance() {
        for name in
            renamed_roots(tree).iter().filter(|_| slot_table::needs_commits()).map(Class::name)
        {
            let claim = Claim::exclusive(keys::described(name.key()));
            transaction::claim_from(Position::FUTURE_RESERVED, claim, &name.relation);
        }
    }
}

/// The partitioned tables that a statement gives another name or schema. It locks none of their partitions.
fn renamed_roots(tree: Tree) -> Vec<Class> {
    use pg_sys::ObjectType::{OBJECT_INDEX, OBJECT_SCHEMA, OBJECT_TABLE};
    let (moved, renamed) =
        (tree.get::<pg_sys::AlterObjectSchemaStmt>(), tree.get::<pg_sys::RenameStmt>());
    let tables = match (moved.map(|it| it.objectType).or(renamed.map(|it| it.renameType)), renamed)
    {
        (Some(OBJECT_SCHEMA), Some(rename)) => {
            // SAFETY: the statement names its schema.
            let schema = unsafe { pg_sys::get_namespace_oid(rename.subname, true) };
            let sql = c"SELECT oid FROM pg_class WHERE relnamespace = $1[1] AND relkind = 'p'";
            catalog::query_oids(sql, &[schema])
        }
        // `ALTER INDEX` renames a table too.
        (Some(OBJECT_TABLE | OBJECT_INDEX), _) => Targets::of(tree).relations,
        _ => return Vec::new(),
    };
    let is_root = |it: &Class| it.is(pg_sys::RELKIND_PARTITIONED_TABLE) && !it.is_temporary();
    tables.into_iter().filter_map(Class::of).filter(is_root).collect()
}

/// Is told of each object that is made, altered or dropped.
pub fn on_object_access(catalog: Oid) {
    if catalog == CATALOG {
        claim();
    }
}

fn claim() {
    if is_client() {
        let claim = Claim::exclusive(keys::PUBLICATIONS);
        transaction::claim_from(Position::FUTURE_RESERVED, claim, "pg_publication");
    }
}

/// Beats the updates and deletes in flight on each published table that has no replica identity.
pub fn before_commit() {
    let sql = c"
        WITH RECURSIVE published(id) AS (
            SELECT c.oid FROM pg_publication p, pg_class c
            WHERE (pubupdate OR pubdelete) AND (puballtables
                OR (p.oid, c.oid) IN (SELECT prpubid, prrelid FROM pg_publication_rel)
                OR (p.oid, relnamespace) IN (SELECT pnpubid, pnnspid FROM pg_publication_namespace))
            UNION SELECT inhrelid FROM published JOIN pg_inherits ON inhparent = id
                JOIN pg_class c ON c.oid = inhrelid AND relispartition)
        SELECT id FROM published JOIN pg_class c ON c.oid = id
        WHERE relkind = 'r' AND relreplident <> 'f' AND NOT EXISTS (
            SELECT FROM pg_index WHERE indrelid = id AND indimmediate
              AND CASE relreplident WHEN 'd' THEN indisprimary WHEN 'i' THEN indisreplident END)";
    if transaction::overturns(keys::PUBLICATIONS) {
        for name in catalog::replicated(catalog::query_oids(sql, &[])).iter().map(|it| it.name()) {
            let claim = Claim::exclusive(keys::unidentified(name.key()));
            transaction::claim_from(Position::FUTURE, claim, &name.relation);
        }
    }
}
