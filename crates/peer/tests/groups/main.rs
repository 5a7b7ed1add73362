//! Groups of real peers, with sockets and disks, in one process.

mod agreement;
mod group;
mod recovery;
mod strangers;
