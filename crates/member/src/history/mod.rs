//! What has happened lately, for the status page: a sample for each second, and a list of events.
//!
//! Both are worked out from successive statuses, so no other part reports anything for them, and a
//! state or a job that is over within a quarter of a second may be missed. They are kept in memory.

mod events;

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime};

use futures_util::future::join_all;
use interlock_gateway::{AbortCause, GatewayStats, LatencyStage};
use interlock_writeset::MemberId;
use parking_lot::Mutex;
use serde::Serialize;
use serde_json::{Value, json};

pub use self::events::{Event, EventKind};
use crate::error::failed;
use crate::member::Member;
use crate::peer_rpc::{self, PeerRequest};
use crate::{State, Status};

const LOOK_EVERY: Duration = Duration::from_millis(250);
const LOOKS_PER_SAMPLE: u64 = 4;
const SAMPLES_MAX: usize = 600;
const EVENTS_MAX: usize = 200;
const ANSWER_WAIT_MAX: Duration = Duration::from_secs(1);

const CONFLICT_CAUSES: [AbortCause; 5] = [
    AbortCause::Conflict,
    AbortCause::LocalConflict,
    AbortCause::Preempted,
    AbortCause::Fenced,
    AbortCause::SnapshotTooOld,
];

/// What this member's clients did in about one second.
#[derive(Clone, Debug, Serialize)]
struct Sample {
    /// These three are rates, for one second.
    commits: f32,
    conflicts: f32,
    shed: f32,
    /// How many commits fell into each bucket of the histogram of latencies.
    latency: Vec<u64>,
    /// Absent while PostgreSQL is down.
    lag: Option<u64>,
    /// The rate of the whole group's commits, while this member is online. Unlike a sum over the
    /// members, it does not lose the past of one that has restarted.
    group_commits: Option<f32>,
}

/// A member's recent samples and events, oldest first.
#[derive(Default)]
pub struct History {
    samples: Mutex<VecDeque<(Instant, Sample)>>,
    events: Mutex<VecDeque<(f64, Event)>>,
}

impl History {
    /// Adds an event that happens now.
    pub fn record(&self, event: Event) {
        let now = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
        push(&mut self.events.lock(), (now.as_secs_f64(), event), EVENTS_MAX);
    }

    /// The samples and the events of the last `seconds`, or all of them, as JSON. Samples have an age
    /// and not a time, so that those of different members line up whatever their clocks say.
    pub fn to_json(&self, seconds: Option<u64>) -> String {
        let limit = seconds.map_or(f64::MAX, |seconds| seconds as f64);
        let now = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs_f64();
        let with = |key: &str, time: f64, mut item: Value| {
            item[key] = ((time * 1e3).round() / 1e3).into();
            item
        };
        let samples = self.samples.lock().clone().into_iter();
        let samples = samples.map(|(at, sample)| (at.elapsed().as_secs_f64(), sample));
        let samples = samples.filter(|(age, _)| *age <= limit);
        let samples: Vec<_> = samples.map(|(age, it)| with("age", age, json!(it))).collect();
        let events = self.events.lock().clone().into_iter().filter(|(at, _)| now - at <= limit);
        let events: Vec<_> = events.map(|(at, it)| with("at", at, json!(it))).collect();
        json!({ "samples": samples, "events": events }).to_string()
    }
}

fn push<T>(ring: &mut VecDeque<T>, item: T, len_max: usize) {
    if ring.len() == len_max {
        ring.pop_front();
    }
    ring.push_back(item);
}

/// Fills the member's history for as long as it runs.
pub async fn keep(member: Arc<Member>) {
    let mut last = member.status();
    member.history.record(events::started(&last));
    let mut sampled = (Instant::now(), last.clone());
    let mut looks = tokio::time::interval(LOOK_EVERY);
    looks.set_missed_tick_behavior(tokio::time::MissedTickBehavior::Skip);
    for look in 1.. {
        looks.tick().await;
        let status = member.status();
        events::between(&last, &status).into_iter().for_each(|it| member.history.record(it));
        if look % LOOKS_PER_SAMPLE == 0 {
            let (since, before) = std::mem::replace(&mut sampled, (Instant::now(), status.clone()));
            let sample = sample(&before, &status, sampled.0 - since);
            push(&mut member.history.samples.lock(), (sampled.0, sample), SAMPLES_MAX);
        }
        last = status;
    }
}

fn sample(earlier: &Status, status: &Status, time: Duration) -> Sample {
    let (before, now) = (&earlier.gateway, &status.gateway);
    let certified = |it: &Status| {
        it.replication.as_ref().filter(|_| it.state == State::Online).map(|it| it.tally.commits)
    };
    let certified = certified(status).zip(certified(earlier)).and_then(|(a, b)| a.checked_sub(b));
    let rate = |count: &dyn Fn(&GatewayStats) -> u64| {
        (count(now).saturating_sub(count(before)) as f32 / time.as_secs_f32()).round()
    };
    let aborts = |stats: &GatewayStats, causes: &[AbortCause]| {
        causes.iter().filter_map(|cause| stats.aborts.get(cause)).sum()
    };
    let counts = |stats: &GatewayStats| {
        stats.latency.get(&LatencyStage::Commit).map(|it| it.counts).unwrap_or_default()
    };
    let latency = counts(now).into_iter().zip(counts(before));
    Sample {
        commits: rate(&|stats| stats.commits),
        conflicts: rate(&|stats| aborts(stats, &CONFLICT_CAUSES)),
        shed: rate(&|stats| aborts(stats, &[AbortCause::Shed])),
        latency: latency.map(|(now, before)| now.saturating_sub(before)).collect(),
        group_commits: certified.map(|count| (count as f32 / time.as_secs_f32()).round()),
        lag: status.replication.as_ref().map(|_| status.lag),
    }
}

/// The history of each member that answers, by its id, as JSON.
pub async fn of_group(member: &Member, seconds: Option<u64>) -> String {
    let ask = async |id: MemberId| {
        let request = PeerRequest::History { seconds };
        let json: String = match id == member.config.id {
            true => member.history.to_json(seconds),
            false => {
                peer_rpc::receive(&mut peer_rpc::request(&member.peer()?, id, request).await?)
                    .await?
            }
        };
        Ok((id.to_string(), serde_json::from_str(&json).map_err(failed("understand it"))?))
    };
    let members = member.others().into_iter().chain([member.config.id]);
    let answers = join_all(members.map(|id| peer_rpc::within(ANSWER_WAIT_MAX, ask(id)))).await;
    Value::Object(answers.into_iter().flatten().collect()).to_string()
}
