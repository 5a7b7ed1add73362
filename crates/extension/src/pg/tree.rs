//! Reading and adjusting parse trees.
//!
//! Every pointer here comes from PostgreSQL's parser or from a list of its nodes. It is null or
//! well formed, and lives as long as the statement does.

use std::ffi::{CString, c_char};

use pgrx::pg_sys::{self, Node, NodeTag};

use crate::pg::backend::{pointers, text};

/// A node of any type, or none.
#[derive(Clone, Copy)]
pub struct Tree(pub *mut Node);

pub trait Tagged: Sized {
    const TAG: NodeTag;
}

macro_rules! tagged {
    ($($node:ident $tag:ident)*) => {
        $(impl Tagged for pg_sys::$node { const TAG: NodeTag = NodeTag::$tag; })*
    };
}

tagged! {
    A_Const T_A_Const
    AccessPriv T_AccessPriv
    Aggref T_Aggref
    AlterDatabaseSetStmt T_AlterDatabaseSetStmt
    AlterDomainStmt T_AlterDomainStmt
    AlterEnumStmt T_AlterEnumStmt
    AlterEventTrigStmt T_AlterEventTrigStmt
    AlterExtensionStmt T_AlterExtensionStmt
    AlterFunctionStmt T_AlterFunctionStmt
    AlterObjectDependsStmt T_AlterObjectDependsStmt
    AlterObjectSchemaStmt T_AlterObjectSchemaStmt
    AlterOwnerStmt T_AlterOwnerStmt
    AlterPolicyStmt T_AlterPolicyStmt
    AlterRoleSetStmt T_AlterRoleSetStmt
    AlterRoleStmt T_AlterRoleStmt
    AlterSeqStmt T_AlterSeqStmt
    AlterTableCmd T_AlterTableCmd
    AlterTableStmt T_AlterTableStmt
    ClusterStmt T_ClusterStmt
    CoalesceExpr T_CoalesceExpr
    CoerceViaIO T_CoerceViaIO
    ColumnDef T_ColumnDef
    ColumnRef T_ColumnRef
    CommentStmt T_CommentStmt
    CommonTableExpr T_CommonTableExpr
    Const T_Const
    Constraint T_Constraint
    CopyStmt T_CopyStmt
    CreateEventTrigStmt T_CreateEventTrigStmt
    CreateExtensionStmt T_CreateExtensionStmt
    CreateFunctionStmt T_CreateFunctionStmt
    CreatePolicyStmt T_CreatePolicyStmt
    CreateRoleStmt T_CreateRoleStmt
    CreateStatsStmt T_CreateStatsStmt
    CreateSchemaStmt T_CreateSchemaStmt
    CreateSeqStmt T_CreateSeqStmt
    CreateStmt T_CreateStmt
    CreateTableAsStmt T_CreateTableAsStmt
    CreateTrigStmt T_CreateTrigStmt
    CreatedbStmt T_CreatedbStmt
    DefElem T_DefElem
    DropOwnedStmt T_DropOwnedStmt
    DropRoleStmt T_DropRoleStmt
    DropStmt T_DropStmt
    ExplainStmt T_ExplainStmt
    FuncExpr T_FuncExpr
    GrantRoleStmt T_GrantRoleStmt
    GrantStmt T_GrantStmt
    IndexStmt T_IndexStmt
    Limit T_Limit
    LockRows T_LockRows
    LockStmt T_LockStmt
    MinMaxExpr T_MinMaxExpr
    NamedArgExpr T_NamedArgExpr
    NextValueExpr T_NextValueExpr
    OpExpr T_OpExpr
    Param T_Param
    PartitionCmd T_PartitionCmd
    PlanInvalItem T_PlanInvalItem
    PlannedStmt T_PlannedStmt
    Query T_Query
    RangeTblEntry T_RangeTblEntry
    RangeVar T_RangeVar
    RawStmt T_RawStmt
    ReassignOwnedStmt T_ReassignOwnedStmt
    RefreshMatViewStmt T_RefreshMatViewStmt
    ReindexStmt T_ReindexStmt
    RelabelType T_RelabelType
    RenameStmt T_RenameStmt
    RoleSpec T_RoleSpec
    RuleStmt T_RuleStmt
    ScalarArrayOpExpr T_ScalarArrayOpExpr
    String T_String
    SubLink T_SubLink
    TableLikeClause T_TableLikeClause
    TargetEntry T_TargetEntry
    TruncateStmt T_TruncateStmt TypeName T_TypeName
    VacuumRelation T_VacuumRelation
    VacuumStmt T_VacuumStmt
    Var T_Var
    VariableSetStmt T_VariableSetStmt
    ViewStmt T_ViewStmt
}

impl Tree {
    pub fn of<T>(node: *mut T) -> Self {
        Self(node.cast())
    }

    pub fn tag(self) -> NodeTag {
        // SAFETY: see the module's comment.
        unsafe { self.0.as_ref() }.map_or(NodeTag::T_Invalid, |node| node.type_)
    }

    pub fn get<'a, T: Tagged>(self) -> Option<&'a T> {
        // SAFETY: the tag says what the node is.
        (self.tag() == T::TAG).then(|| unsafe { &*self.0.cast() })
    }

    /// Changes the node, if it is a `T`. Only for a tree that we parsed or copied.
    pub fn edit<T: Tagged>(self, edit: impl FnOnce(&mut T)) {
        if self.tag() == T::TAG {
            // SAFETY: the tag says what the node is.
            edit(unsafe { &mut *self.0.cast() });
        }
    }

    pub fn string<'a>(self) -> Option<&'a str> {
        self.get::<pg_sys::String>().map(|string| word(string.sval))
    }

    pub fn copy(self) -> Self {
        // SAFETY: see the module's comment.
        Self::of(unsafe { pg_sys::copyObjectImpl(self.0.cast()) })
    }
}

/// The nodes of a list.
pub fn each(list: *mut pg_sys::List) -> impl Iterator<Item = Tree> {
    // SAFETY: see the module's comment.
    unsafe { pointers(list) }.map(Tree)
}

/// The nodes of a list that are a `T`.
pub fn all<'a, T: Tagged + 'a>(list: *mut pg_sys::List) -> impl Iterator<Item = &'a T> {
    each(list).filter_map(Tree::get)
}

pub fn append(list: *mut pg_sys::List, node: Tree) -> *mut pg_sys::List {
    // SAFETY: see the module's comment.
    unsafe { pg_sys::lappend(list, node.0.cast()) }
}

/// A new node in the current memory context.
pub fn make<T: Tagged>(fill: impl FnOnce(&mut T)) -> Tree {
    // SAFETY: all zeroes and a tag are what PostgreSQL's `makeNode` gives.
    let tree = unsafe {
        let node = pg_sys::palloc0(size_of::<T>()).cast::<Node>();
        (*node).type_ = T::TAG;
        Tree(node)
    };
    tree.edit(fill);
    tree
}

/// A quoted constant, or `NULL`.
pub fn literal(value: Option<&str>) -> Tree {
    make::<pg_sys::A_Const>(|it| {
        (it.isnull, it.location) = (value.is_none(), -1);
        it.val.sval =
            pg_sys::String { type_: NodeTag::T_String, sval: c_text(value.unwrap_or_default()) };
    })
}

/// A string within a node or a catalog row; empty if there is none.
pub fn word<'a>(word: *const c_char) -> &'a str {
    // SAFETY: see the module's comment.
    if word.is_null() { "" } else { unsafe { text(word) } }
}

/// A copy of `text` in the current memory context.
pub fn c_text(text: &str) -> *mut c_char {
    let text = CString::new(text).expect("PostgreSQL's strings hold no NUL");
    // SAFETY: `text` is a C string.
    unsafe { pg_sys::pstrdup(text.as_ptr()) }
}

/// Parses the text of exactly one statement.
pub fn parse(text: *const c_char) -> Option<*mut pg_sys::RawStmt> {
    // SAFETY: `text` is a C string.
    let statements = unsafe { pg_sys::raw_parser(text, pg_sys::RawParseMode::RAW_PARSE_DEFAULT) };
    match each(statements).collect::<Vec<_>>()[..] {
        [only] => Some(only.0.cast()),
        _ => None,
    }
}

/// The names, strings and integers in a statement that parses, with their escapes resolved.
pub fn tokens(text: &str) -> Vec<String> {
    let quiet = [("client_min_messages", "error")];
    super::catalog::with_settings(&quiet, || crate::pg::compat::tokens(c_text(text)))
}

/// As [`tokens`], with the keywords too, most of which can be names.
pub fn words(text: &str) -> Vec<String> {
    let quiet = [("client_min_messages", "error")];
    super::catalog::with_settings(&quiet, || crate::pg::compat::words(c_text(text)))
}

/// The statement within what [`parse`] returned.
pub fn statement_of(raw: *mut pg_sys::RawStmt) -> Tree {
    Tree(Tree::of(raw).get::<pg_sys::RawStmt>().expect("the parser returns raw statements").stmt)
}

/// Whether a list of options, as `VACUUM` or `EXPLAIN` take them, turns on `name`.
pub fn option_is_on(options: *mut pg_sys::List, name: &str) -> bool {
    let last = all::<pg_sys::DefElem>(options).filter(|it| word(it.defname) == name).last();
    // SAFETY: the function only reads the option.
    last.is_some_and(|option| unsafe {
        pg_sys::defGetBoolean(std::ptr::from_ref(option).cast_mut())
    })
}
