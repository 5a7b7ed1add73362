//! Compares the members' digests.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;

use interlock_writeset::{MemberId, Position};
use serde::{Deserialize, Serialize};

use super::digest::{Digests, MAJOR, ROWS_PREFIX};

/// The outcome of `interlock check`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CheckReport {
    pub position: Position,
    pub compared: Vec<MemberId>,
    /// Members that took no part, and why.
    pub absent: Vec<(MemberId, String)>,
    pub tables: usize,
    /// The members run different major versions of PostgreSQL, which print definitions differently.
    /// So only rows were compared across versions.
    pub has_mixed_versions: bool,
    pub differences: Vec<ObjectDifference>,
}

/// A table or another object on which the members disagree.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ObjectDifference {
    /// Such as `table public.seat` or `index public.seat_pkey`.
    pub object: String,
    /// Each version that was found, and who holds it; the most common first.
    pub versions: Vec<(String, Vec<MemberId>)>,
}

impl CheckReport {
    /// Finds the objects whose digests differ between `members`.
    pub(super) fn compare(
        position: Position,
        members: &BTreeMap<MemberId, Digests>,
        absent: Vec<(MemberId, String)>,
    ) -> Self {
        let objects: BTreeSet<&String> = members.values().flat_map(Digests::keys).collect();
        let majors: BTreeSet<_> = members.values().map(|digests| digests.get(MAJOR)).collect();
        let difference_within = |object: &String, major: Option<&String>| {
            let is_compared =
                |it: &Digests| object.starts_with(ROWS_PREFIX) || it.get(MAJOR) == major;
            let mut holders = BTreeMap::<String, Vec<MemberId>>::new();
            for (&id, digests) in members.iter().filter(|it| is_compared(it.1)) {
                let version = digests.get(object).map_or("missing", String::as_str);
                holders.entry(version.to_owned()).or_default().push(id);
            }
            let mut versions: Vec<_> = holders.into_iter().collect();
            versions.sort_by_key(|(_, holders)| std::cmp::Reverse(holders.len()));
            (versions.len() > 1).then(|| ObjectDifference { object: object.to_string(), versions })
        };
        let difference =
            |object: &&String| majors.iter().find_map(|&major| difference_within(object, major));
        Self {
            has_mixed_versions: majors.len() > 1,
            position,
            compared: members.keys().copied().collect(),
            absent,
            tables: objects.iter().filter(|object| object.starts_with(ROWS_PREFIX)).count(),
            differences: objects.iter().filter_map(difference).collect(),
        }
    }

    /// Whether every member took part, and all agree.
    pub fn passed(&self) -> bool {
        self.absent.is_empty() && self.differences.is_empty()
    }
}

impl fmt::Display for ObjectDifference {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} differs:", self.object)?;
        self.versions.iter().try_for_each(|(version, holders)| {
            let holders: Vec<_> = holders.iter().map(MemberId::to_string).collect();
            write!(f, "\n  on {}: {version}", holders.join(", "))
        })
    }
}

impl fmt::Display for CheckReport {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.differences.iter().try_for_each(|difference| writeln!(f, "{difference}"))?;
        for (member, reason) in &self.absent {
            writeln!(f, "member {member} was not checked: {reason}")?;
        }
        if self.has_mixed_versions {
            writeln!(
                f,
                "definitions were compared only between members with the same version of PostgreSQL"
            )?;
        }
        let verdict = if self.differences.is_empty() { "agree" } else { "do not agree" };
        let members = self.compared.len();
        let tables = self.tables;
        let position = self.position;
        write!(f, "{members} members {verdict} on the schema and {tables} tables at {position}")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_odd_one_out_is_named_last() {
        let digests = |pairs: &[(&str, &str)]| -> Digests {
            pairs.iter().map(|&(object, digest)| (object.into(), digest.into())).collect()
        };
        let members = BTreeMap::from([
            (MemberId(1), digests(&[("table a", "x")])),
            (MemberId(2), digests(&[("table a", "x"), ("table b", "y")])),
            (MemberId(3), digests(&[("table a", "x"), ("table b", "y")])),
        ]);
        let report = CheckReport::compare(Position(7), &members, Vec::new());
        assert_eq!(
            report.to_string(),
            "table b differs:\n  on 2, 3: y\n  on 1: missing\n\
             3 members do not agree on the schema and 2 tables at 7"
        );
    }
}
