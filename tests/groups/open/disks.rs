//! Open bugs: disks.
