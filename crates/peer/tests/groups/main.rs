//! Groups of real peers, with sockets and disks, in one process.

mod agreement;
mod formats;
mod group;
mod recovery;
mod strangers;
