//! The format of a release that does not exist. The tests of rolling upgrades build it as
//! `interlock-next`, and it shows how to change a format.
//!
//! Each command in the log ends in a checksum, which today's build cannot read. The member adds a view.

use bytes::Bytes;
use interlock_writeset::FORMAT;

/// Appends the checksum, but only once the group has raised its format.
pub fn add_checksum(command: Bytes, format: u32) -> Bytes {
    match format > FORMAT {
        true => [&command[..], &crc32c::crc32c(&command).to_le_bytes()].concat().into(),
        false => command,
    }
}

/// Takes the checksum off a command that has one.
pub fn strip_checksum(bytes: &[u8]) -> &[u8] {
    let parts = bytes.split_last_chunk();
    let checked = parts.filter(|(command, sum)| crc32c::crc32c(command).to_le_bytes() == **sum);
    checked.map_or(bytes, |(command, _)| command)
}
