//! `pg_amcheck` finds nothing wrong with any member's tables and B-trees.

use anyhow::Result;
use futures_util::future::try_join_all;

use super::{FALSE_IMMUTABLE, Kind, Verdict};
use crate::target::{Member, Target};

pub async fn check(target: &Target, verdict: &mut Verdict) -> Result<()> {
    let complaints = try_join_all(target.members.iter().map(complaint)).await?;
    complaints.into_iter().flatten().for_each(|detail| verdict.report(Kind::Corrupt, detail));
    Ok(())
}

async fn complaint(member: &Member) -> Result<Option<String>> {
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
    let outcome = member.program("pg_amcheck", &arguments).await;
    Ok(outcome.err().map(|error| format!("member {}: {error:#}", member.number)))
}
