//! Writers that keep going in the background while a test inflicts faults.
//!
//! They move money between a few accounts and write a receipt for each move, so a lost update
//! shows in the balances, and a lost or phantom commit in the receipts.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicI64, Ordering};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::task::JoinHandle;
use tokio_postgres::{Client, NoTls};

use crate::{Group, RUNTIME, SqlError, block_on, wait_until};

/// Few enough that writers conflict now and then.
const ACCOUNTS: i64 = 50;

const WRITERS_PER_MEMBER: usize = 2;

/// Keeps a writer whose member is down from spinning.
const RECONNECT_PAUSE: Duration = Duration::from_millis(20);

/// Each writer stays with its member, and connects again whenever it can.
pub struct Load {
    shared: Arc<Shared>,
    stop: watch::Sender<bool>,
    writers: Vec<JoinHandle<()>>,
}

#[derive(Default)]
struct Shared {
    last_receipt: AtomicI64,
    pause: Mutex<Option<Duration>>,
    member_with_full_disk: Mutex<Option<u64>>,
    report: Mutex<LoadReport>,
}

#[derive(Clone, Debug, Default)]
pub struct LoadReport {
    /// The receipt and the member of each acknowledged commit.
    pub acknowledged: Vec<(i64, u64)>,
    /// Receipts whose commit was sent and never answered.
    pub unknown: BTreeSet<i64>,
    pub conflicts: u64,
    /// Errors that no fault can excuse.
    pub unexpected: Vec<SqlError>,
}

impl Load {
    /// Creates the tables `load_account` and `load_receipt`, and writes through every member.
    #[track_caller]
    pub fn start(group: &Group) -> Self {
        Self::start_on(group, &group.members())
    }

    #[track_caller]
    pub fn start_on(group: &Group, members: &[u64]) -> Self {
        group.run(&format!(
            "DROP TABLE IF EXISTS load_account, load_receipt;
             CREATE TABLE load_account (id int PRIMARY KEY, balance bigint NOT NULL);
             CREATE TABLE load_receipt (id bigint PRIMARY KEY, payer int, payee int);
             INSERT INTO load_account SELECT generate_series(1, {ACCOUNTS}), 0"
        ));
        let (shared, stop) = (Arc::<Shared>::default(), watch::Sender::new(false));
        let writers = members.repeat(WRITERS_PER_MEMBER).into_iter().map(|member| {
            RUNTIME.spawn(write(group.url(member), member, shared.clone(), stop.subscribe()))
        });
        Self { writers: writers.collect(), shared, stop }
    }

    /// Has each writer pause between its tries, so that the members have capacity to spare on any machine.
    pub fn lighten(self) -> Self {
        *self.shared.pause.lock() = Some(Duration::from_millis(50));
        self
    }

    /// Lets this member's writers get PostgreSQL's error for a full disk. Such a transaction must not commit.
    pub fn with_full_disk_on(self, member: u64) -> Self {
        *self.shared.member_with_full_disk.lock() = Some(member);
        self
    }

    pub fn commits(&self) -> usize {
        self.shared.report.lock().acknowledged.len()
    }

    /// Waits for `count` more commits, through any member.
    #[track_caller]
    pub fn wait_for_commits(&self, count: usize) {
        let wanted = self.commits() + count;
        wait_until(&format!("{count} more have committed"), || self.commits() >= wanted);
    }

    /// Waits for `count` more commits through each of `members`.
    #[track_caller]
    pub fn wait_for_commits_on(&self, members: &[u64], count: usize) {
        let before = self.commits();
        for member in members {
            wait_until(&format!("{count} more have committed on member {member}"), || {
                let since = &self.shared.report.lock().acknowledged[before..];
                since.iter().filter(|(_, through)| through == member).count() >= count
            });
        }
    }

    /// Stops the writers, and asserts that the group holds what they were told and that all its
    /// members are identical. Faults must have been lifted.
    #[track_caller]
    pub fn finish(self, group: &Group) -> LoadReport {
        self.finish_on(group, &group.members())
    }

    /// Like [`Self::finish`], when only `members` are up.
    #[track_caller]
    pub fn finish_on(mut self, group: &Group, members: &[u64]) -> LoadReport {
        self.stop.send_replace(true);
        for writer in self.writers.drain(..) {
            block_on(writer).expect("a writer panicked");
        }
        let report = self.shared.report.lock().clone();
        assert_eq!(report.unexpected.first(), None, "a writer met an unexpected error");
        // A commit that went unanswered may still be on its way. It is behind none of these.
        for &member in members.iter().filter(|&&it| !group.status(it).is_replica()) {
            let barrier = "UPDATE load_account SET balance = balance";
            crate::eventually(|| group.try_session(member)?.try_run(barrier));
        }
        group.assert_identical_on(members);

        let session = group.synchronized(members[0]);
        let rows = session.run("SELECT id FROM load_receipt");
        let stored: BTreeSet<i64> = rows.iter().map(|id| id.parse().expect("an id")).collect();
        let acknowledged: BTreeSet<i64> = report.acknowledged.iter().map(|&(id, _)| id).collect();
        let lost: Vec<_> = acknowledged.difference(&stored).collect();
        assert!(lost.is_empty(), "acknowledged commits were lost: {lost:?}");
        let unacknowledged = &stored - &acknowledged;
        let phantoms: Vec<_> = unacknowledged.difference(&report.unknown).collect();
        assert!(
            phantoms.is_empty(),
            "transactions that were told they failed committed: {phantoms:?}"
        );
        let wrong = session.run(
            "SELECT * FROM load_account a WHERE balance <>
                 (SELECT count(*) FILTER (WHERE payee = a.id) - count(*) FILTER (WHERE payer = a.id)
                  FROM load_receipt)",
        );
        assert!(wrong.is_empty(), "updates to these accounts were lost: {wrong:?}");
        report
    }
}

impl Drop for Load {
    fn drop(&mut self) {
        self.writers.iter().for_each(JoinHandle::abort);
    }
}

async fn write(url: String, member: u64, shared: Arc<Shared>, stop: watch::Receiver<bool>) {
    while !*stop.borrow() {
        if let Ok((client, connection)) = tokio_postgres::connect(&url, NoTls).await {
            tokio::spawn(connection);
            while !*stop.borrow() && transfer(&client, member, &shared).await {
                let pause = *shared.pause.lock();
                if let Some(pause) = pause {
                    tokio::time::sleep(pause).await;
                }
            }
        }
        tokio::time::sleep(RECONNECT_PAUSE).await;
    }
}

/// Makes one try, and says whether the connection is worth keeping.
async fn transfer(client: &Client, member: u64, shared: &Shared) -> bool {
    let receipt = shared.last_receipt.fetch_add(1, Ordering::Relaxed);
    // In order, so that two writers on one member do not deadlock.
    let payer = rand::random_range(1..ACCOUNTS);
    let payee = rand::random_range(payer + 1..=ACCOUNTS);
    let work = format!(
        "BEGIN;
         UPDATE load_account SET balance = balance - 1 WHERE id = {payer};
         UPDATE load_account SET balance = balance + 1 WHERE id = {payee};
         INSERT INTO load_receipt VALUES ({receipt}, {payer}, {payee})"
    );
    let (outcome, was_commit_sent) = match client.batch_execute(&work).await {
        Ok(()) => (client.batch_execute("COMMIT").await, true),
        failed => (failed, false),
    };
    let Err(error) = outcome.map_err(SqlError::from) else {
        shared.report.lock().acknowledged.push((receipt, member));
        return true;
    };
    match error.code.as_str() {
        "40001" => {
            shared.report.lock().conflicts += 1;
            return was_commit_sent || client.batch_execute("ROLLBACK").await.is_ok();
        }
        "25006" | "53000" => {}
        "53100" if *shared.member_with_full_disk.lock() == Some(member) => {}
        code if code == SqlError::CLOSED || code.starts_with("08") || code.starts_with("57P") => {
            shared.report.lock().unknown.extend(was_commit_sent.then_some(receipt));
        }
        _ => shared.report.lock().unexpected.push(error),
    }
    false
}
