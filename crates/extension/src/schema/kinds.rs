//! How each utility statement is treated. One that is not listed here is refused.

use pgrx::pg_sys::{self, NodeTag, ObjectType};

use crate::pg::catalog::{Class, resolve};
use crate::pg::error::{fail, refuse};
use crate::pg::tree::{Tree, option_is_on, word};

pub enum Kind {
    /// It changes only the session, or only through statements that pass here themselves.
    Local,
    Copy,
    Lock,
    Vacuum,
    Reindex,
    Truncate,
    CreateAs,
    Refresh,
    ConcurrentIndex,
    ConcurrentDrop,
    ConcurrentDetach,
    /// Every member runs it again.
    Definition,
}

impl Kind {
    pub fn of(tree: Tree) -> Self {
        use NodeTag::*;
        match tree.tag() {
            T_TransactionStmt | T_VariableSetStmt | T_VariableShowStmt | T_DiscardStmt
            | T_PrepareStmt | T_ExecuteStmt | T_DeallocateStmt | T_DeclareCursorStmt
            | T_FetchStmt | T_ClosePortalStmt | T_DoStmt | T_CallStmt | T_ConstraintsSetStmt
            | T_ListenStmt | T_UnlistenStmt | T_NotifyStmt | T_LoadStmt | T_CheckPointStmt => {
                Self::Local
            }
            T_ExplainStmt => explain(tree),
            T_CopyStmt => Self::Copy,
            T_LockStmt => Self::Lock,
            T_VacuumStmt => Self::Vacuum,
            T_ReindexStmt => Self::Reindex,
            T_TruncateStmt => Self::Truncate,
            T_CreateTableAsStmt => Self::CreateAs,
            T_RefreshMatViewStmt => Self::Refresh,
            T_IndexStmt if super::online::index::is_built_in_background(tree) => {
                Self::ConcurrentIndex
            }
            T_DropStmt if super::online::is_concurrent_drop(tree) => Self::ConcurrentDrop,
            T_AlterTableStmt if super::online::detach::is_concurrent(tree) => {
                Self::ConcurrentDetach
            }
            T_ClusterStmt => cluster(tree),

            T_RenameStmt if renames_database(tree) => refuse_database(tree),
            T_CreatedbStmt | T_DropdbStmt | T_AlterDatabaseStmt => refuse_database(tree),
            T_CreateSchemaStmt
            | T_CreateStmt
            | T_AlterTableStmt
            | T_IndexStmt
            | T_ViewStmt
            | T_CreateSeqStmt
            | T_AlterSeqStmt
            | T_CreateStatsStmt
            | T_AlterStatsStmt
            | T_CreateTrigStmt
            | T_RuleStmt
            | T_CreatePolicyStmt
            | T_AlterPolicyStmt
            | T_CompositeTypeStmt
            | T_CreateEnumStmt
            | T_AlterEnumStmt
            | T_CreateRangeStmt
            | T_CreateDomainStmt
            | T_AlterDomainStmt
            | T_AlterTypeStmt
            | T_DefineStmt
            | T_CreateFunctionStmt
            | T_AlterFunctionStmt
            | T_CreateCastStmt
            | T_AlterOperatorStmt
            | T_CreateOpClassStmt
            | T_CreateOpFamilyStmt
            | T_AlterOpFamilyStmt
            | T_CreateConversionStmt
            | T_AlterTSDictionaryStmt
            | T_AlterTSConfigurationStmt
            | T_CreateExtensionStmt
            | T_AlterExtensionStmt
            | T_AlterExtensionContentsStmt
            | T_DropStmt
            | T_RenameStmt
            | T_AlterObjectSchemaStmt
            | T_AlterOwnerStmt
            | T_AlterObjectDependsStmt
            | T_CommentStmt
            | T_GrantStmt
            | T_AlterDefaultPrivilegesStmt
            | T_CreateRoleStmt
            | T_AlterRoleStmt
            | T_AlterRoleSetStmt
            | T_DropRoleStmt
            | T_GrantRoleStmt
            | T_DropOwnedStmt
            | T_ReassignOwnedStmt
            | T_CreatePublicationStmt
            | T_AlterPublicationStmt
            | T_CreateEventTrigStmt
            | T_AlterEventTrigStmt
            | T_AlterDatabaseSetStmt => Self::Definition,

            T_AlterSystemStmt => unsupported(tree, "Edit each member's configuration file."),
            T_CreateTableSpaceStmt
            | T_DropTableSpaceStmt
            | T_AlterTableSpaceOptionsStmt
            | T_AlterTableMoveAllStmt => {
                unsupported(tree, "A member keeps all its data in its own data directory.")
            }
            _ => unsupported(tree, "Its effects would not be the same on every member."),
        }
    }

    /// Whether the statement may run in a [maintenance database](crate::pg::databases).
    pub fn suits_any_database(&self, tree: Tree) -> bool {
        match self {
            Self::Local | Self::Copy | Self::Lock | Self::Vacuum | Self::Reindex => true,
            Self::Definition => changes_only_shared_catalogs(tree),
            _ => false,
        }
    }
}

/// Whether the statement does the same in every database. `DROP OWNED` and `REASSIGN OWNED` do not.
fn changes_only_shared_catalogs(tree: Tree) -> bool {
    use NodeTag::*;
    use ObjectType::{OBJECT_DATABASE, OBJECT_PARAMETER_ACL, OBJECT_ROLE, OBJECT_TABLESPACE};
    let object = (tree.get::<pg_sys::CommentStmt>().map(|it| it.objtype))
        .or(tree.get::<pg_sys::GrantStmt>().map(|it| it.objtype))
        .or(tree.get::<pg_sys::RenameStmt>().map(|it| it.renameType))
        .or(tree.get::<pg_sys::AlterOwnerStmt>().map(|it| it.objectType));
    matches!(object, Some(OBJECT_DATABASE | OBJECT_PARAMETER_ACL | OBJECT_ROLE | OBJECT_TABLESPACE))
        || matches!(
            tree.tag(),
            T_CreateRoleStmt
                | T_AlterRoleStmt
                | T_AlterRoleSetStmt
                | T_DropRoleStmt
                | T_GrantRoleStmt
                | T_AlterDatabaseSetStmt
        )
}

/// The statement's tag, such as `ALTER TABLE`.
pub fn command(tree: Tree) -> &'static str {
    // SAFETY: every statement has a tag, and its name is static.
    word(unsafe { pg_sys::GetCommandTagName(pg_sys::CreateCommandTag(tree.0)) })
}

fn unsupported(tree: Tree, hint: &str) -> ! {
    refuse(format!("cannot replicate {}", command(tree)), hint)
}

/// Refuses a statement that creates, drops or alters a database. Programs that create theirs unless
/// it exists go by PostgreSQL's error for that case.
fn refuse_database(tree: Tree) -> ! {
    if let Some(create) = tree.get::<pg_sys::CreatedbStmt>()
        // SAFETY: a transaction is running, and the name is a C string.
        && unsafe { pg_sys::get_database_oid(create.dbname, true) } != pg_sys::Oid::INVALID
    {
        let message = format!("database \"{}\" already exists", word(create.dbname));
        fail(pgrx::PgSqlErrorCode::ERRCODE_DUPLICATE_DATABASE, message);
    }
    unsupported(tree, "A group holds one database. Use a schema, or another group.")
}

fn renames_database(tree: Tree) -> bool {
    tree.get::<pg_sys::RenameStmt>().is_some_and(|it| it.renameType == ObjectType::OBJECT_DATABASE)
}

/// `EXPLAIN ANALYZE` creates the table without passing through here.
fn explain(tree: Tree) -> Kind {
    if let Some(explain) = tree.get::<pg_sys::ExplainStmt>()
        && let Some(query) = Tree(explain.query).get::<pg_sys::Query>()
        && Tree(query.utilityStmt).tag() == NodeTag::T_CreateTableAsStmt
        && option_is_on(explain.options, "analyze")
    {
        refuse(
            format!("cannot replicate EXPLAIN ANALYZE of {}", command(Tree(query.utilityStmt))),
            "Explain the query by itself.",
        );
    }
    Kind::Local
}

/// The other forms commit after each table.
fn cluster(tree: Tree) -> Kind {
    let name = tree.get::<pg_sys::ClusterStmt>().map(|it| Tree::of(it.relation));
    let table = name.and_then(resolve).and_then(Class::of);
    if name.is_some_and(|name| name.0.is_null())
        || table.is_some_and(|table| table.is(pg_sys::RELKIND_PARTITIONED_TABLE))
    {
        refuse(
            "cannot replicate CLUSTER of several tables",
            "Cluster one table or partition at a time.",
        );
    }
    Kind::Definition
}
