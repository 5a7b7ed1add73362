//! Open bugs: hangs.
