//! A member's status in Prometheus's text format.
//!
//! The parts keep their own counts, so there is no registry: each scrape renders a fresh status.

use std::collections::BTreeMap;
use std::fmt::{Display, Write};

use interlock_gateway::{GatewayStats, Histogram};
use interlock_replicator::Stats as ReplicationStats;

use crate::Status;
use crate::archive::ArchiveStatus;

pub const CONTENT_TYPE: &str = "text/plain; version=0.0.4; charset=utf-8";

/// The body of `GET /metrics`.
pub fn render(status: &Status) -> String {
    let mut page = Page::default();
    member(&mut page, status);
    comparison(&mut page, status);
    if let Some(stats) = &status.replication {
        replication(&mut page, stats);
    }
    if let Some(status) = &status.archive {
        archive(&mut page, status);
    }
    gateway(&mut page, &status.gateway);
    page.0
}

fn archive(page: &mut Page, status: &ArchiveStatus) {
    page.one(
        "archive_wal_timestamp_seconds",
        "Unix time before which every acknowledged commit is in this member's archived WAL, or 0.",
        status.archived_until,
    );
    page.one(
        "archive_backup_timestamp_seconds",
        "Unix time at which the newest backup that this member's archived WAL continues ended, or 0.",
        status.last_backup,
    );
    page.one(
        "archive_queued_bytes",
        "WAL that waits on this member's disk to be archived.",
        status.queued_bytes,
    );
    page.one(
        "archive_failing",
        "Whether this member's last attempt to archive WAL or to take a backup failed.",
        u8::from(status.warning().is_some()),
    );
}

fn member(page: &mut Page, status: &Status) {
    let flag = u8::from;
    page.each(
        "state",
        "Always 1, with this member's state as its label.",
        "state",
        [(status.state, 1)],
    );
    page.one(
        "ready",
        "Whether this member is online and takes writes.",
        flag(status.state == crate::State::Online),
    );
    page.each(
        "build_info",
        "Always 1, with the release of Interlock that this member runs as its label.",
        "version",
        [(&status.version, 1)],
    );
    page.one(
        "format_version",
        "The format version that the group uses, as this member knows it.",
        status.format,
    );
    page.one(
        "format_version_supported",
        "The newest format version that this member's release supports.",
        status.supported_formats.newest,
    );
    let stall = status.stall.as_ref();
    let (cause, seconds) = stall.map_or(("none".into(), 0.0), |it| (it.cause.name(), it.seconds));
    let help = "How long writes on this member have waited while nothing committed, by cause.";
    page.each("stall_seconds", help, "cause", [(cause, seconds)]);
    page.one(
        "stalls_total",
        "Times that writes on this member waited for over a second while nothing committed.",
        status.stalls,
    );
    page.one("leader", "Whether this member is the Raft leader.", flag(status.leader));
    page.one(
        "has_leader",
        "Whether this member knows of a Raft leader.",
        flag(status.leader_id.is_some()),
    );
    page.one(
        "suspect",
        "Whether this member has restarted and does not yet count in elections and commits.",
        flag(status.suspect),
    );
    page.one("term", "This member's Raft term, which rises with each election.", status.term);
    page.one(
        "voters",
        "Voting members of the group, as this member knows it.",
        status.voters.len(),
    );
    page.one(
        "failures_total",
        "Local failures that have stopped this member from serving.",
        status.failures,
    );
    page.one(
        "disk_free_bytes",
        "Free space on the fuller of this member's data and log volumes.",
        status.disk_free_bytes,
    );
    page.one(
        "log_bytes",
        "Size of the replicated log on this member's disk.",
        status.log.size_bytes,
    );
    page.one(
        "log_flushes_total",
        "Flushes of the replicated log to this member's disk.",
        status.log.flushes,
    );
    page.one(
        "log_flush_seconds_total",
        "Time spent writing and flushing the replicated log on this member.",
        status.log.flush_micros as f64 / 1e6,
    );
    page.one(
        "peer_sent_bytes_total",
        "Bytes sent to other members, apart from state transfers and other streams.",
        status.log.sent_bytes,
    );
    page.one(
        "applied_position",
        "Last position of the log that is applied and visible on this member.",
        status.applied,
    );
    page.one(
        "lag_transactions",
        "Transactions that another member has applied and this member has not.",
        status.lag,
    );
    page.one(
        "donating",
        "Whether this member is the donor of a state transfer.",
        flag(status.donating_to.is_some()),
    );
    page.each(
        "injected_fault",
        "Always 1, for each kind of fault that was injected into this member and is in force.",
        "kind",
        status.injected_faults.iter().map(|fault| (&fault.kind, 1)),
    );
    let expiries = status.certificates_expire;
    let expiries = [("member", expiries.member), ("clients", expiries.clients)];
    let expiries = expiries.into_iter().filter_map(|(kind, time)| Some((kind, time?)));
    page.each(
        "certificate_expiry_timestamp_seconds",
        "Unix time at which this member's certificate for members or for clients expires.",
        "kind",
        expiries,
    );
    if let Some(transfer) = &status.transfer {
        page.one(
            "transfer_done_bytes",
            "Bytes of the database that the state transfer to this member has completed.",
            transfer.bytes_done,
        );
        page.one(
            "transfer_size_bytes",
            "Size of the database that is being transferred to this member.",
            transfer.bytes_total,
        );
    }
}

fn comparison(page: &mut Page, status: &Status) {
    let comparison = &status.comparison;
    let differences = || comparison.differences.iter();
    page.one(
        "data_differences",
        "Ranges of rows, or the schema, on which the background comparison finds that members differ.",
        differences().count(),
    );
    let mut own = BTreeMap::<&str, u64>::new();
    for difference in differences().filter(|it| it.minority.contains(&status.id)) {
        *own.entry(&difference.object).or_default() += 1;
    }
    page.each(
        "data_differences_in_minority",
        "Ranges in which this member's data differs from that of most members, by table.",
        "object",
        own,
    );
    page.one(
        "comparison_read_bytes_total",
        "Bytes that this member has read to compare its data with the others' in the background.",
        comparison.read_bytes,
    );
    page.one(
        "comparison_pause_seconds_total",
        "Time for which this member's appliers have stood still while a comparison took its snapshot.",
        comparison.pause_micros as f64 / 1e6,
    );
    let last = comparison.last_pass.as_ref();
    page.one(
        "comparison_skipped_tables",
        "Tables that the last pass of the background comparison could not compare to their end.",
        last.map_or(0, |pass| pass.skipped),
    );
    let first_start = comparison.pass.as_ref().map(|pass| pass.started_at);
    if let Some(time) = last.and_then(|pass| pass.ended_at).or(first_start)
        && comparison.is_on
        && status.addresses.len() > 1
    {
        page.one(
            "comparison_last_pass_timestamp_seconds",
            "Unix time at which the background comparison last ended a pass, or began its first.",
            time,
        );
    }
}

fn replication(page: &mut Page, stats: &ReplicationStats) {
    let tally = &stats.tally;
    let verdicts = [
        ("commit", tally.commits),
        ("conflict", tally.conflicts),
        ("fenced", tally.fenced),
        ("snapshot_too_old", tally.too_old),
        ("disowned", tally.disowned),
        ("locks_lost", tally.locks_lost),
    ];
    page.each(
        "verdicts_total",
        "Write sets of the whole group that this member has certified, by verdict.",
        "verdict",
        verdicts,
    );
    page.one(
        "voided_commits_total",
        "Commits voided because no member could apply them.",
        tally.voided,
    );
    page.one("batches_total", "Batches of write sets that this member has applied.", tally.batches);
    page.one(
        "log_read_bytes_total",
        "Bytes of the replicated log that this member has certified.",
        tally.log_bytes,
    );
    page.one(
        "certification_history_entries",
        "Claims and outcomes in this member's certification history.",
        tally.history,
    );
    page.one(
        "lag_seconds",
        "How far this member's applied data is behind the group, in seconds.",
        stats.staleness.as_secs_f64(),
    );
    page.one(
        "flow_control_active",
        "Whether flow control holds back this member's writers until a majority catches up.",
        u8::from(stats.paced),
    );
    page.one(
        "fences",
        "Running schema changes and large batches that keep conflicting writers out.",
        stats.fences,
    );
}

fn gateway(page: &mut Page, stats: &GatewayStats) {
    let pool = &stats.pool;
    let aborts = stats.aborts.iter().map(|(cause, n)| (cause.name(), n));
    page.one("clients", "Clients that are logged in to this member.", stats.clients);
    page.one("logins_total", "Successful logins to this member.", stats.logins);
    page.one("logins_refused_total", "Logins that this member has refused.", stats.logins_refused);
    let help = "Logins that were refused so that they go to a member with less load.";
    page.one("logins_redirected_total", help, stats.logins_redirected);
    let help = "Sessions that were closed so that they go to a member with less load.";
    page.one("sessions_moved_total", help, stats.sessions_moved);
    page.one(
        "commits_total",
        "Transactions of this member's clients that have committed.",
        stats.commits,
    );
    page.each(
        "aborts_total",
        "Failed attempts at transactions of this member's clients, by cause.",
        "cause",
        aborts,
    );
    page.each(
        "conflicts_total",
        "Write conflicts lost by this member's clients, by table.",
        "table",
        &stats.conflicts_by_table,
    );
    page.one(
        "retries_total",
        "Aborted transactions that this member ran again without telling the client.",
        stats.retries,
    );
    page.one(
        "convoys_total",
        "Convoys (batches of transactions on a hot row) committed through this member.",
        stats.convoys,
    );
    page.one(
        "convoy_transactions_total",
        "Transactions of this member's clients that have committed in a convoy.",
        stats.convoyed,
    );
    page.one("pool_backends", "PostgreSQL backends in this member's pools.", pool.backends);
    page.one(
        "pool_idle_backends",
        "Pooled PostgreSQL backends that no session is using.",
        pool.idle,
    );
    page.one(
        "pool_pinned_backends",
        "Pooled PostgreSQL backends that a session keeps between its transactions.",
        pool.pinned,
    );
    page.one(
        "pool_exiting_backends",
        "PostgreSQL backends that the pools have closed and that have not yet exited.",
        pool.exiting,
    );
    page.one(
        "queued_transactions",
        "Transactions on this member that wait for a pooled backend.",
        pool.queued,
    );
    page.one(
        "committing_transactions",
        "Transactions on this member that wait for the verdict on their write set.",
        pool.committing,
    );

    page.heading(
        "latency_seconds",
        "Time that this member's transactions spend in each stage.",
        "histogram",
    );
    for (stage, histogram) in &stats.latency {
        let stage = format!("stage=\"{}\"", stage.name());
        let bounds = Histogram::BOUNDS_MICROS.map(|micros| (micros as f64 / 1e6).to_string());
        let mut count = 0;
        for (bound, more) in bounds.into_iter().chain(["+Inf".into()]).zip(histogram.counts) {
            count += more;
            page.sample(&format!("latency_seconds_bucket{{{stage},le=\"{bound}\"}}"), count);
        }
        page.sample(&format!("latency_seconds_sum{{{stage}}}"), histogram.sum_micros as f64 / 1e6);
        page.sample(&format!("latency_seconds_count{{{stage}}}"), count);
    }
}

#[derive(Default)]
struct Page(String);

impl Page {
    fn one(&mut self, name: &str, help: &str, value: impl Display) {
        self.heading(name, help, kind_of(name));
        self.sample(name, value);
    }

    fn each(
        &mut self,
        name: &str,
        help: &str,
        label: &str,
        samples: impl IntoIterator<Item = (impl Display, impl Display)>,
    ) {
        self.heading(name, help, kind_of(name));
        for (key, value) in samples {
            // A table's name may hold anything.
            let key = key.to_string().replace('\\', "\\\\").replace('"', "\\\"");
            self.sample(&format!("{name}{{{label}=\"{}\"}}", key.replace('\n', "\\n")), value);
        }
    }

    fn heading(&mut self, name: &str, help: &str, kind: &str) {
        let _ = writeln!(self.0, "# HELP interlock_{name} {help}\n# TYPE interlock_{name} {kind}");
    }

    fn sample(&mut self, series: &str, value: impl Display) {
        let _ = writeln!(self.0, "interlock_{series} {value}");
    }
}

fn kind_of(name: &str) -> &'static str {
    if name.ends_with("_total") { "counter" } else { "gauge" }
}
