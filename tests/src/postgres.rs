//! Which PostgreSQL the tests run on, and what they must say differently for it. `scripts/with-postgres` chooses it.

use std::process::Command;
use std::sync::LazyLock;

use crate::{Session, SqlError, run};

/// The major version, such as 18.
pub fn postgres_major() -> u32 {
    static MAJOR: LazyLock<u32> = LazyLock::new(|| {
        let version = pg_config("--version");
        let number =
            version.split(|letter: char| !letter.is_ascii_digit()).find(|it| !it.is_empty());
        number.and_then(|it| it.parse().ok()).expect("a version has a number")
    });
    *MAJOR
}

/// What `pg_config` answers to one option.
pub fn pg_config(option: &str) -> String {
    run(Command::new("pg_config").arg(option)).succeeds().trim().into()
}

/// The statement that has every query run in a parallel worker if it can.
pub fn force_parallel_mode() -> &'static str {
    if postgres_major() < 16 {
        "SET force_parallel_mode = on"
    } else {
        "SET debug_parallel_query = on"
    }
}

/// The internal name of `pg_read_file(text, int8, int8, bool)`.
pub fn read_file_symbol() -> &'static str {
    if postgres_major() < 16 { "pg_read_file_v2" } else { "pg_read_file_off_len_missing" }
}

/// Asserts that an index is not created, because one of its functions needs a search path. Returns our
/// refusal, unless PostgreSQL has missed the name first: from 17 on it too builds without the path.
#[track_caller]
pub fn fails_for_its_path(session: &Session, sql: &str) -> Option<SqlError> {
    let error = session.try_run(sql).expect_err(sql);
    if postgres_major() >= 17 && ["42883", "42704", "42P01"].contains(&&*error.code) {
        return None;
    }
    assert_eq!(error.code, "0A000", "{sql}: {error:?}");
    Some(error)
}
