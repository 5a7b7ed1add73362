//! Turns a transaction's log into the parts of its write set, one for each relation and one for the change feed.

use interlock_changes::keys::UNTOLD;
use interlock_changes::net::{self, PackedTid, Write};
use interlock_link::lane::{Locking, Part, Reason, Run};
use interlock_writeset::Claim;
use pgrx::pg_sys::{self, Oid};

use super::attempt::stop;
use super::heap;
use super::log::{self, Action, Entry};
use crate::capture::transaction::order::{self, Need};
use crate::capture::transaction::rights;
use crate::data::keys::{Strength, strength_of};
use crate::data::table::{LockKeys, Tuple, Version, tid_of};
use crate::pg::catalog::{self, Class};
use crate::write_set::encoder::{Buffered, Encoder};
use crate::write_set::history;

#[derive(Default)]
pub struct Parts {
    bytes: Vec<u8>,
    claims: Vec<Claim>,
    encoder: Encoder,
    relations: Vec<Oid>,
    /// Those about one relation.
    entries: Vec<Entry>,
    changes: Vec<u8>,
}

impl Parts {
    pub fn bytes(&self) -> &[u8] {
        &self.bytes
    }

    /// All that those parts claim.
    pub fn claims(&self) -> &[Claim] {
        &self.claims
    }

    /// Encodes anew the part of each relation about which the running statement has logged anything.
    pub fn encode(&mut self, Run { is_last, locking, .. }: Run) {
        self.bytes.clear();
        self.claims.clear();
        self.relations.clear();
        log::with(|log| {
            if !is_last || log.has_rows() {
                self.relations.extend(log.new_entries().iter().map(|it| it.relation));
            }
        });
        self.relations.sort_unstable_by_key(|it| it.to_u32());
        self.relations.dedup();
        while let Some(relation) = self.relations.pop() {
            self.entries.clear();
            log::with(|log| {
                self.entries.extend(log.entries.iter().filter(|it| it.relation == relation))
            });
            self.encode_part(relation, locking);
        }
        if log::with(|log| log.new_entries().iter().any(|it| it.write().is_some())) {
            self.encode_history();
        }
        if rights::are_always_claimed()
            && log::with(|it| it.has_rows() && !it.new_entries().is_empty())
        {
            self.encode_rights();
        }
    }

    /// Makes the part with the claims on the rights that the transaction has used.
    fn encode_rights(&mut self) {
        let used_at = |it: &Entry| match it.action {
            Action::Used(_, seen) | Action::Drew(seen) => Some((it.relation, seen)),
            Action::Wrote { .. } | Action::Locked { .. } => None,
        };
        let uses: Vec<_> = log::with(|log| log.entries.iter().filter_map(used_at).collect());
        let Some(since) = uses.iter().map(|it| it.1).min() else { return };
        let claims = rights::claims_for(Vec::new(), uses.iter().map(|it| it.0));
        Part {
            relation: pg_sys::AuthIdRelationId.to_u32(),
            name: rights::BLAMED_TABLE,
            claims: Vec::new(),
            late_claims: claims.into_iter().map(|claim| (since, claim)).collect(),
            drawn_at: None,
            changes: &[],
        }
        .put(&mut self.bytes);
    }

    /// Makes the part that belongs to no relation: all the writes so far in their order, if the group has a slot.
    fn encode_history(&mut self) {
        let (changes, mut late_claims) = (&mut self.changes, Vec::new());
        changes.clear();
        if let Need::NothingAt(seen) = order::need_now() {
            late_claims.push((seen, Claim::shared(UNTOLD)));
            self.claims.push(Claim::shared(UNTOLD));
        } else {
            let run_of =
                |it: &Entry| Some((it.relation, net::Run { first: it.write()?, count: 1 }));
            let runs: Vec<_> = log::with(|log| log.entries.iter().filter_map(run_of).collect());
            // SAFETY: the transaction has locked the tables, and its snapshot keeps their versions.
            unsafe {
                let read: history::ReadVersion =
                    |relation, place, row| heap::read(relation, tid_of(place), row);
                history::encode(&runs, read, |change, _| change.write(changes));
            }
        }
        let (relation, name) = (Oid::INVALID.to_u32(), history::BLAMED_TABLE);
        Part { relation, name, claims: Vec::new(), late_claims, drawn_at: None, changes }
            .put(&mut self.bytes);
    }

    fn encode_part(&mut self, relation: Oid, locking: Locking) {
        let Self { bytes, claims: all_claims, encoder, entries, changes, .. } = self;
        changes.clear();
        let drawn_at = entries.iter().find_map(|it| match it.action {
            Action::Drew(position) => Some(position),
            _ => None,
        });
        let keys = match drawn_at {
            Some(_) => Class::of(relation).map(|it| LockKeys::named(&it.name())),
            None => LockKeys::of(relation),
        };
        let keys = keys.unwrap_or_else(|| stop(Reason::NotAdmitted));
        let (mut claims, mut late_claims) = (Vec::with_capacity(8), Vec::new());
        if drawn_at.is_some() {
            claims.push(Claim::shared(keys.drawers()));
            claims.extend(
                (locking != Locking::StepByStep).then(|| Claim::shared(keys.unlocked_drawers())),
            );
        } else {
            let claim_for = |mode| Claim::shared(keys.shared_by(mode));
            if locking == Locking::StepByStep {
                late_claims.extend(entries.iter().filter_map(|it| match it.action {
                    Action::Used(mode, seen) => Some((seen, claim_for(mode))),
                    _ => None,
                }));
            } else {
                claims.extend(log::uses_among(entries).map(|(_, mode)| mode).max().map(claim_for));
            }
            if entries.iter().any(|it| !matches!(it.action, Action::Used(..))) {
                let table = catalog::open(relation, pg_sys::NoLock);
                // SAFETY: the statement has locked the table, and the transaction's snapshot keeps its versions.
                unsafe {
                    encoder.encode_buffered(table.as_ptr(), &entries[..], &mut claims, changes)
                };
            }
        }
        all_claims.extend(claims.iter().chain(late_claims.iter().map(|it| &it.1)));
        Part {
            relation: relation.to_u32(),
            name: &keys.name,
            claims,
            late_claims,
            drawn_at,
            changes,
        }
        .put(bytes);
    }
}

impl Buffered for [Entry] {
    fn writes(&self) -> impl Iterator<Item = Write> {
        self.iter().filter_map(Entry::write)
    }

    fn locks(&self) -> impl Iterator<Item = (PackedTid, Strength)> {
        self.iter().filter_map(|it| match it.action {
            Action::Locked { place, mode, .. } => Some((PackedTid(place), strength_of(mode))),
            _ => None,
        })
    }

    fn was_held_for_update(&self, mut version: PackedTid) -> bool {
        // The log has the updates of a row in their order.
        self.iter().any(|entry| match (entry.action, entry.new) {
            (Action::Wrote { old, changes_key }, Some(new)) if old == Some(version.0) => {
                let old = std::mem::replace(&mut version, new);
                changes_key || self.locks().any(|it| it == (old, Strength::Update))
            }
            _ => false,
        })
    }

    fn is_own(&self, version: PackedTid) -> bool {
        log::is_own(tid_of(version))
    }

    unsafe fn read(
        &self,
        relation: pg_sys::Relation,
        place: PackedTid,
        row: &mut Tuple,
    ) -> Option<Version> {
        // SAFETY: as the caller promises.
        unsafe { heap::read(relation, tid_of(place), row) }
    }
}
