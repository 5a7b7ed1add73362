//! Open bugs: slow members.
