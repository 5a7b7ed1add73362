//! Decides what to do about rows that many want at once. It is all advice: a wrong guess costs a
//! wait or an abort, and only the certifier decides. `README.md` has the argument.

mod convoy_queues;
mod escalation;
mod fingerprints;
mod heat;
mod lock_queues;
mod pace;
mod row_queue;
mod run_times;
mod starvation;
mod waste;
mod writers;

pub use convoy_queues::{Conductor, Lines};
pub use escalation::{Enclosure, FenceEscalation};
pub use fingerprints::{Fingerprint, Fingerprints};
pub use heat::{COOLS_AFTER, Heat, Retry};
pub use lock_queues::{LockQueues, LockWaiter};
pub use pace::Pace;
pub use run_times::{RUN_TIME_MAX, TimedRun};
pub use starvation::{PLACE_PATIENCE, Starvation};
pub use waste::RunYield;
