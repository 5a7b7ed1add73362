//! Open bugs: recovery.
