//! Every constraint that the catalog calls valid holds for every row.

use anyhow::Result;

use super::{FALSE_IMMUTABLE, Kind, Verdict, users_error};
use crate::target::Member;

/// Leaves the planner only sequential scans and nested loops, so that the answer rests on no index,
/// no hash function and no sort order, but only on the constraint's own operators.
const SEQUENTIAL_ONLY: &str = "SET enable_indexscan = off; SET enable_indexonlyscan = off;
    SET enable_bitmapscan = off; SET enable_hashjoin = off; SET enable_mergejoin = off;
    SET enable_memoize = off; SET enable_hashagg = off";

pub async fn check(member: &Member, verdict: &mut Verdict) -> Result<()> {
    let inspector = member.inspector().await?;
    let checks = inspector.rows(include_str!("constraints.sql")).await?;
    inspector.rows(SEQUENTIAL_ONLY).await?;
    for check in checks {
        let [what, query] = &check[..] else { unreachable!("the query has two columns") };
        if query.contains(FALSE_IMMUTABLE) {
            continue;
        }
        match inspector.rows(&format!("{query} LIMIT 1")).await {
            Ok(violations) => {
                verdict.constraints_validated += 1;
                if let Some(row) = violations.first() {
                    let detail =
                        format!("{what}, by {:.300}, as shown by {query}", row.join(" and "));
                    verdict.report(Kind::ConstraintViolated, detail);
                }
            }
            Err(error) => {
                users_error(error)?;
                verdict.not_checked += 1;
            }
        }
    }
    Ok(())
}
