//! Extensions, whose files each member must have for itself.
//!
//! The origin asks the members before it logs one. A member that could not be asked may still lack
//! it, and then says what to install and waits.

use interlock_link::{BackendReply, BackendRpc, MISSING_FILE_SQLSTATE, OFFERED_EXTENSIONS_SQL};
use pgrx::pg_sys::{self, NodeTag};

use crate::pg::error::{fail_with, refuse};
use crate::pg::tree::{Tree, c_text};
use crate::pg::{catalog, link};

/// What is installed before a statement that may run an extension's script.
pub struct ExtensionsBefore(Vec<(String, String)>);

impl ExtensionsBefore {
    /// Lists the installed extensions, if the statement may change them.
    pub fn of(tree: Tree) -> Option<Self> {
        runs_script(tree).then(|| Self(installed()))
    }

    /// What the statement has installed, each by name and version. Refuses it if a member could
    /// not do the same.
    pub fn changes(self, tree: Tree) -> Vec<(String, String)> {
        let changes: Vec<_> = installed().into_iter().filter(|it| !self.0.contains(it)).collect();
        if changes.is_empty() {
            return changes;
        }
        let BackendReply::Extensions(members) = link::call(&BackendRpc::Extensions) else {
            panic!("the member did not answer with extensions")
        };
        for (member, offered) in members {
            if let Some(lack) = first_lack(tree, &changes, &offered) {
                refuse(
                    format!("cannot replicate {lack}, which member {member} lacks"),
                    "Install the same package on every member's machine, and preload it if it needs that.",
                );
            }
        }
        changes
    }
}

/// Whether the statement is a `CREATE EXTENSION` or an `ALTER EXTENSION ... UPDATE`.
pub fn runs_script(tree: Tree) -> bool {
    matches!(tree.tag(), NodeTag::T_CreateExtensionStmt | NodeTag::T_AlterExtensionStmt)
}

/// Fails unless this member has the files for a replay.
pub fn require(tree: Tree, changes: &[(String, String)]) {
    if let Some(lack) = first_lack(tree, changes, &catalog::query(OFFERED_EXTENSIONS_SQL, &[])) {
        fail_with(MISSING_FILE_SQLSTATE, &format!("{lack} is not available"));
    }
}

/// Spells out the version that the origin took for its default. With `IF NOT EXISTS` there may be
/// none.
///
/// # Safety
/// `tree` is [ours to change](Tree::edit).
pub unsafe fn pin_version(tree: Tree, changes: &[(String, String)]) {
    let Some((_, version)) = changes.iter().find(|(name, _)| Some(&**name) == named(tree)) else {
        return;
    };
    let options = (tree.get::<pg_sys::CreateExtensionStmt>().map(|it| it.options()))
        .or(tree.get::<pg_sys::AlterExtensionStmt>().map(|it| it.options()))
        .expect("it names an extension");
    if options.all::<pg_sys::DefElem>().any(|it| it.defname() == "new_version") {
        return;
    }
    // SAFETY: as the caller promises. Both strings are in the statement's memory context.
    unsafe {
        let version = pg_sys::makeString(c_text(version));
        let option = pg_sys::makeDefElem(c_text("new_version"), version.cast(), -1);
        let options = pg_sys::lappend(options.as_ptr(), option.cast());
        tree.edit::<pg_sys::CreateExtensionStmt>(|it| it.options = options);
        tree.edit::<pg_sys::AlterExtensionStmt>(|it| it.options = options);
    }
}

/// Describes the first of `changes` that a member does not offer. An extension that the statement
/// does not name came by `CASCADE`, which can install only default versions.
fn first_lack(tree: Tree, changes: &[(String, String)], offered: &[String]) -> Option<String> {
    changes.iter().find_map(|(name, version)| {
        let how = if Some(&**name) == named(tree) { "" } else { " by default" };
        let is_offered = offered.contains(&format!("{name}--{version}{how}"));
        (!is_offered).then(|| format!("extension \"{name}\" version {version}{how}"))
    })
}

fn named(tree: Tree<'_>) -> Option<&str> {
    let created = tree.get::<pg_sys::CreateExtensionStmt>().map(|it| it.extname());
    created.or(tree.get::<pg_sys::AlterExtensionStmt>().map(|it| it.extname()))
}

/// The name and version of each installed extension. PostgreSQL allows `--` in neither.
fn installed() -> Vec<(String, String)> {
    let rows = catalog::query(c"SELECT extname || '--' || extversion FROM pg_extension", &[]);
    let pairs = rows.iter().filter_map(|row| row.split_once("--"));
    pairs.map(|(name, version)| (name.to_owned(), version.to_owned())).collect()
}
