//! The one version number for everything that members store or say to one another.
//!
//! formats/README.md says what a format covers, and how to add one.

/// The newest format that this build knows.
pub const FORMAT: u32 = 11;

/// The first format that is upgraded while the group runs. A member brings an earlier one up to this
/// when it starts, and only the log raises it further. It never changes.
pub const FORMAT_ROLLING: u32 = 10;

/// The oldest format whose data directories this build opens in place. It must never be raised.
pub const FORMAT_OLDEST: u32 = 5;
