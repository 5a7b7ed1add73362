//! Open bugs: snapshots.
