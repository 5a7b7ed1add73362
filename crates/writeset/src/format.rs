//! The one version number that covers everything that members store or say to one another.

use std::fmt;

use serde::{Deserialize, Serialize};

/// A version of all formats together: the messages, the log, the files on disk, the extension's SQL
/// objects and the rules of certification. A group uses one at a time, and it never goes down.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(transparent)]
pub struct FormatVersion(pub u16);

impl FormatVersion {
    /// That of release 0.2.0.
    pub const FIRST: Self = Self(1);
}

impl Default for FormatVersion {
    fn default() -> Self {
        Self::FIRST
    }
}

impl fmt::Display for FormatVersion {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

/// The format versions that one build of Interlock can read and write.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct FormatRange {
    pub oldest: FormatVersion,
    pub newest: FormatVersion,
}

impl FormatRange {
    /// Fails unless `format` is in the range.
    pub fn check(self, format: FormatVersion) -> Result<(), UnsupportedFormat> {
        match (self.oldest..=self.newest).contains(&format) {
            true => Ok(()),
            false => Err(UnsupportedFormat { format, supported: self }),
        }
    }
}

impl fmt::Display for FormatRange {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.oldest == self.newest {
            true => write!(f, "only format {}", self.oldest),
            false => write!(f, "formats {} to {}", self.oldest, self.newest),
        }
    }
}

/// This build has met a format that it does not support. Its text follows the words "it is in".
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub struct UnsupportedFormat {
    pub format: FormatVersion,
    pub supported: FormatRange,
}

impl UnsupportedFormat {
    /// Whether the build is too old for the format, and not the format too old for the build.
    pub fn needs_newer_build(self) -> bool {
        self.format > self.supported.newest
    }
}

impl fmt::Display for UnsupportedFormat {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { format, supported } = self;
        write!(f, "format {format}, and this release of Interlock supports {supported}; ")?;
        match self.needs_newer_build() {
            true => write!(f, "install a newer release, since a finalized upgrade is never undone"),
            false => write!(
                f,
                "run a release that supports formats {format} and {} until that upgrade is finalized",
                format.0.saturating_add(1)
            ),
        }
    }
}
