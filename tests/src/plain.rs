//! A PostgreSQL without Interlock, to compare a group with.

use interlock_dev::PlainPostgres;
use tempfile::TempDir;

use crate::scratch_dir;

/// It runs at the isolation level that an optimistic group gives.
pub struct Plain {
    server: PlainPostgres,
    pub url: String,
    _dir: TempDir,
}

impl Plain {
    pub fn start() -> Self {
        let dir = scratch_dir();
        let switches = ["--default_transaction_isolation=repeatable read"];
        let server = PlainPostgres::start(dir.path(), &switches).expect("PostgreSQL did not start");
        Self { url: server.url("postgres"), server, _dir: dir }
    }

    /// Has it turn new clients away with `57P03`, for as long as an old one stays.
    pub fn begin_shutdown(&self) {
        self.server.begin_shutdown().expect("it is running");
    }
}
