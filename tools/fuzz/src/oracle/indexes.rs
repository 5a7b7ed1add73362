//! Every member's indexes agree with its tables.

use anyhow::Result;
use futures_util::future::try_join_all;

use super::{FALSE_IMMUTABLE, Kind, SEQUENTIAL_ONLY, Verdict, users_error};
use crate::target::{Member, Target};

/// amcheck expands compressed keys to compare them, and fails if one is then too long.
const AMCHECKS_OWN_LIMIT: &str = "index row requires";

pub async fn check(target: &Target, verdict: &mut Verdict) -> Result<()> {
    let reports = try_join_all(target.members.iter().map(run_amcheck)).await?;
    for (member, report) in target.members.iter().zip(reports) {
        let lines: Vec<_> = report.lines().collect();
        for complaint in lines.chunk_by(|_, next| next.starts_with(' ')).map(|lines| lines.concat())
        {
            if complaint.contains(AMCHECKS_OWN_LIMIT) {
                verdict.not_checked += 1;
            } else {
                verdict
                    .report(Kind::Corrupt, format!("member {}: {complaint:.500}", member.number));
            }
        }
    }
    for member in &target.members {
        compare_searches(member, verdict).await?;
    }
    Ok(())
}

/// Checks the indexes that are not B-trees, by searching with and without them.
async fn compare_searches(member: &Member, verdict: &mut Verdict) -> Result<()> {
    let (indexed, sequential) = (member.inspector().await?, member.inspector().await?);
    let searches = indexed.rows(include_str!("searches.sql")).await?;
    indexed.rows("SET enable_seqscan = off").await?;
    sequential.rows(SEQUENTIAL_ONLY).await?;
    for search in searches.iter().filter(|search| !search[1].contains(FALSE_IMMUTABLE)) {
        let [index, query] = &search[..] else { unreachable!("the query has two columns") };
        match tokio::try_join!(indexed.rows(query), sequential.rows(query)) {
            Ok((with, without)) if with == without => {}
            Ok((with, without)) => {
                let (number, with, without) = (member.number, &with[0][0], &without[0][0]);
                let found = format!("{index} finds {with} rows of {without}");
                verdict.report(Kind::Corrupt, format!("member {number}: {found} in {query}"));
            }
            Err(error) => {
                users_error(error)?;
                verdict.not_checked += 1;
            }
        }
    }
    Ok(())
}

/// Returns what `pg_amcheck` has against the member's tables and B-trees.
async fn run_amcheck(member: &Member) -> Result<String> {
    let false_immutable = format!(
        "SELECT '--exclude-index=' || indexrelid::regclass FROM pg_index
         WHERE strpos(pg_get_indexdef(indexrelid), '{FALSE_IMMUTABLE}') > 0"
    );
    let mut arguments = member.inspector().await?.rows(&false_immutable).await?.concat();
    // A pattern may match nothing: pg_amcheck sees only B-trees. It never takes temporary tables.
    let always = ["--heapallindexed", "--parent-check", "--no-strict-names"];
    let left_out =
        ["pg_catalog", "information_schema"].map(|name| format!("--exclude-schema={name}"));
    arguments.extend(always.map(String::from).into_iter().chain(left_out));
    member.program("pg_amcheck", &arguments).await
}
