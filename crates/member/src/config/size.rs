//! Amounts of bytes, written as PostgreSQL writes them.

use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Serialize};

const UNITS: [(&str, u32); 5] = [("TB", 40), ("GB", 30), ("MB", 20), ("kB", 10), ("B", 0)];

/// A number of bytes, written with a unit: `"512MB"`. Units are powers of 1024.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct Size(pub u64);

impl Size {
    pub const fn megabytes(count: u64) -> Self {
        Self(count << 20)
    }

    pub const fn gigabytes(count: u64) -> Self {
        Self(count << 30)
    }

    /// For people: one decimal in the largest unit that fits.
    pub fn rounded(self) -> String {
        match UNITS[..4].iter().find(|(_, shift)| self.0 >> shift > 0) {
            Some((unit, shift)) => format!("{:.1} {unit}", self.0 as f64 / (1u64 << shift) as f64),
            None => format!("{} B", self.0),
        }
    }
}

#[derive(Debug, thiserror::Error)]
#[error("invalid size \"{0}\": write a whole number and one of B, kB, MB, GB or TB")]
pub struct InvalidSize(String);

impl FromStr for Size {
    type Err = InvalidSize;

    fn from_str(text: &str) -> Result<Self, InvalidSize> {
        let bytes = UNITS.iter().find_map(|(unit, shift)| {
            text.strip_suffix(unit)?.trim().parse::<u64>().ok()?.checked_mul(1 << shift)
        });
        bytes.map(Self).ok_or_else(|| InvalidSize(text.to_owned()))
    }
}

impl fmt::Display for Size {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let exact = UNITS.iter().find(|(_, shift)| self.0.trailing_zeros() >= *shift);
        let (unit, shift) = exact.expect("every size is a whole number of bytes");
        write!(f, "{}{unit}", self.0 >> shift)
    }
}

impl TryFrom<String> for Size {
    type Error = InvalidSize;

    fn try_from(text: String) -> Result<Self, InvalidSize> {
        text.parse()
    }
}

impl From<Size> for String {
    fn from(size: Size) -> Self {
        size.to_string()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn sizes_read_back_as_written() {
        for text in ["1B", "1536kB", "512MB", "3GB", "2TB"] {
            assert_eq!(text.parse::<Size>().unwrap().to_string(), text);
        }
        for text in ["", "12", "MB", "-1MB", "1.5GB", "99999999999TB"] {
            assert!(text.parse::<Size>().is_err(), "{text}");
        }
    }
}
