//! Which PostgreSQL the tests run on. `scripts/with-postgres` chooses it.

use std::process::Command;
use std::sync::LazyLock;

use crate::run;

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
