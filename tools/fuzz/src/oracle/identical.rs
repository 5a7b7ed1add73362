//! All members hold the same schema, roles and rows.

use std::collections::BTreeSet;

use anyhow::Result;
use futures_util::future::try_join_all;

use super::facts::Facts;
use super::{Kind, Verdict};
use crate::target::{Member, Target};

const INVALID_INDEXES: &str =
    "SELECT relname FROM pg_index JOIN pg_class c ON c.oid = indexrelid WHERE NOT indisvalid";

pub async fn check(target: &Target, verdict: &mut Verdict) -> Result<()> {
    // An index may be invalid on some members only, and pg_dump leaves it out there. Whether it
    // exists, and how it is defined, is compared all the same, by `undumped.sql`.
    let mut invalid = BTreeSet::new();
    for member in &target.members {
        invalid.extend(member.inspector().await?.rows(INVALID_INDEXES).await?.concat());
    }
    verdict.not_checked += invalid.len() as u64;
    let schemas =
        try_join_all(target.members.iter().map(|member| schema(member, &invalid))).await?;
    compare(&schemas, Kind::SchemasDiffer, verdict);
    compare(&try_join_all(target.members.iter().map(rows)).await?, Kind::RowsDiffer, verdict);
    Ok(())
}

async fn schema(member: &Member, invalid_indexes: &BTreeSet<String>) -> Result<Facts> {
    let arguments = ["--schema-only".into(), "--exclude-schema=interlock".into()];
    let dump = member.program("pg_dump", &arguments).await?;
    // Each object begins with a comment. Their order can depend on OIDs.
    let objects = dump.split("\n--\n-- ").skip(1).map(|object| object.trim().to_owned());
    let objects = objects.filter(|object| {
        let mut words = object.split(|letter: char| !letter.is_alphanumeric() && letter != '_');
        object.starts_with("Name: ") && !words.any(|word| invalid_indexes.contains(word))
    });
    let undumped = member.inspector().await?.rows(include_str!("undumped.sql")).await?;
    Ok(objects.chain(undumped.concat()).collect())
}

async fn rows(member: &Member) -> Result<Facts> {
    Ok(Facts::from_iter(
        member.inspector().await?.rows("SELECT oracle.contents(false)").await?.concat(),
    ))
}

fn compare(members: &[Facts], kind: Kind, verdict: &mut Verdict) {
    for (number, other) in (2..).zip(&members[1..]) {
        let differences =
            members[0].differences("on member 1", other, &format!("on member {number}"));
        differences.into_iter().for_each(|detail| verdict.report(kind, detail));
    }
}
