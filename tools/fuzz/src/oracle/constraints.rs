//! Every constraint that the catalog calls valid holds for every row.

use anyhow::Result;

use super::{FALSE_IMMUTABLE, Kind, SEQUENTIAL_ONLY, Verdict, users_error};
use crate::target::Member;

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
