//! Holds every member's tables against what the clients were told.

use std::time::Duration;

use anyhow::{Context, Result};
use futures_util::future::try_join_all;
use interlock_dev::DevGroup;
use serde::Serialize;
use tokio_postgres::Client;

use crate::railway::{Ledger, Railway, SEATS_PER_SERVICE};

/// A member may have a long backlog to apply before it answers.
const CATCH_UP_SECONDS_MAX: u64 = 600;

/// How long after a run's end another driver's last buyer may still be served.
const LAST_SALES_TIME_MAX: Duration = Duration::from_secs(20);

const TABLES: [&str; 5] = ["fare", "seat", "booking", "payment", "seat_map"];

/// One thing that must hold, and how many times it did not.
#[derive(Serialize)]
pub struct Finding {
    pub claim: &'static str,
    pub violations: u64,
}

/// Audits each group, and adds up the violations.
pub async fn audit(railways: &[Railway]) -> Result<Vec<Finding>> {
    let mut groups = try_join_all(railways.iter().map(audit_group)).await?.into_iter();
    let mut total = groups.next().unwrap_or_default();
    for findings in groups {
        total.iter_mut().zip(findings).for_each(|(sum, one)| sum.violations += one.violations);
    }
    Ok(total)
}

/// A member that cannot apply an entry heals itself by state transfer, after which its data shows
/// nothing of the bug. Only its log does.
pub fn audit_logs(groups: &[DevGroup]) -> Option<Finding> {
    let members = groups.iter().flat_map(|g| g.members().into_iter().map(move |id| (g, id)));
    let logs = members.map(|(group, id)| group.log_tail(id, usize::MAX));
    let violations = logs.filter(|log| log.contains("cannot apply a certified change")).count();
    let claim = "every member could apply every commit";
    (!groups.is_empty()).then_some(Finding { claim, violations: violations as u64 })
}

async fn audit_group(railway: &Railway) -> Result<Vec<Finding>> {
    let members = (0..railway.members.len()).map(|member| reach(railway, member, 0));
    let clients = try_join_all(members).await?;
    let driver = railway.share().index as usize;
    let (of_payments, of_tables) =
        tokio::try_join!(audit_payments(railway, &clients[driver % clients.len()]), async {
            if driver == 0 { audit_tables(railway, &clients).await } else { Ok(Vec::new()) }
        },)?;
    let findings = of_payments.into_iter().chain(of_tables);
    Ok(findings.map(|(claim, violations)| Finding { claim, violations }).collect())
}

/// Holds this driver's payments against what its clients were told.
async fn audit_payments(railway: &Railway, client: &Client) -> Result<Vec<(&'static str, u64)>> {
    let mut payments = railway.payment_ids(client).await?;
    let of_history = railway.history.as_ref().map(|history| {
        let (missing, survivors) = history.undo_deletions(&mut payments);
        [
            ("every old payment is present or was deleted", missing),
            ("no deleted payment came back", survivors),
        ]
    });
    let (lost, phantom) = compare_payments(&mut railway.ledger.lock(), payments);
    let of_ledger =
        [("every acknowledged sale is present", lost), ("no aborted sale left a trace", phantom)];
    Ok(of_ledger.into_iter().chain(of_history.into_iter().flatten()).collect())
}

/// Checks that the members agree, and that their tables make sense. One driver does so for all.
async fn audit_tables(railway: &Railway, clients: &[Client]) -> Result<Vec<(&'static str, u64)>> {
    if railway.share().drivers > 1 {
        tokio::time::sleep(LAST_SALES_TIME_MAX).await;
    }
    let digests = try_join_all(clients.iter().map(|client| digest(client, railway))).await?;
    let unequal = digests.iter().filter(|&digest| *digest != digests[0]).count();

    // If the members are identical, any of them can answer the rest, so they share the work.
    let count = async |member: usize, sql: &str| -> Result<i64> {
        Ok(clients[member % clients.len()].query_one(sql, &[]).await?.get(0))
    };
    let checks = railway.options.workload.checks().into_iter().zip(1..);
    let checks =
        checks.map(async |((claim, sql), member)| Ok((claim, count(member, sql).await? as u64)));
    let (mut findings, seats, sold) = tokio::try_join!(
        try_join_all(checks),
        count(4, "SELECT count(*) FROM seat"),
        count(4, "SELECT sold FROM seat_map"),
    )?;
    let ledger = railway.ledger.lock();
    let least = ledger.acknowledged.hot_increments;
    let miscount = sold.abs_diff(sold.clamp(least, least + ledger.unknown.hot_increments));
    let missing_seats = seats.abs_diff(i64::from(railway.services) * i64::from(SEATS_PER_SERVICE));
    findings.extend([
        ("no seat is missing", missing_seats),
        ("the hot row counted every commit", miscount),
        ("all members hold identical data", unequal as u64),
    ]);
    Ok(findings)
}

/// A connection to `member`, once that has caught up. It may take `more_seconds` than usual.
pub async fn reach(railway: &Railway, member: usize, more_seconds: u64) -> Result<Client> {
    let mut waited_seconds = 0;
    loop {
        let attempt = async {
            let client = railway.connect(member, true).await?;
            client.batch_execute("SELECT FROM seat_map").await.map(|()| client)
        };
        match attempt.await {
            Err(_) if waited_seconds < CATCH_UP_SECONDS_MAX + more_seconds => waited_seconds += 1,
            last => return last.with_context(|| format!("could not audit member {}", member + 1)),
        }
        tokio::time::sleep(Duration::from_secs(1)).await;
    }
}

async fn digest(client: &Client, railway: &Railway) -> Result<Vec<String>> {
    let mut digests = Vec::new();
    for table in TABLES.iter().chain(railway.options.workload.tables()) {
        let sql =
            format!("SELECT concat(count(*), ' ', sum(hash_record_extended(t, 0))) FROM {table} t");
        digests.push(client.query_one(&sql, &[]).await?.get(0));
    }
    Ok(digests)
}

/// How many acknowledged payments are missing, and how many are stored that cannot have committed.
fn compare_payments(ledger: &mut Ledger, mut stored: Vec<i64>) -> (u64, u64) {
    let (acknowledged, unknown) = (&mut ledger.acknowledged.payments, &mut ledger.unknown.payments);
    [&mut stored, acknowledged, unknown].into_iter().for_each(|ids| ids.sort_unstable());
    let lacks = |ids: &[i64], id: &i64| ids.binary_search(id).is_err();
    let lost = acknowledged.iter().filter(|id| lacks(&stored, id)).count();
    let phantom = stored.iter().filter(|id| lacks(acknowledged, id) && lacks(unknown, id)).count();
    (lost as u64, phantom as u64)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_an_unanswered_commit_may_go_either_way() {
        let mut ledger = Ledger::default();
        ledger.acknowledged.payments = vec![2, 1];
        ledger.unknown.payments = vec![4, 3];
        assert_eq!(compare_payments(&mut ledger, vec![1, 2, 3]), (0, 0));
        assert_eq!(compare_payments(&mut ledger, vec![1, 3, 4]), (1, 0));
        assert_eq!(compare_payments(&mut ledger, vec![5, 1, 2]), (0, 1));
    }
}
