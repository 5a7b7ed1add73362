//! The files of WAL that wait to be archived, and their names.
//!
//! PostgreSQL marks each finished file as `.ready` in `archive_status`, and keeps it until that mark
//! is `.done`. With no `archive_command`, it leaves the step between to us.

use std::fs;
use std::io::ErrorKind;
use std::path::PathBuf;

use crate::error::{Context, Result};
use crate::storage::files::in_background;

/// A directory `pg_wal`.
#[derive(Clone)]
pub struct WalQueue(pub PathBuf);

impl WalQueue {
    /// The names of the files that wait, oldest first.
    pub async fn ready(&self) -> Result<Vec<String>> {
        let marks = self.0.join("archive_status");
        in_background(move || {
            let entries = fs::read_dir(&marks).on("read", &marks)?.flatten();
            let name = |entry: fs::DirEntry| {
                Some(entry.file_name().to_str()?.strip_suffix(".ready")?.to_owned())
            };
            let mut names: Vec<_> = entries.filter_map(name).collect();
            names.sort();
            Ok(names)
        })
        .await
    }

    /// Lets PostgreSQL recycle these files.
    pub async fn release(&self, names: Vec<String>) -> Result<()> {
        let queue = self.clone();
        in_background(move || names.iter().try_for_each(|name| queue.release_now(name))).await
    }

    /// The same for one file, on a thread that may block.
    pub fn release_now(&self, name: &str) -> Result<()> {
        match fs::rename(self.mark(name, "ready"), self.mark(name, "done")) {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
            renamed => renamed.on("rename", &self.mark(name, "ready")),
        }
    }

    /// Whether this file is still here.
    pub fn has(&self, name: &str) -> bool {
        self.0.join(name).exists()
    }

    /// Whether this file has been archived, or given up.
    pub fn has_released(&self, name: &str) -> bool {
        self.mark(name, "done").exists() || !self.has(name)
    }

    fn mark(&self, name: &str, state: &str) -> PathBuf {
        self.0.join(format!("archive_status/{name}.{state}"))
    }
}

/// Converts between the numbers and the names of one timeline's segments.
#[derive(Clone, Copy)]
pub struct Segments {
    pub timeline: u32,
    pub bytes: u64,
}

impl Segments {
    /// The timeline and the number of the segment with this name, if segments have this size.
    pub fn parse(name: &str, bytes: u64) -> Option<(Self, u64)> {
        let field = |at: usize| u32::from_str_radix(name.get(at..at + 8)?, 16).ok();
        let number = (u64::from(field(8)?) << 32).checked_div(bytes)? + u64::from(field(16)?);
        Some((Self { timeline: field(0)?, bytes }, number))
    }

    pub fn name(self, number: u64) -> String {
        let each = (1 << 32) / self.bytes;
        format!("{:08X}{:08X}{:08X}", self.timeline, number / each, number % each)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_next_segment_carries_into_the_middle_of_the_name() {
        let next = |name, bytes| Segments::parse(name, bytes).map(|(all, it)| all.name(it + 1));
        assert_eq!(next("0000000200000007000000FF", 16 << 20).unwrap(), "000000020000000800000000");
        assert_eq!(next("000000010000000000000003", 1 << 30).unwrap(), "000000010000000100000000");
        assert_eq!(next("00000002.history", 16 << 20), None);
    }
}
