//! The release of PostgreSQL on which a statement ran. It is replayed on no other, since a minor
//! release can change what a statement does without making it fail.
//!
//! A statement names its release among its settings, from format 11 on.

use interlock_changes::schema::{Setting, Statement};
use interlock_link::{Attempt, EARLIER_RELEASE_SQLSTATE, MISSING_FILE_SQLSTATE, Release};
use pgrx::{PgSqlErrorCode, pg_sys};

use crate::pg::backend::Local;
use crate::pg::error::{fail, fail_with};
use crate::pg::settings::MEMBER_ID;
use crate::pg::tree::word;

/// PostgreSQL knows no such setting.
pub const SETTING: &str = "interlock.postgres_release";

const FIRST_FORMAT: u32 = 11;

/// Only a job's worker has other members to fall back on. A restore has none.
pub static ALLOWS_EARLIER: Local<bool> = Local::new(true);

fn own() -> Release {
    // SAFETY: every version has this setting, and the value is read at once.
    let version =
        word(unsafe { pg_sys::GetConfigOption(c"server_version".as_ptr(), false, false) });
    Release::parse(version).expect("PostgreSQL knows its version")
}

pub fn setting(format: u32) -> Option<Setting> {
    let (name, value) = (SETTING.into(), own().to_string());
    (format >= FIRST_FORMAT).then_some(Setting { name, value, needs_superuser: false })
}

/// Fails the replay of a statement that ran on another release.
pub fn require(statement: &Statement, attempt: Attempt) {
    let named = statement.settings.current.iter().find(|it| it.name == SETTING);
    let Some(origin) = named.and_then(|it| Release::parse(&it.value)) else { return };
    let own = own();
    if own != origin && attempt == Attempt::Trial {
        let member = MEMBER_ID.get();
        fail(
            PgSqlErrorCode::ERRCODE_OBJECT_NOT_IN_PREREQUISITE_STATE,
            format!(
                "could not change the schema on PostgreSQL {origin} while member {member} runs \
                 {own}; finish the update on all members first"
            ),
        );
    } else if own < origin {
        fail_with(MISSING_FILE_SQLSTATE, &format!("a schema change needs PostgreSQL {origin}"));
    } else if own > origin && !ALLOWS_EARLIER.get() {
        let message =
            format!("a schema change ran on PostgreSQL {origin}, and this member runs {own}");
        fail_with(EARLIER_RELEASE_SQLSTATE, &message);
    }
}
