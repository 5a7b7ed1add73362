//! Compares the members' digests.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;

use interlock_writeset::{MemberId, Position};
use serde::{Deserialize, Serialize};

use super::digest::{Digests, ROWS_PREFIX, UNFINISHED};

/// The outcome of `interlock check`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CheckReport {
    pub position: Position,
    pub compared: Vec<MemberId>,
    /// Members that took no part, and why.
    pub absent: Vec<(MemberId, String)>,
    pub tables: usize,
    pub differences: Vec<Difference>,
    /// Indexes that some members have yet to make valid, and which. Those are not compared on them.
    #[serde(default)]
    pub unfinished: Vec<(String, Vec<MemberId>)>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Difference {
    /// Such as `table public.seat` or `index public.seat_pkey`.
    pub object: String,
    /// Each version that was found, and who holds it; the most common first.
    pub versions: Vec<(String, Vec<MemberId>)>,
}

impl CheckReport {
    pub(super) fn compare(
        position: Position,
        members: &BTreeMap<MemberId, Digests>,
        absent: Vec<(MemberId, String)>,
    ) -> Self {
        let objects: BTreeSet<&String> = members.values().flat_map(Digests::keys).collect();
        let mut unfinished = Vec::new();
        let difference = |object: &&String| {
            let mut holders = BTreeMap::<String, Vec<MemberId>>::new();
            for (&id, digests) in members {
                let version = digests.get(*object).map_or("missing", String::as_str);
                holders.entry(version.to_owned()).or_default().push(id);
            }
            unfinished.extend(holders.remove(UNFINISHED).map(|ids| (object.to_string(), ids)));
            let mut versions: Vec<_> = holders.into_iter().collect();
            versions.sort_by_key(|(_, holders)| std::cmp::Reverse(holders.len()));
            (versions.len() > 1).then(|| Difference { object: object.to_string(), versions })
        };
        Self {
            position,
            compared: members.keys().copied().collect(),
            absent,
            tables: objects.iter().filter(|object| object.starts_with(ROWS_PREFIX)).count(),
            differences: objects.iter().filter_map(difference).collect(),
            unfinished,
        }
    }

    /// Whether every member took part, and all agree.
    pub fn passed(&self) -> bool {
        self.absent.is_empty() && self.differences.is_empty()
    }
}

impl fmt::Display for CheckReport {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let list = |ids: &[MemberId]| ids.iter().map(MemberId::to_string).collect::<Vec<_>>();
        for Difference { object, versions } in &self.differences {
            writeln!(f, "{object} differs:")?;
            for (version, holders) in versions {
                writeln!(f, "  on {}: {version}", list(holders).join(", "))?;
            }
        }
        for (index, members) in &self.unfinished {
            let members = list(members).join(", ");
            writeln!(
                f,
                "{index} is not yet valid on {members}; a member's log says if its build fails"
            )?;
        }
        for (member, reason) in &self.absent {
            writeln!(f, "member {member} was not checked: {reason}")?;
        }
        let verdict = if self.differences.is_empty() { "agree" } else { "do not agree" };
        let (members, tables, position) = (self.compared.len(), self.tables, self.position);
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

    #[test]
    fn an_unfinished_index_is_no_difference_and_hides_none() {
        let compare = |versions: [&str; 3]| {
            let digests = versions.map(|it| Digests::from([("index a".into(), it.into())]));
            let members = (1..).map(MemberId).zip(digests).collect();
            CheckReport::compare(Position(7), &members, Vec::new())
        };
        let report = compare(["x", UNFINISHED, "x"]);
        assert!(report.passed());
        assert!(report.to_string().starts_with("index a is not yet valid on 2;"), "{report}");
        assert!(!compare(["x", UNFINISHED, "y"]).passed());
    }
}
