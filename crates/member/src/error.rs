//! What can go wrong around a member, worded for its operator.

use std::io;
use std::path::Path;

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
}

/// Whether `reason`, from the system or from PostgreSQL, reports a lack of room on a disk. Asking the
/// disk afterwards is no substitute: whatever failed may have freed some room as it gave up.
pub(crate) fn is_out_of_space(reason: &str) -> bool {
    ["No space left on device", "Disk quota exceeded"].iter().any(|text| reason.contains(text))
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
        while let Some(cause) = source {
            if !text.contains(&cause.to_string()) {
                text = format!("{text}: {cause}");
            }
            source = cause.source();
        }
        Error::Failed(text)
    }
}
