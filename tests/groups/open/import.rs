//! Open bugs: import.
