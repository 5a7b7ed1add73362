//! What can run beside the cells. Each module has a workload's statements, their SQL, and the
//! rule by which a client draws them. `check/` has a module of the same name for each.

pub mod bookings;
pub mod feed;
pub mod lists;
pub mod locks;
pub mod mutexes;
pub mod restore;
pub mod schema;

use clap::ValueEnum;

#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum Workload {
    /// Reads and writes of versioned rows. They measure progress, so they always run
    Cells,
    /// Exclusion constraints, unique keys and foreign keys, on rows that are also being updated
    Bookings,
    /// Rows that are locked and not changed, explicitly and implicitly
    Locks,
    /// Columns, indexes and tables that come and go, alone and together with rows
    Schema,
    /// A backup under load, on which a new group is founded at the end
    Restore,
    /// Advisory, row and table locks, each of which guards rows that nothing else protects
    Mutexes,
    /// SERIALIZABLE transactions, which read lists and append to them
    Serializable,
    /// Consumers of the change feed, which move from member to member
    Feed,
    /// Many clients that send whole transactions to the hot cells without a pause, and so form convoys
    Crowd,
}

impl Workload {
    /// A crowd would leave the others few turns at the hot cells.
    pub const BY_DEFAULT: &[Self] = &[
        Self::Cells,
        Self::Bookings,
        Self::Locks,
        Self::Schema,
        Self::Restore,
        Self::Mutexes,
        Self::Feed,
    ];
}
