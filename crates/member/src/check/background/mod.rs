//! Compares the members' data in the background, a slice at a time.
//!
//! The leader goes through the schema and then through each table in the order of its key. Each
//! slice has a mark and a snapshot of its own (`round`), and is followed by a rest that keeps the
//! reading within a budget. `progress` decides what comes next. The other members copy the leader's
//! progress, and all keep it in a file, so that any of them can go on from there.

mod progress;
mod reader;
mod round;

use std::fs::File;
use std::io::Write;
use std::os::unix::fs::OpenOptionsExt;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant, SystemTime};

use interlock_peer::PeerStream;
use interlock_replicator::ServiceState;
use interlock_writeset::MemberId;
use parking_lot::Mutex;
pub use progress::{Difference, Pass};
use progress::{Progress, Step};
pub use round::take_part;
use serde::{Deserialize, Serialize};

use crate::State;
use crate::data_dir::DataDir;
use crate::error::{Result, failed};
use crate::member::Member;
use crate::peer_rpc::{self, GREETING_WAIT_MAX, PeerRequest, receive, send, within};

/// The file in the data directory. Losing it costs only a new start.
const FILE: &str = "comparison.json";

/// However small the slices, marks come no closer than this.
const SLICE_TIME_MIN: Duration = Duration::from_millis(500);

/// A member that has not been heard for this long is not asked.
const SILENCE_MAX: Duration = Duration::from_secs(2);

/// However large the budget, a member reads for at most one part in this many of the time.
const DUTY_DIVISOR: u32 = 4;

/// These three are shortened to `comparison.interval_s` if that is less. A member leads no comparison
/// until it has been online for the first. A difference is looked at again after the second, and a
/// follower asks for the leader's progress after the third.
const SETTLING_SECONDS: u64 = 60;
const RECHECK_SECONDS: u64 = 60;
const EXCHANGE_SECONDS: u64 = 5;

/// The comparison's part of a member's status. It holds no row data.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct ComparisonStatus {
    pub is_on: bool,
    pub differences: Vec<Difference>,
    /// The pass that is running, and the table that it has reached.
    pub pass: Option<Pass>,
    pub reached: Option<String>,
    pub last_pass: Option<Pass>,
    /// What this member has read since its process started, and for how long marks have held up
    /// its appliers.
    pub read_bytes: u64,
    pub pause_micros: u64,
}

/// A member's copy of the comparison's progress.
pub struct Comparison {
    path: PathBuf,
    progress: Mutex<Progress>,
    read_bytes: AtomicU64,
    /// Held while this member takes part in a slice.
    reading: tokio::sync::Mutex<()>,
}

impl Comparison {
    /// Goes on from the file in the data directory, if that can be read.
    pub fn load(dir: &DataDir) -> Self {
        let path = dir.path(FILE);
        let saved = std::fs::read(&path).ok().and_then(|it| serde_json::from_slice(&it).ok());
        let progress = Mutex::new(saved.unwrap_or_default());
        Self { path, progress, read_bytes: AtomicU64::new(0), reading: Default::default() }
    }

    /// Each difference with its details, which include row data.
    pub fn detailed_differences(&self) -> Vec<(Difference, Vec<String>)> {
        self.progress.lock().detailed_differences()
    }

    fn count_read(&self, bytes: u64) {
        self.read_bytes.fetch_add(bytes, Relaxed);
    }

    fn to_json(&self) -> String {
        serde_json::to_string(&*self.progress.lock()).expect("progress is plain data")
    }

    /// Keeps `new` unless the present copy is as recent, and logs the differences that it changes.
    async fn adopt(&self, new: Progress) {
        let old = {
            let mut present = self.progress.lock();
            if new.serial <= present.serial {
                return;
            }
            std::mem::replace(&mut *present, new.clone())
        };
        for it in new.differences().filter(|it| !old.differences().any(|old| old.is_like(it))) {
            let Difference { object, range, minority, position } = it;
            let minority: Vec<_> = minority.iter().map(|id| id.0).collect();
            tracing::error!(object, range, ?minority, %position, "the members' data differs");
        }
        for it in old.differences().filter(|it| !new.differences().any(|new| new.is_about(it))) {
            tracing::info!(object = it.object, range = it.range, "the members' data agrees again");
        }
        // It is not flushed, since the log's flushes would queue behind it.
        let (path, json) = (self.path.clone(), self.to_json());
        let save = move || {
            let draft = path.with_extension("new");
            let _ = std::fs::remove_file(&draft);
            // It holds keys, which are row data.
            let mut file = File::options().write(true).create_new(true).mode(0o600).open(&draft)?;
            file.write_all(json.as_bytes())?;
            std::fs::rename(draft, path)
        };
        if let Ok(Err(error)) = tokio::task::spawn_blocking(save).await {
            tracing::debug!(%error, "could not save the comparison's progress");
        }
    }

    async fn adopt_json(&self, json: &str) -> Result<()> {
        self.adopt(serde_json::from_str(json).map_err(failed("understand its progress"))?).await;
        Ok(())
    }
}

/// What the status shows of the comparison.
pub fn status(member: &Member) -> ComparisonStatus {
    let progress = member.comparison.progress.lock();
    ComparisonStatus {
        is_on: member.config.comparison.rate.0 > 0,
        differences: progress.differences().cloned().collect(),
        pass: progress.pass.clone(),
        reached: progress.subject().map(ToString::to_string),
        last_pass: progress.last_pass.clone(),
        read_bytes: member.comparison.read_bytes.load(Relaxed),
        pause_micros: member.marks.pause_micros(),
    }
}

/// Leads the comparison while this member leads, and otherwise follows it.
pub async fn keep_comparing(member: Arc<Member>) {
    let interval = member.config.comparison.interval_s;
    let at_most = |seconds: u64| Duration::from_secs(seconds.min(interval).max(1));
    let mut online_since = Instant::now();
    loop {
        if member.state() != State::Online {
            online_since = Instant::now();
        }
        let leader = member.peer().ok().and_then(|peer| peer.status().borrow().leader);
        let may_lead = member.config.comparison.rate.0 > 0
            && online_since.elapsed() >= at_most(SETTLING_SECONDS);
        let rest = match leader {
            Some(leader) if leader != member.config.id => {
                within(GREETING_WAIT_MAX, exchange(&member, leader)).await.map(|()| None)
            }
            Some(_) if may_lead => take_step(&member).await,
            _ => Ok(None),
        };
        let rest = rest.inspect_err(|error| tracing::debug!(%error, "could not compare the data"));
        tokio::time::sleep(rest.ok().flatten().unwrap_or(at_most(EXCHANGE_SECONDS))).await;
    }
}

/// Takes the step that is due, if any is, and returns how long to rest after it.
async fn take_step(member: &Member) -> Result<Option<Duration>> {
    let (settings, comparison) = (&member.config.comparison, &member.comparison);
    let heard = member.replicator()?.stats().others;
    let online = heard.iter().filter(|it| it.service_state == ServiceState::Online);
    let others: Vec<_> =
        online.filter(|it| it.silent_for < SILENCE_MAX).map(|it| it.member).collect();
    let mut progress = comparison.progress.lock().clone();
    progress.serial += 1;
    if member.others().is_empty() && progress.differences().next().is_some() {
        comparison.adopt(Progress::afresh(progress.serial)).await;
    }
    let recheck = RECHECK_SECONDS.min(settings.interval_s).max(1);
    let due = progress.due(unix_time(), settings.interval_s, recheck);
    let Some(step) = due.filter(|_| !others.is_empty()) else { return Ok(None) };
    let (began, read_before) = (Instant::now(), comparison.read_bytes.load(Relaxed));
    let reading_time = match step {
        Step::FindTableAfter(subject) => {
            progress.enter(reader::table_after(member, &subject).await?, unix_time());
            comparison.adopt(progress).await;
            return Ok(Some(Duration::ZERO));
        }
        Step::Compare(slice) => {
            let (outcome, time) = round::lead(member, &others, &slice).await;
            progress.advance(outcome, unix_time());
            if progress.suspected.is_some() {
                let object = slice.subject.to_string();
                tracing::info!(object, "a slice seems to differ, and will be compared again");
            }
            time
        }
        Step::Recheck(at, slice) => {
            let (outcome, time) = round::lead(member, &others, &slice).await;
            progress.recheck(at, outcome, unix_time());
            time
        }
    };
    let bytes = comparison.read_bytes.load(Relaxed) - read_before;
    let paid_off = Duration::from_secs_f64(bytes as f64 / settings.rate.0 as f64);
    let least = SLICE_TIME_MIN * progress.failures.max(1);
    comparison.adopt(progress).await;
    Ok(Some(paid_off.max(least).max(reading_time * DUTY_DIVISOR).saturating_sub(began.elapsed())))
}

/// Sends this member's progress to the leader, and takes the leader's. The more recent wins on both,
/// so a new leader that has been away goes on from where the group was.
async fn exchange(member: &Member, leader: MemberId) -> Result<()> {
    let mut stream = peer_rpc::request(&member.peer()?, leader, PeerRequest::Comparison).await?;
    send(&mut stream, &member.comparison.to_json()).await?;
    member.comparison.adopt_json(&receive::<String>(&mut stream).await?).await
}

/// The leader's side of an [`exchange`].
pub async fn answer_exchange(member: &Member, mut stream: PeerStream) -> Result<()> {
    let theirs: String = within(GREETING_WAIT_MAX, receive(&mut stream)).await?;
    member.comparison.adopt_json(&theirs).await?;
    within(GREETING_WAIT_MAX, send(&mut stream, &member.comparison.to_json())).await
}

/// The present time in Unix seconds.
pub fn unix_time() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs()
}

#[cfg(test)]
mod format_tests {
    #[test]
    fn the_format_is_as_recorded() {
        interlock_golden::json::<super::Progress>("comparison-progress");
    }
}
