//! All members hold the same schema, roles and rows.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::Result;
use futures_util::future::try_join_all;

use super::{Kind, Verdict, users_error};
use crate::target::{Member, Target};

/// Differences that are reported for one member.
const SHOWN_MAX: usize = 3;

const INVALID_INDEXES: &str =
    "SELECT relname FROM pg_index JOIN pg_class c ON c.oid = indexrelid WHERE NOT indisvalid";

/// Facts about one member, and how often each is true.
type Facts = BTreeMap<String, usize>;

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
    Ok(count(objects.chain(undumped.concat())))
}

async fn rows(member: &Member) -> Result<Facts> {
    let (inspector, mut facts) = (member.inspector().await?, Vec::new());
    for row in inspector.rows(include_str!("rows.sql")).await? {
        let [table, query] = &row[..] else { unreachable!("the query has two columns") };
        match inspector.rows(query).await {
            Ok(rows) => facts.extend(rows.iter().map(|row| format!("{table} {}", row.join(" ")))),
            Err(error) => facts.push(format!("{table} cannot be read: {}", users_error(error)?)),
        }
    }
    Ok(count(facts))
}

fn count(facts: impl IntoIterator<Item = String>) -> Facts {
    let mut counts = Facts::new();
    facts.into_iter().for_each(|fact| *counts.entry(fact).or_default() += 1);
    counts
}

fn compare(members: &[Facts], kind: Kind, verdict: &mut Verdict) {
    for (number, other) in (2..).zip(&members[1..]) {
        let all: BTreeSet<_> = members[0].keys().chain(other.keys()).collect();
        let differing = all.into_iter().filter(|&fact| members[0].get(fact) != other.get(fact));
        for fact in differing.take(SHOWN_MAX) {
            let [here, there] = [&members[0], other].map(|facts| facts.get(fact).unwrap_or(&0));
            verdict.report(kind, format!("{here} on member 1, {there} on member {number}: {fact}"));
        }
    }
}
