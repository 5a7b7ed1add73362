//! Open bugs: read committed.
