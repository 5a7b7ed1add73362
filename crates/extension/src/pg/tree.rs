//! Safe access to PostgreSQL's parse trees.
//!
//! [`Tree::from_raw`] is the one way in, and its caller vouches for the whole tree. From there a
//! reader checks a node's tag with [`Tree::get`], and follows its pointers with the accessors of
//! [`TreeNode`]. Changing a tree is unsafe. New nodes are returned as raw pointers, since they
//! last only as long as the current memory context.

use std::ffi::{CString, c_char};
use std::marker::PhantomData;
use std::ops::Deref;
use std::ptr::null_mut;

use pgrx::pg_sys::{self, NodeTag};

use super::backend::{pointers, text};

/// A node of any type, a list of nodes, or nothing. All that it leads to lives for `'a`.
#[derive(Clone, Copy)]
pub struct Tree<'a>(*mut pg_sys::Node, PhantomData<&'a pg_sys::Node>);

/// A node that is known to be a `T`. Plain fields are read through `Deref`. A field that holds a
/// pointer has a method of the same name, which follows it safely.
#[derive(Clone, Copy)]
pub struct TreeNode<'a, T>(*mut T, PhantomData<&'a T>);

/// One of PostgreSQL's node structs.
///
/// # Safety
/// `TAG` is the tag that PostgreSQL gives to nodes of this struct.
pub unsafe trait Tagged: Copy + 'static {
    const TAG: NodeTag;
}

/// Declares node structs with their tags. In brackets are the fields that point to other nodes,
/// and after the semicolon those that point to strings.
macro_rules! nodes {
    ($($node:ident $tag:ident $([$($child:ident)* $(; $($string:ident)*)?])?,)*) => {$(
        // SAFETY: the list below pairs each struct with its own tag.
        unsafe impl Tagged for pg_sys::$node {
            const TAG: NodeTag = NodeTag::$tag;
        }

        $(#[allow(non_snake_case)]
        impl<'a> TreeNode<'a, pg_sys::$node> {
            $(pub fn $child(self) -> Tree<'a> {
                // SAFETY: it is part of a tree that was vouched for.
                unsafe { Tree::from_raw(self.$child) }
            })*

            $($(pub fn $string(self) -> &'a str {
                // SAFETY: it is part of a tree that was vouched for.
                unsafe { str_of(self.$string) }
            })*)?
        })?
    )*};
}

nodes! {
    A_Const T_A_Const,
    AccessPriv T_AccessPriv [; priv_name],
    AlterDatabaseSetStmt T_AlterDatabaseSetStmt [setstmt],
    AlterDomainStmt T_AlterDomainStmt [typeName],
    AlterEnumStmt T_AlterEnumStmt,
    AlterEventTrigStmt T_AlterEventTrigStmt,
    AlterExtensionStmt T_AlterExtensionStmt [options; extname],
    AlterFunctionStmt T_AlterFunctionStmt [actions],
    AlterObjectDependsStmt T_AlterObjectDependsStmt [object relation],
    AlterObjectSchemaStmt T_AlterObjectSchemaStmt [relation],
    AlterOwnerStmt T_AlterOwnerStmt,
    AlterPolicyStmt T_AlterPolicyStmt [table],
    AlterRoleSetStmt T_AlterRoleSetStmt [setstmt],
    AlterRoleStmt T_AlterRoleStmt [options role],
    AlterSeqStmt T_AlterSeqStmt [sequence],
    AlterTableCmd T_AlterTableCmd [def; name],
    AlterTableStmt T_AlterTableStmt [cmds relation],
    ClusterStmt T_ClusterStmt [relation],
    ColumnDef T_ColumnDef [constraints; colname],
    ColumnRef T_ColumnRef [fields],
    CommentStmt T_CommentStmt [object],
    Constraint T_Constraint [pktable raw_expr],
    CopyStmt T_CopyStmt [options],
    CreateEventTrigStmt T_CreateEventTrigStmt [; eventname],
    CreateExtensionStmt T_CreateExtensionStmt [options; extname],
    CreateFunctionStmt T_CreateFunctionStmt [options],
    CreatePolicyStmt T_CreatePolicyStmt [table],
    CreateRoleStmt T_CreateRoleStmt [options],
    CreateSchemaStmt T_CreateSchemaStmt [schemaElts],
    CreateSeqStmt T_CreateSeqStmt [sequence],
    CreateStatsStmt T_CreateStatsStmt [relations],
    CreateStmt T_CreateStmt [inhRelations relation tableElts],
    CreateTableAsStmt T_CreateTableAsStmt [into],
    CreateTrigStmt T_CreateTrigStmt [relation; trigname],
    CreatedbStmt T_CreatedbStmt [; dbname],
    DefElem T_DefElem [arg; defname],
    DropOwnedStmt T_DropOwnedStmt [roles],
    DropStmt T_DropStmt [objects],
    ExplainStmt T_ExplainStmt [options query],
    FuncExpr T_FuncExpr,
    GrantRoleStmt T_GrantRoleStmt [granted_roles],
    GrantStmt T_GrantStmt [objects],
    IndexStmt T_IndexStmt [relation],
    IntoClause T_IntoClause [rel],
    LockStmt T_LockStmt [relations],
    NextValueExpr T_NextValueExpr,
    PartitionCmd T_PartitionCmd [name],
    PlannedStmt T_PlannedStmt,
    Query T_Query [utilityStmt],
    RangeVar T_RangeVar [; relname],
    ReassignOwnedStmt T_ReassignOwnedStmt [roles],
    RefreshMatViewStmt T_RefreshMatViewStmt [relation],
    ReindexStmt T_ReindexStmt [params relation; name],
    RenameStmt T_RenameStmt [relation; newname subname],
    RoleSpec T_RoleSpec [; rolename],
    RuleStmt T_RuleStmt [relation],
    String T_String [; sval],
    TableLikeClause T_TableLikeClause [relation],
    TruncateStmt T_TruncateStmt [relations],
    TypeName T_TypeName [names],
    VacuumRelation T_VacuumRelation [relation],
    VacuumStmt T_VacuumStmt [options rels],
    VariableSetStmt T_VariableSetStmt [; name],
    ViewStmt T_ViewStmt [view],
}

impl<'a> Tree<'a> {
    /// Wraps a pointer that PostgreSQL gave us.
    ///
    /// # Safety
    /// `node` is null, or a well-formed tree that is not freed during `'a`.
    pub unsafe fn from_raw<T>(node: *mut T) -> Self {
        Self(node.cast(), PhantomData)
    }

    /// The pointer, to pass to PostgreSQL as whichever kind of node it expects.
    pub fn as_ptr<T>(self) -> *mut T {
        self.0.cast()
    }

    /// The node's tag, or `T_Invalid` if there is no node.
    pub fn tag(self) -> NodeTag {
        // SAFETY: `from_raw` requires null or a node.
        unsafe { self.0.as_ref() }.map_or(NodeTag::T_Invalid, |node| node.type_)
    }

    /// The node, if it is a `T`.
    pub fn get<T: Tagged>(self) -> Option<TreeNode<'a, T>> {
        (self.tag() == T::TAG).then_some(TreeNode(self.as_ptr(), PhantomData))
    }

    /// The node's text, if it is a `String`.
    pub fn string(self) -> Option<&'a str> {
        self.get::<pg_sys::String>().map(|it| it.sval())
    }

    /// The elements of a list. Any other node has none.
    pub fn items(self) -> impl Iterator<Item = Tree<'a>> {
        let list = if self.tag() == NodeTag::T_List { self.as_ptr() } else { null_mut() };
        // SAFETY: a list with that tag holds nodes, which are part of this tree.
        unsafe { pointers::<pg_sys::Node>(list).map(|node| Self::from_raw(node)) }
    }

    /// The elements of a list that are a `T`.
    pub fn all<T: Tagged>(self) -> impl Iterator<Item = TreeNode<'a, T>> {
        self.items().filter_map(Tree::get)
    }

    /// Changes the node, if it is a `T`.
    ///
    /// # Safety
    /// The tree is *ours to change*: we parsed or copied it, and hold no reference into the node
    /// and no iterator over a list that `edit` changes. `edit` leaves the node well formed.
    pub unsafe fn edit<T: Tagged>(self, edit: impl FnOnce(&mut T)) {
        if self.tag() == T::TAG {
            // SAFETY: the tag says what the node is, and the caller promises the rest.
            edit(unsafe { &mut *self.as_ptr() });
        }
    }

    /// A deep copy in the current memory context.
    pub fn copy(self) -> *mut pg_sys::Node {
        // SAFETY: `from_raw` requires null or a well-formed tree.
        unsafe { pg_sys::copyObjectImpl(self.0.cast()) }.cast()
    }
}

impl<T> Deref for TreeNode<'_, T> {
    type Target = T;

    fn deref(&self) -> &T {
        // SAFETY: `Tree::get` has checked the tag.
        unsafe { &*self.0 }
    }
}

/// Makes a node in the current memory context, as `makeNode` does, and has `fill` set its fields.
pub fn make<T: Tagged>(fill: impl FnOnce(&mut T)) -> *mut pg_sys::Node {
    // SAFETY: every node starts with its tag, and may be all zeroes otherwise.
    unsafe {
        let node = pg_sys::palloc0(size_of::<T>()).cast::<pg_sys::Node>();
        (*node).type_ = T::TAG;
        fill(&mut *node.cast());
        node
    }
}

/// Makes the node for a quoted constant, or for `NULL`.
pub fn literal(value: Option<&str>) -> *mut pg_sys::Node {
    make::<pg_sys::A_Const>(|it| {
        it.isnull = value.is_none();
        it.location = -1;
        it.val.sval =
            pg_sys::String { type_: NodeTag::T_String, sval: c_text(value.unwrap_or_default()) };
    })
}

/// Makes a list of one node.
pub fn list_of(node: *mut pg_sys::Node) -> *mut pg_sys::List {
    // SAFETY: null is the empty list, and the node is only stored.
    unsafe { pg_sys::lappend(null_mut(), node.cast()) }
}

/// Wraps a utility statement in the plan that `ProcessUtility` takes.
pub fn plan_for(statement: Tree) -> *mut pg_sys::PlannedStmt {
    let plan = make::<pg_sys::PlannedStmt>(|it| {
        it.commandType = pg_sys::CmdType::CMD_UTILITY;
        it.utilityStmt = statement.as_ptr();
    });
    plan.cast()
}

/// The text of a C string, or an empty one for null.
///
/// # Safety
/// `string` is null, or a C string that outlives the result.
pub unsafe fn str_of<'a>(string: *const c_char) -> &'a str {
    // SAFETY: as the caller promises.
    if string.is_null() { "" } else { unsafe { text(string) } }
}

/// A copy of `text` in the current memory context.
pub fn c_text(text: &str) -> *mut c_char {
    let text = CString::new(text).expect("PostgreSQL's strings hold no NUL");
    // SAFETY: `text` is a C string.
    unsafe { pg_sys::pstrdup(text.as_ptr()) }
}

/// Parses `text` into the current memory context. Returns `None` unless it is exactly one statement.
pub fn parse_raw(text: &str) -> Option<*mut pg_sys::RawStmt> {
    // SAFETY: the parser takes a C string, and returns a list that is read at once.
    let statements = unsafe {
        Tree::from_raw(pg_sys::raw_parser(c_text(text), pg_sys::RawParseMode::RAW_PARSE_DEFAULT))
    };
    match statements.items().collect::<Vec<_>>()[..] {
        [only] => Some(only.as_ptr()),
        _ => None,
    }
}

/// As [`parse_raw`], but returns the statement itself, which is ours to change.
///
/// # Safety
/// The current memory context is not reset during `'a`.
pub unsafe fn parse<'a>(text: &str) -> Option<Tree<'a>> {
    // SAFETY: the parser made it, and the caller promises that it lasts.
    parse_raw(text).map(|raw| unsafe { Tree::from_raw((*raw).stmt) })
}

/// The names, strings and numbers in a statement that parses, with their escapes resolved.
pub fn tokens(text: &str) -> Vec<String> {
    super::catalog::with_settings(&QUIET, || super::compat::tokens(text))
}

/// As [`tokens`], with the keywords too, most of which can be names.
pub fn tokens_and_keywords(text: &str) -> Vec<String> {
    super::catalog::with_settings(&QUIET, || super::compat::tokens_and_keywords(text))
}

/// Keeps a second pass over a statement's text from repeating the notices of the first.
pub const QUIET: [(&str, &str); 1] = [("client_min_messages", "error")];

/// Whether a list of options, as `VACUUM` or `EXPLAIN` take them, turns on `name`.
pub fn option_is_on(options: Tree, name: &str) -> bool {
    let last = options.all::<pg_sys::DefElem>().filter(|it| it.defname() == name).last();
    // SAFETY: the function only reads the option.
    last.is_some_and(|option| unsafe { pg_sys::defGetBoolean(option.0) })
}

/// The strings that a `CREATE FUNCTION` gives after `AS`. Any other statement has none.
pub fn function_bodies(tree: Tree<'_>) -> impl Iterator<Item = &str> {
    let function = tree.get::<pg_sys::CreateFunctionStmt>().into_iter();
    let options = function.flat_map(|it| it.options().all::<pg_sys::DefElem>());
    options
        .filter(|it| it.defname() == "as")
        .flat_map(|it| it.arg().items())
        .filter_map(Tree::string)
}
