//! Keeps each member's last report of the waits within it, however late that has come.

use std::collections::{BTreeMap, VecDeque};

use interlock_writeset::{LockOwner, MemberId};

use crate::deadlock::Graph;
use crate::protocol::LocalWait;
use crate::table::Table;

/// A report counts if it answers one of so many probes, which is those of the last 100 seconds.
const PROBES_MAX: usize = 256;

#[derive(Clone, Copy, PartialEq, Eq)]
struct Probe {
    name: u64,
    /// The table's count of waits when it was sent.
    waits: u64,
}

#[derive(Default)]
pub struct Reports {
    /// Those since the last time that nobody had waited for long. The newest is last.
    probes: VecDeque<Probe>,
    latest: BTreeMap<MemberId, (Probe, Vec<LocalWait<LockOwner>>)>,
}

impl Reports {
    /// A probe is being sent.
    pub fn expect(&mut self, name: u64, table: &Table) {
        if self.probes.len() == PROBES_MAX {
            self.probes.pop_front();
        }
        self.probes.push_back(Probe { name, waits: table.waits() });
    }

    pub fn forget(&mut self, member: MemberId) {
        self.latest.remove(&member);
    }

    /// Takes in a part of a report, and returns the graph to search.
    ///
    /// One that is in time goes with the others to its probe, so a silent member hides no deadlock
    /// among the rest. A late one goes with the last of every member.
    pub fn add(
        &mut self,
        table: &Table,
        member: MemberId,
        name: u64,
        waits: Vec<LocalWait<LockOwner>>,
    ) -> Option<Graph> {
        let probe = *self.probes.iter().rfind(|it| it.name == name)?;
        match self.latest.get_mut(&member).filter(|it| it.0 == probe) {
            Some((_, known)) => known.extend(waits),
            None => drop(self.latest.insert(member, (probe, waits))),
        }
        let is_late = self.probes.back() != Some(&probe);
        let reports = self.latest.iter().filter(|(_, it)| is_late || it.0 == probe);
        let reports = reports.filter(|(_, it)| !it.1.is_empty());
        let mut graph = Graph::new(reports.clone().map(|(_, it)| it.0.waits).min()?);
        for (&member, (_, waits)) in reports {
            waits.iter().for_each(|&wait| graph.add(table, member, wait));
        }
        Some(graph)
    }
}
