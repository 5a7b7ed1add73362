//! Judges a group: no member stopped, all are identical, every constraint holds, no index or table
//! is corrupt, and no client got an answer that only a defect explains.

mod amcheck;
mod answers;
mod constraints;
mod identical;
mod members;

use std::fmt;

use anyhow::Result;

pub use answers::bad_answers;
pub use members::stopped_members;

use crate::target::Target;

/// Occurs in the definition of every index, constraint or column whose expression is wrongly
/// declared immutable. PostgreSQL itself promises nothing about those, so they are not validated.
const FALSE_IMMUTABLE: &str = "lie_";

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    Stopped,
    SchemasDiffer,
    RowsDiffer,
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
    let sql = "CREATE SCHEMA IF NOT EXISTS amcheck; CREATE EXTENSION IF NOT EXISTS amcheck SCHEMA amcheck";
    target.members[0].inspector().await?.rows(sql).await.map(drop)
}

/// Checks the schema, the rows and the indexes of every member. Nothing may be writing.
pub async fn check_database(target: &Target, verdict: &mut Verdict) {
    let checks = async {
        identical::check(target, verdict).await?;
        // The rows are the same on the others, or that has been reported.
        constraints::check(&target.members[0], verdict).await?;
        amcheck::check(target, verdict).await?;
        members::check_writable(target).await
    };
    if let Err(error) = checks.await {
        verdict.report(Kind::Stopped, format!("the oracle was not served: {error:#}"));
    }
}

/// Returns the SQLSTATE and message of an error that a user's expression or a value can cause.
/// Any other error is passed on.
fn users_error(error: anyhow::Error) -> Result<String> {
    let said = error.downcast_ref().and_then(tokio_postgres::Error::as_db_error);
    let is_users = |code: &str| ["0A", "22", "23", "42", "54", "P0"].contains(&&code[..2]);
    match said.filter(|said| is_users(said.code().code())) {
        Some(said) => Ok(format!("{} {}", said.code().code(), said.message())),
        None => Err(error),
    }
}
