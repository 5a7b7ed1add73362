//! Judges a group: no member stopped, all are identical, every constraint holds, no index or table
//! is corrupt, and no client got an answer that only a defect explains.

mod answers;
mod commits;
mod constraints;
mod facts;
mod identical;
mod indexes;
mod members;

use std::fmt;

use anyhow::Result;
use futures_util::future::try_join_all;

pub use answers::bad_answers;
pub use commits::commit_and_compare;
pub use members::stopped_members;

use crate::connection::Failure;
use crate::target::{Member, Target};

/// Occurs in the definition of every index, constraint or column whose expression is wrongly
/// declared immutable. PostgreSQL itself promises nothing about those, so they are not validated.
const FALSE_IMMUTABLE: &str = "lie_";

/// Leaves the planner only sequential scans and nested loops, so that the answer rests on no index,
/// no hash function and no sort order, but only on the constraint's own operators.
const SEQUENTIAL_ONLY: &str = "SET enable_indexscan = off; SET enable_indexonlyscan = off;
    SET enable_bitmapscan = off; SET enable_hashjoin = off; SET enable_mergejoin = off;
    SET enable_memoize = off; SET enable_hashagg = off";

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    Stopped,
    SchemasDiffer,
    RowsDiffer,
    CommitDiffers,
    ConstraintViolated,
    Corrupt,
    BadAnswer,
}

#[derive(Clone, Debug)]
pub struct Finding {
    pub kind: Kind,
    pub detail: String,
}

impl fmt::Display for Finding {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:?}: {}", self.kind, self.detail)
    }
}

#[derive(Debug, Default)]
pub struct Verdict {
    pub findings: Vec<Finding>,
    pub constraints_validated: u64,
    /// Indexes that were invalid on some member, and queries that a user's expression made fail.
    pub not_checked: u64,
}

impl Verdict {
    pub(crate) fn report(&mut self, kind: Kind, detail: String) {
        self.findings.push(Finding { kind, detail });
    }
}

/// Installs what the oracle needs.
pub async fn prepare(target: &Target) -> Result<()> {
    target.members[0].inspector().await?.rows(include_str!("setup.sql")).await.map(drop)
}

/// Checks the schema, the rows and the indexes of every member. Nothing may be writing.
pub async fn check_database(target: &Target, verdict: &mut Verdict) {
    let checks = async {
        identical::check(target, verdict).await?;
        // The rows are the same on the others, or that has been reported.
        constraints::check(&target.members[0], verdict).await?;
        indexes::check(target, verdict).await?;
        try_join_all(target.members.iter().map(Member::write)).await.map(drop)
    };
    if let Err(error) = checks.await {
        verdict.report(Kind::Stopped, format!("the oracle was not served: {error:#}"));
    }
}

/// Accepts an error that a user's expression or a value can cause, and passes any other on.
fn users_error(error: anyhow::Error) -> Result<()> {
    let is_users = |why: &Failure| ["0A", "22", "23", "42", "54", "P0"].contains(&&why.code[..2]);
    if error.downcast_ref().is_some_and(is_users) { Ok(()) } else { Err(error) }
}
