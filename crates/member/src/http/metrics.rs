//! A member's status in Prometheus's text format.
//!
//! The parts keep their own counts, so there is no registry: each scrape renders a fresh status.

use std::fmt::{Display, Write};

use interlock_feed::control::SlotStatus;
use interlock_gateway::{Histogram, Stats as GatewayStats};
use interlock_replicator::Stats as ReplicationStats;

use crate::Status;
use crate::archive::ArchiveStatus;

pub const CONTENT_TYPE: &str = "text/plain; version=0.0.4; charset=utf-8";

pub fn render(status: &Status) -> String {
    let mut page = Page::default();
    member(&mut page, status);
    if let Some(stats) = &status.replication {
        replication(&mut page, stats);
    }
    if let Some(status) = &status.archive {
        archive(&mut page, status);
    }
    gateway(&mut page, &status.gateway);
    slots(&mut page, &status.slots);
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
    page.each("state", "The member's state.", "state", [(status.state, 1)]);
    page.one("ready", "Whether it takes writes.", flag(status.takes_writes()));
    let stall = status.stall.as_ref();
    let (cause, seconds) = stall.map_or(("none".into(), 0.0), |it| (it.cause.name(), it.seconds));
    let help =
        "For how long writes have waited and nothing has committed, once that is over a second.";
    page.each("stall_seconds", help, "cause", [(cause, seconds)]);
    page.one(
        "stalls_total",
        "Times that writes waited for a second and nothing committed.",
        status.stalls,
    );
    if let Some(format) = status.format {
        page.one("format", "The format that the group uses.", format);
    }
    page.one("format_newest", "The newest format that its release supports.", status.format_newest);
    page.one("leader", "Whether it leads.", flag(status.leader));
    page.one("has_leader", "Whether it knows a leader.", flag(status.leader_id.is_some()));
    page.one("suspect", "Whether it may not vote yet after a restart.", flag(status.suspect));
    page.one("term", "Rises with each election.", status.term);
    page.one(
        "replica",
        "Whether it is a replica, which takes no writes.",
        flag(status.is_replica()),
    );
    page.one("voters", "Members that vote.", status.voters.len());
    page.one("failures_total", "Local failures that stopped it serving.", status.failures);
    page.one("disk_free_bytes", "Room left under its data directory.", status.disk_free_bytes);
    page.one("utilization", "The share of its capacity that it uses.", status.capacity.utilization);
    let help =
        "What the others would use if the group lost a member. It is 0 except on the leader.";
    page.one(
        "utilization_without_one",
        help,
        status.capacity.utilization_without_one.unwrap_or(0.0),
    );
    page.one("log_bytes", "The size of its log on disk.", status.log.size_bytes);
    page.one(
        "log_retention_bytes",
        "The size to which that is trimmed.",
        status.log.retention_bytes,
    );
    page.one("log_flushes_total", "Flushes of its log.", status.log.flushes);
    page.one("log_flush_seconds_total", "Their duration.", status.log.flush_micros as f64 / 1e6);
    page.one("peer_sent_bytes_total", "Sent to other members.", status.log.sent_bytes);
    page.one("applied_position", "How much of the log is visible here.", status.applied);
    page.one("lag_transactions", "Applied by another member but not here.", status.lag);
    page.one("donating", "Whether it is sending its database.", flag(status.donating_to.is_some()));
    let expiries = status.certificates_expire;
    let expiries = [("member", expiries.member), ("clients", expiries.clients)];
    let expiries = expiries.into_iter().filter_map(|(kind, time)| Some((kind, time?)));
    page.each("certificate_expiry_timestamp_seconds", "When each expires.", "kind", expiries);
    if let Some(transfer) = &status.transfer {
        page.one("transfer_done_bytes", "Received of the transfer under way.", transfer.bytes_done);
        page.one("transfer_size_bytes", "Expected of that transfer.", transfer.bytes_total);
    }
}

fn slots(page: &mut Page, slots: &crate::Slots) {
    let each = |read: fn(&SlotStatus) -> u64| slots.list.iter().map(move |it| (&it.name, read(it)));
    let help = "Changes that a replication slot's consumer has yet to confirm.";
    page.each("slot_retained_bytes", help, "slot", each(|it| it.retained_bytes));
    page.one("slot_retention_bytes", "Past that much, a slot is lost.", slots.retention_bytes);
    page.each("slot_active", "Whether it is being read.", "slot", each(|it| it.is_active.into()));
    page.each("slot_lost", "Whether it fell too far behind.", "slot", each(|it| it.is_lost.into()));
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
        ("yielded", tally.yielded),
        ("unscreened", tally.unscreened),
    ];
    page.each("verdicts_total", "Verdicts on the whole group's write sets.", "verdict", verdicts);
    page.one(
        "voided_commits_total",
        "Commits voided because no member could apply them.",
        tally.voided,
    );
    page.one("batches_total", "Batches applied.", tally.batches);
    let help = "Round trips to the lock manager for rows and values.";
    page.one("row_lock_requests_total", help, stats.row_lock_requests);
    page.one("log_read_bytes_total", "Log that was certified.", tally.log_bytes);
    page.one("history_entries", "Claims and outcomes that the certifier holds.", tally.history);
    page.one("lag_seconds", "The age of what is still to apply.", stats.staleness.as_secs_f64());
    page.one(
        "apply_rate_cap",
        "The cap on transactions applied a second, or 0.",
        stats.apply_rate_cap,
    );
    page.one("paced", "Whether writers are held back for a slow majority.", u8::from(stats.paced));
    page.one("fences", "Schema changes and batches that keep other writers out.", stats.fences);
}

fn gateway(page: &mut Page, stats: &GatewayStats) {
    let (pool, aborts) = (&stats.pool, stats.aborts.iter().map(|(cause, n)| (cause.name(), n)));
    page.one("clients", "Clients that are logged in.", stats.clients);
    page.one("logins_total", "Logins that succeeded.", stats.logins);
    page.one("logins_refused_total", "Logins that did not.", stats.logins_refused);
    let help =
        "Logins that were left to other members, as this one was overloaded, full or failing.";
    page.one("logins_redirected_total", help, stats.logins_redirected);
    let help = "Sessions that were closed so that they go to a member with less load.";
    page.one("sessions_moved_total", help, stats.sessions_moved);
    page.one("commits_total", "Commits by this member's clients.", stats.commits);
    page.each("aborts_total", "Their attempts that failed.", "cause", aborts);
    let help = "Transactions and logins that were turned away for overload.";
    page.each("refusals_total", help, "cause", &stats.refusals);
    page.each("conflicts_total", "Their conflicts.", "table", &stats.conflicts_by_table);
    page.one("retries_total", "Aborts that were run again unseen.", stats.retries);
    page.one("convoys_total", "Convoys that committed.", stats.convoys);
    page.one("convoyed_total", "Transactions that committed in them.", stats.convoyed);
    page.one("lane_statements_total", "Statements that ran in a lane.", stats.lane_statements);
    let help = "Transactions that left a lane for an ordinary backend.";
    page.each("lane_fallbacks_total", help, "reason", &stats.lane_fallbacks);
    let help = "Statements in a lane that were answered without waiting for the appliers.";
    page.one("lane_runs_ahead_total", help, stats.lane_runs_ahead);
    let help = "Statements that were tried so, and ran again behind their barriers.";
    page.one("lane_runs_in_vain_total", help, stats.lane_runs_in_vain);
    page.one("lanes", "Backends that serve as lanes.", pool.lanes);
    page.one("lane_transactions", "Transactions that are in a lane.", pool.in_lanes);
    page.one("pool_backends", "Backends in the pools.", pool.backends);
    page.one("pool_idle_backends", "Backends that no session is using.", pool.idle);
    page.one("pool_pinned_backends", "Backends kept between transactions.", pool.pinned);
    page.one("pool_exiting_backends", "Backends that were closed and still run.", pool.exiting);
    page.one("queued_transactions", "Transactions that wait for a backend.", pool.queued);
    page.one("committing_transactions", "Transactions that wait for a verdict.", pool.committing);

    page.heading("latency_seconds", "Where transactions spend their time.", "histogram");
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
