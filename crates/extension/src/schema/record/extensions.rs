//! Extensions, whose files each member must have for itself.
//!
//! The origin asks the members before it logs one. A member that could not be asked may still lack
//! it, and then says what to install and waits.

use interlock_link::{Answer, Ask, MISSING_FILE_SQLSTATE, OFFERED_EXTENSIONS_SQL};
use pgrx::pg_sys::{self, NodeTag};

use crate::pg::error::{fail_with, refuse};
use crate::pg::tree::{self, Tree, all, c_text, word};
use crate::pg::{catalog, link};

/// What is installed before a statement that may run an extension's script.
pub struct Before(Vec<(String, String)>);

impl Before {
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
        let Answer::Extensions(members) = link::ask(&Ask::Extensions) else {
            panic!("the member did not answer with extensions")
        };
        for (member, offered) in members {
            if let Some(lack) = first_lack(tree, &changes, &offered) {
                refuse(
                    format!("cannot replicate {lack}, which member {member} lacks"),
                    "Install the same package on every member's machine.",
                );
            }
        }
        changes
    }
}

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
pub fn pin_version(tree: Tree, changes: &[(String, String)]) {
    let Some((_, version)) = changes.iter().find(|(name, _)| Some(&**name) == named(tree)) else {
        return;
    };
    let pin = |options: &mut *mut pg_sys::List| {
        if !all::<pg_sys::DefElem>(*options).any(|it| word(it.defname) == "new_version") {
            // SAFETY: both strings are in the statement's memory context.
            let option = unsafe {
                let version = pg_sys::makeString(c_text(version));
                pg_sys::makeDefElem(c_text("new_version"), version.cast(), -1)
            };
            *options = tree::append(*options, Tree::of(option));
        }
    };
    tree.edit::<pg_sys::CreateExtensionStmt>(|it| pin(&mut it.options));
    tree.edit::<pg_sys::AlterExtensionStmt>(|it| pin(&mut it.options));
}

/// `CASCADE` can install only default versions.
fn first_lack(tree: Tree, changes: &[(String, String)], offered: &[String]) -> Option<String> {
    changes.iter().find_map(|(name, version)| {
        let how = if Some(&**name) == named(tree) { "" } else { " by default" };
        let is_offered = offered.contains(&format!("{name}--{version}{how}"));
        (!is_offered).then(|| format!("extension \"{name}\" version {version}{how}"))
    })
}

fn named<'a>(tree: Tree) -> Option<&'a str> {
    let created = tree.get::<pg_sys::CreateExtensionStmt>().map(|it| it.extname);
    created.or(tree.get::<pg_sys::AlterExtensionStmt>().map(|it| it.extname)).map(|it| word(it))
}

/// PostgreSQL allows `--` in neither a name nor a version.
fn installed() -> Vec<(String, String)> {
    let rows = catalog::query(c"SELECT extname || '--' || extversion FROM pg_extension", &[]);
    let pairs = rows.iter().filter_map(|row| row.split_once("--"));
    pairs.map(|(name, version)| (name.to_owned(), version.to_owned())).collect()
}
