//! Feeds the [`Balancer`] with this member's load and the others' reports, and acts on it.

use std::sync::Arc;
use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::time::Duration;

use interlock_replicator::Standing;
use interlock_wire::startup::Startup;
use interlock_writeset::codec;
use parking_lot::Mutex;
use tokio::time::MissedTickBehavior;

use super::{Attachment, Shared, now};
use crate::balance::{Balancer, Preference, Sample, TICK};
use crate::conversation::Drain;

const SETTING: &str = "interlock.load_balance";

/// A session that was idle counts as exposed to closing for at most this long.
const EXPOSURE_MAX: Duration = Duration::from_secs(2);

#[derive(Default)]
pub struct Balance {
    pub balancer: Mutex<Balancer>,
    /// The bits of [`Balancer::close_rate`], which every transaction reads.
    close_rate: AtomicU32,
}

/// One session's part in load balancing.
pub struct Placement {
    preference: Preference,
    logged_in_at: Duration,
    /// When closing it was last drawn for, while the member closes sessions.
    drawn_at: Option<Duration>,
}

impl Placement {
    /// For a login that begins now. It reads the setting as a parameter or from `options`.
    pub fn new(shared: &Shared, startup: &Startup) -> Self {
        let from_options = || {
            let options = std::str::from_utf8(startup.get("options")?).ok()?;
            let (_, rest) = options.rsplit_once(SETTING)?;
            Some(rest.strip_prefix('=')?.split_whitespace().next()?.as_bytes())
        };
        let preference = match startup.get(SETTING).or_else(from_options) {
            _ if !shared.config.load_balance => Preference::Off,
            Some(value) if value.eq_ignore_ascii_case(b"on") => Preference::On,
            Some(value) if value.eq_ignore_ascii_case(b"off") => Preference::Off,
            _ => Preference::Auto,
        };
        Self { preference, logged_in_at: now(), drawn_at: None }
    }

    /// Draws whether to close the session, as it starts a transaction. The chance grows with the
    /// time since the last draw, so that all active sessions are closed at the same rate.
    pub fn is_due_to_move(&mut self, shared: &Shared) -> bool {
        let rate = f32::from_bits(shared.balance.close_rate.load(Relaxed));
        if rate == 0.0 {
            self.drawn_at = None;
            return false;
        }
        let now = now();
        let exposure = (now - self.drawn_at.replace(now).unwrap_or(now)).min(EXPOSURE_MAX);
        rand::random::<f32>() < rate * exposure.as_secs_f32()
            && shared.balance.balancer.lock().is_movable(self.preference, self.logged_in_at)
    }
}

/// Exchanges reports with the other members for as long as the attachment lasts.
pub async fn exchange_reports(shared: Arc<Shared>, attachment: Arc<Attachment>) {
    let (balance, replicator) = (&shared.balance, &attachment.replicator);
    let mut reports = replicator.load_reports();
    let mut ticks = tokio::time::interval(TICK);
    ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
    while !attachment.ended.load(SeqCst) {
        ticks.tick().await;
        // A replica is no place to send a writer, and no login or listing is to wait for its answer.
        if replicator.is_replica() {
            while reports.try_recv().is_ok() {}
            *balance.balancer.lock() = Balancer::default();
            balance.close_rate.store(0, Relaxed);
            continue;
        }
        let is_online = replicator.standing() == Standing::Online && shared.drain() == Drain::No;
        let sample = sample(&shared, is_online);
        let mut balancer = balance.balancer.lock();
        while let Ok((member, bytes)) = reports.try_recv() {
            if let Ok(report) = codec::decode(&bytes) {
                balancer.hear(now(), member, report);
            }
        }
        replicator.report_load(codec::encode(&balancer.tick(now(), sample)).into());
        balance.close_rate.store(balancer.close_rate().to_bits(), Relaxed);
    }
}

fn sample(shared: &Shared, is_online: bool) -> Sample {
    let sessions = shared.clients.load(Relaxed) as u64;
    let mut sample = Sample { is_online, sessions, ..Sample::default() };
    let loops = shared.loops.len() as f32;
    for handle in &shared.loops {
        let stats = handle.stats.lock();
        let pool = stats.pool;
        let executing =
            pool.backends.saturating_sub(pool.idle + pool.pinned + pool.exiting + pool.lanes)
                + pool.in_lanes;
        sample.load += (pool.queued + executing + pool.committing) as f32 / loops;
        sample.queued += pool.queued as f32 / loops;
        sample.logins += stats.logins;
    }
    sample
}
