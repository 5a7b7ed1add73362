//! Open bugs: lock holders.
