//! Open bugs: rights.
