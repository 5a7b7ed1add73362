//! What a transaction saw of its own changes is what it commits.
//!
//! The origin rolls back and applies like every other member. So if capture misses a change, or a
//! replay gives something else, all members are wrong alike, and comparing them shows nothing.

use super::facts::Facts;
use crate::connection::{Connection, Failure};

/// Commits the open transaction, and compares the database just before and just after. No other
/// session may be writing.
pub async fn commit_and_compare(connection: &Connection) -> Result<(), Failure> {
    const CONTENTS: &str = "SELECT oracle.contents(true)";
    // Deferred triggers may still write.
    connection.try_rows("SET CONSTRAINTS ALL IMMEDIATE").await?;
    let before = Facts::from_iter(connection.try_rows(CONTENTS).await?.concat());
    connection.try_rows("COMMIT").await?;
    let after = Facts::from_iter(connection.try_rows(CONTENTS).await?.concat());
    let differences = before.differences("before the commit", &after, "after");
    if differences.is_empty() {
        return Ok(());
    }
    Err(Failure { code: Failure::ALTERED.into(), message: differences.join("; ") })
}
