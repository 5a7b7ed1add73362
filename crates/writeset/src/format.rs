//! The one version number for everything that members store or say to one another.
//!
//! docs/upgrading.md says what a format covers, and how to add one.

/// The format that this build writes and speaks.
pub const FORMAT: u32 = 9;

/// The oldest format whose data directories this build opens in place. It must never be raised.
pub const FORMAT_OLDEST: u32 = 5;
