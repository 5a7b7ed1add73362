//! What can go wrong around a member, worded for its operator.

use std::io;
use std::path::Path;

use tokio_postgres::error::{DbError, SqlState};

pub type Result<T, E = Error> = std::result::Result<T, E>;

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error("invalid settings: {0}")]
    Settings(String),
    /// The operating system said no.
    #[error("could not {action}: {cause}")]
    Io { action: String, cause: io::Error },
    /// Trying again will not help until the operator changes something.
    #[error("{0}")]
    Refused(String),
    /// PostgreSQL or another member let us down. It may work next time.
    #[error("{0}")]
    Failed(String),
    /// The same, with an error from PostgreSQL that a sound database does not give.
    #[error("{0}")]
    Unsound(String),
}

/// Whether `reason`, from the system or from PostgreSQL, reports a lack of room on a disk. Asking the
/// disk afterwards is no substitute: whatever failed may have freed some room as it gave up.
pub(crate) fn is_out_of_space(reason: &str) -> bool {
    ["No space left on device", "Disk quota exceeded"].iter().any(|text| reason.contains(text))
}

/// Whether `reason` reports a state of the machine that may pass, and no mistake in the settings.
pub(crate) fn may_pass(reason: &str) -> bool {
    let troubles = [
        "Input/output error",
        "Read-only file system",
        "Structure needs cleaning",
        "Too many open files in system",
    ];
    is_out_of_space(reason) || troubles.iter().any(|text| reason.contains(text))
}

/// Says what was being done when a call failed.
pub(crate) trait Context<T>: Sized {
    /// `action` completes "could not ...".
    fn doing(self, action: impl Into<String>) -> Result<T>;

    fn on(self, verb: &str, path: &Path) -> Result<T> {
        self.doing(format!("{verb} \"{}\"", path.display()))
    }
}

impl<T> Context<T> for io::Result<T> {
    fn doing(self, action: impl Into<String>) -> Result<T> {
        self.map_err(|cause| Error::Io { action: action.into(), cause })
    }
}

/// For the errors of libraries and of the other parts, which the member only reports.
pub(crate) fn failed<E: std::error::Error>(action: &str) -> impl FnOnce(E) -> Error {
    move |error| {
        let mut text = format!("could not {action}: {error}");
        let mut source = error.source();
        let is_unsound = source.and_then(|it| it.downcast_ref()).is_some_and(blames_database);
        while let Some(cause) = source {
            if !text.contains(&cause.to_string()) {
                text = format!("{text}: {cause}");
            }
            source = cause.source();
        }
        if is_unsound { Error::Unsound(text) } else { Error::Failed(text) }
    }
}

/// For the member's own statements: corruption, or a file, a role or an object that is missing.
fn blames_database(error: &DbError) -> bool {
    let is_library = error.routine().is_some_and(|routine| routine.contains("load_"));
    let classes = ["28", "3D", "42", "58", "XX"];
    // The name comes from the settings. A database that has lost its directory gets a detail.
    let is_misspelt = *error.code() == SqlState::INVALID_CATALOG_NAME && error.detail().is_none();
    !is_library
        && !is_misspelt
        && classes.iter().any(|class| error.code().code().starts_with(class))
}
