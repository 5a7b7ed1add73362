//! A release of PostgreSQL. Two of one major version can store values differently, and give one statement different effects.

use std::fmt;

/// A worker's error for a committed schema change that ran on an earlier release than its own.
/// pgrx keeps only codes that it knows, and PostgreSQL gives this one only as it starts.
pub const EARLIER_RELEASE_SQLSTATE: &str = "F0001";

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Release {
    pub major: u32,
    pub minor: u32,
}

impl Release {
    /// Reads a text such as `17.2 (Debian 17.2-1)`. A beta counts as the first release.
    pub fn parse(version: &str) -> Option<Self> {
        let number = |text: &str| text.split(|it: char| !it.is_ascii_digit()).next()?.parse().ok();
        let word = version.split_whitespace().next()?;
        let minor = word.split_once('.').map_or(Some(0), |(_, minor)| number(minor))?;
        Some(Self { major: number(word)?, minor })
    }
}

impl fmt::Display for Release {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}.{}", self.major, self.minor)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn releases_are_read_as_numbers() {
        let releases = ["15.9\n", "15.20 (Debian 15.20-0+deb12u1)", "18beta1 (1.2)", "18.1-custom"];
        let releases = releases.map(|it| Release::parse(it).unwrap());
        assert_eq!(releases.map(|it| it.to_string()), ["15.9", "15.20", "18.0", "18.1"]);
        assert!(releases.is_sorted());
        assert_eq!(Release::parse(""), None);
    }
}
