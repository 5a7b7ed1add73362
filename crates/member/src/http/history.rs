//! The group's counters over the last minutes, so that the status page opens with its charts filled.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use interlock_gateway::Stage;
use parking_lot::Mutex;
use serde_json::{Value, json};

use crate::Listing;
use crate::member::Member;

/// Each reading visits every member.
const READ_EVERY: Duration = Duration::from_secs(10);

/// Five minutes, which is what the charts span.
const READINGS_MAX: usize = 30;

/// Readings as JSON, oldest first.
#[derive(Default)]
pub struct History(Mutex<VecDeque<(Instant, String)>>);

impl History {
    /// Takes readings for as long as the member runs.
    pub async fn keep(&self, member: &Member) {
        loop {
            tokio::time::sleep(READ_EVERY).await;
            let at = Instant::now();
            let reading = Value::from_iter(member.group().await.into_iter().map(charted));
            let mut readings = self.0.lock();
            if readings.len() == READINGS_MAX {
                readings.pop_front();
            }
            readings.push_back((at, reading.to_string()));
        }
    }

    /// Each reading has an age in seconds and not a time, since the browser has a clock of its own.
    pub fn to_json(&self) -> String {
        let dated = |(at, members): &(Instant, String)| {
            format!(r#"{{"age":{:.3},"members":{members}}}"#, at.elapsed().as_secs_f64())
        };
        format!("[{}]", Vec::from_iter(self.0.lock().iter().map(dated)).join(","))
    }
}

/// The part of a listing that the charts are drawn from.
fn charted(Listing { id, status }: Listing) -> Value {
    let status = status.map(|status| {
        let latency = json!({"commit": status.gateway.latency.get(&Stage::Commit)});
        let (commits, aborts) = (status.gateway.commits, status.gateway.aborts);
        json!({
            "pid": status.pid,
            "lag": status.lag,
            "replication": status.replication.is_some(),
            "gateway": {"commits": commits, "aborts": aborts, "latency": latency},
        })
    });
    json!({"id": id, "status": status})
}
