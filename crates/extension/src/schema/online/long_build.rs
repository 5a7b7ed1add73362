//! The process in which a build goes on that was too long for the [worker](super::worker), so that it keeps no other work waiting.

use std::time::Duration;

use pgrx::bgworkers::{BackgroundWorkerBuilder, BackgroundWorkerStatus, DynamicBackgroundWorker};
use pgrx::pg_guard;
use pgrx::pg_sys::{Datum, Oid};

use super::worker;

/// One turn at one index.
pub struct LongBuild {
    pub index: Oid,
    process: DynamicBackgroundWorker,
}

impl LongBuild {
    /// Gives nothing if PostgreSQL has no process to spare.
    pub fn start(index: Oid, turn: Duration) -> Option<Self> {
        let builder = BackgroundWorkerBuilder::new("interlock long build")
            .set_library("interlock")
            .set_function("interlock_long_build")
            .set_argument(Some(Datum::from(turn.as_secs() << 32 | u64::from(index.to_u32()))))
            .enable_spi_access();
        Some(Self { index, process: builder.load_dynamic().ok()? })
    }

    pub fn has_ended(&self) -> bool {
        matches!(self.process.pid(), Err(BackgroundWorkerStatus::Stopped))
    }
}

#[unsafe(no_mangle)]
#[pg_guard]
pub extern "C-unwind" fn interlock_long_build(argument: Datum) {
    let (seconds, index) = (argument.value() as u64 >> 32, Oid::from(argument.value() as u32));
    worker::connect();
    worker::report(index, worker::finish_within(index, Duration::from_secs(seconds)));
}
