//! A PostgreSQL without Interlock, to compare a group with.

use interlock_dev::PlainPostgres;
use tempfile::TempDir;

use crate::scratch_dir;

pub struct Plain {
    server: PlainPostgres,
    pub url: String,
    _dir: Option<TempDir>,
}

impl Plain {
    /// It runs at the isolation level that an optimistic group gives.
    pub fn start() -> Self {
        Self::start_with(&["--default_transaction_isolation=repeatable read"])
    }

    /// One that can publish and subscribe, and whose subscriptions soon try again.
    pub fn publisher() -> Self {
        Self::start_with(&[
            "--wal_level=logical",
            "--wal_retrieve_retry_interval=100ms",
            "--timezone=UTC",
        ])
    }

    fn start_with(switches: &[&str]) -> Self {
        let dir = scratch_dir();
        let server = PlainPostgres::start(dir.path(), switches).expect("PostgreSQL did not start");
        Self { url: server.url("postgres"), server, _dir: Some(dir) }
    }

    /// Serves a data directory that exists, under its own settings. `login` is as in a URL.
    pub fn start_on(data: &std::path::Path, login: &str, database: &str) -> Self {
        let server = PlainPostgres::start_on(data, &[]).expect("PostgreSQL did not start");
        Self { url: server.url(database).replacen("plain", login, 1), server, _dir: None }
    }

    /// Shuts down with a checkpoint.
    pub fn shut_down(self) {
        self.server.shut_down().expect("it is running");
    }

    /// Has it turn new clients away with `57P03`, for as long as an old one stays.
    pub fn begin_shutdown(&self) {
        self.server.begin_shutdown().expect("it is running");
    }
}
