//! Makes, takes, advances and drops slots. Each step reads a slot, and commits its next state through the log.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use interlock_changes::slot::{Holder, Slot, Stage};
use interlock_changes::{Change, keys};
use interlock_feed::control::{SlotStatus, Survey};
use interlock_link::{Answer, Ask};
use interlock_writeset::{Claim, Position, Verdict, WriteSet, codec};
use pgrx::PgSqlErrorCode::*;
use pgrx::pg_sys::panic::ErrorReport;

use super::store::View;
use super::{holders, or_fail, slot_table, taken};
use crate::data::position;
use crate::pg::error::{fail, raise};
use crate::pg::link;

/// Every change to a slot reads them all. One more gets `53400`.
const SLOTS_MAX: usize = 100;

/// How long to wait for a slot's holder to go. It may have just hung up, or its member may have just died.
const HOLDER_PATIENCE: Duration = Duration::from_secs(3);

/// A holder loses a slot that another wants once its member has been silent for the shorter time, and any
/// slot after the longer. That is enough for members to route around a broken link.
const SILENCE_MAX: Duration = Duration::from_secs(2);
const UNWANTED_SILENCE_MAX: Duration = Duration::from_secs(15);

/// How long a list of the slots waits for a call's slot to move.
const CALL_PATIENCE: Duration = Duration::from_secs(1);

const POLL_PERIOD: Duration = Duration::from_millis(20);

/// For how many of those the first slot lets commits that are on their way arrive. A later one gets `40001`.
const QUIET_PERIODS: usize = 10;

fn pause() {
    std::thread::sleep(POLL_PERIOD);
    pgrx::check_for_interrupts!();
}

/// Gives a slot the state that `decide` makes of its present one. If another change comes between,
/// the write set loses, and `decide` is asked again.
fn change(name: &str, decide: impl FnMut(Option<Slot>) -> Option<Slot>) -> Option<Slot> {
    change_from(name, None, decide)
}

/// Like [`change`], where `decide` also reads the slot `source`.
fn change_from(
    name: &str,
    source: Option<&str>,
    mut decide: impl FnMut(Option<Slot>) -> Option<Slot>,
) -> Option<Slot> {
    loop {
        let snapshot = position::visible();
        let old = find(name);
        let new = decide(old.clone());
        if new == old {
            return new;
        }
        // Appliers must all learn at one position that they are to record.
        let alone = slot_table::affects_recording(old.as_ref(), new.as_ref())
            || new.as_ref().is_some_and(|it| it.stage == Stage::Creating);
        let changes = &codec::encode(&Change::Slot(name, new.clone()));
        let (mut claims, newest) = (Vec::from(claims(name)), position::newest());
        claims.extend(source.map(|it| Claim::shared(keys::slot(it))));
        let set = WriteSet { snapshot, newest, claims, alone, changes, ..WriteSet::default() };
        if commits(&set) {
            return new;
        }
        pause();
    }
}

/// What every change to a slot claims.
pub fn claims(name: &str) -> [Claim; 2] {
    [Claim::exclusive(keys::slot(name)), Claim::shared(keys::all_slots())]
}

/// The next state of a slot that this backend holds, for a commit that comes later.
pub struct Advance {
    /// Its present state was read at this position.
    pub since: Position,
    pub slot: Slot,
}

impl Advance {
    /// Moves and frees the slot, unless it is no longer this backend's.
    pub fn of(name: &str, position: Position) -> Option<Self> {
        let since = position::visible();
        let old = find(name).filter(|it| it.holder.is_some_and(holders::is_own))?;
        let slot = Slot { confirmed: old.confirmed.max(position), holder: None, ..old };
        Some(Self { since, slot })
    }

    pub fn write_set(self, name: &str) -> Vec<u8> {
        let changes = &codec::encode(&Change::Slot(name, Some(self.slot)));
        let (snapshot, newest, claims) = (self.since, position::newest(), claims(name).into());
        codec::encode(&WriteSet { snapshot, newest, claims, changes, ..WriteSet::default() })
    }
}

/// The slots, once those that other sessions' calls now hold are free, or have been held for long. A call
/// is answered just before its slot moves, and its client may look through another connection.
pub fn read_after_calls() -> BTreeMap<String, Slot> {
    let (began, mut slots) = (Instant::now(), slot_table::read(&View::newest()));
    let ready = slots.values().filter(|it| it.stage == Stage::Ready).filter_map(|it| it.holder);
    let calls: Vec<_> = ready.filter(|&it| holders::is_call(it) && !holders::is_own(it)).collect();
    let is_awaited = |slot: &Slot| slot.holder.is_some_and(|it| calls.contains(&it));
    while slots.values().any(is_awaited) && began.elapsed() < CALL_PATIENCE {
        pause();
        slots = slot_table::read(&View::newest());
    }
    for (name, slot) in slots.iter_mut().filter(|it| it.1.holder.is_some_and(taken::is_holder)) {
        (slot.confirmed, slot.holder) = (slot.confirmed.max(taken::reached(name)), None);
    }
    slots
}

pub fn find(name: &str) -> Option<Slot> {
    slot_table::read(&View::newest()).remove(name)
}

/// What is left of a slot if its holder has gone.
fn without_dead_holder(slot: Option<Slot>, silence_max: Duration) -> Option<Slot> {
    slot.and_then(|it| {
        if it.holder.is_none_or(|it| holders::is_alive(it, silence_max)) {
            Some(it)
        } else {
            it.abandoned()
        }
    })
}

/// Like [`change`], for a slot that no other session may be holding.
fn change_unheld(
    name: &str,
    waits: bool,
    mut decide: impl FnMut(Option<Slot>) -> Option<Slot>,
) -> Option<Slot> {
    let began = Instant::now();
    loop {
        let mut rival = None;
        let new = change(name, |old| {
            let old = without_dead_holder(old, SILENCE_MAX);
            rival = old.as_ref().and_then(|it| it.holder).filter(|&it| !holders::is_own(it));
            if rival.is_some() { old } else { decide(old) }
        });
        match rival {
            None => return new,
            Some(_) if waits || began.elapsed() < HOLDER_PATIENCE => pause(),
            Some(Holder { pid, .. }) => fail(
                ERRCODE_OBJECT_IN_USE,
                format!("replication slot \"{name}\" is active for PID {pid}"),
            ),
        }
    }
}

pub fn existing(name: &str, slot: Option<Slot>) -> Slot {
    slot.unwrap_or_else(|| {
        fail(ERRCODE_UNDEFINED_OBJECT, format!("replication slot \"{name}\" does not exist"))
    })
}

fn usable(name: &str, slot: Option<Slot>) -> Slot {
    let slot = existing(name, slot);
    if slot.stage == Stage::Lost {
        let message = format!("can no longer get changes from replication slot \"{name}\"");
        raise(
            ErrorReport::new(ERRCODE_OBJECT_NOT_IN_PREREQUISITE_STATE, message, "interlock")
                .set_detail("It fell further behind than replication.slot_retention allows, or a standby site has taken over."),
        );
    }
    slot
}

/// Fails unless this backend still holds the slot.
pub fn held(name: &str, slot: Option<Slot>) -> Slot {
    let slot = usable(name, slot);
    if !slot.holder.is_some_and(holders::is_own) {
        let message = format!("replication slot \"{name}\" was taken from this session");
        fail(ERRCODE_OBJECT_IN_USE, message + " while its member was out of touch");
    }
    slot
}

/// Fails unless a slot may be made under this name, which `old` has now.
fn check_new(name: &str, old: Option<Slot>) {
    let is_plain = |it: u8| it.is_ascii_lowercase() || it.is_ascii_digit() || it == b'_';
    if name.is_empty() || !name.bytes().all(is_plain) {
        let rule = "must consist of lower case letters, numbers and underscores";
        fail(ERRCODE_INVALID_NAME, format!("replication slot name \"{name}\" {rule}"));
    }
    if without_dead_holder(old, SILENCE_MAX).is_some() {
        fail(ERRCODE_DUPLICATE_OBJECT, format!("replication slot \"{name}\" already exists"));
    }
    if slot_table::read(&View::newest()).len() >= SLOTS_MAX {
        fail(ERRCODE_CONFIGURATION_LIMIT_EXCEEDED, "all replication slots are in use");
    }
}

/// Makes a slot that has confirmed what `source` has, and returns that position. The claim on the source keeps
/// it from advancing first, so no member has trimmed what the copy needs.
pub fn copy(source: &str, name: &str, plugin: Option<&str>) -> Position {
    plugin.into_iter().for_each(|it| or_fail(interlock_feed::check_plugin(it)));
    read_after_calls();
    let copy = change_from(name, Some(source), |old| {
        let slot = usable(source, find(source));
        if slot.stage == Stage::Creating {
            let message = format!("cannot copy unfinished logical replication slot \"{source}\"");
            fail(ERRCODE_FEATURE_NOT_SUPPORTED, message);
        }
        check_new(name, old);
        let plugin = plugin.map_or(slot.plugin, Into::into);
        let confirmed = slot.confirmed.max(taken::reached(source));
        Some(Slot { plugin, confirmed, is_temporary: false, holder: None, ..slot })
    });
    copy.expect("it was just made").confirmed
}

/// Makes a slot without a starting point. Every commit that a later snapshot misses will be recorded.
pub fn create(name: &str, plugin: &str, is_temporary: bool, holder: Holder) {
    or_fail(interlock_feed::check_plugin(plugin));
    // The holder of a temporary slot may have just left another member, which has yet to say so.
    let began = Instant::now();
    while without_dead_holder(find(name), SILENCE_MAX)
        .is_some_and(|it| it.is_temporary && it.holder.is_some_and(|it| !holders::is_own(it)))
        && began.elapsed() < HOLDER_PATIENCE
    {
        pause();
    }
    change(name, |old| {
        check_new(name, old);
        let (plugin, stage, confirmed) = (plugin.into(), Stage::Creating, position::visible());
        Some(Slot { plugin, stage, confirmed, is_temporary, holder: Some(holder) })
    });
    await_untold_commits();
}

/// After this, every write set that commits has its history. One that was encoded before its backend knew of
/// a slot loses to this one, which gives way to them until none has come for a while. It waits for such a job.
fn await_untold_commits() {
    let is_first = !slot_table::read(&View::newest()).values().any(|it| it.stage == Stage::Ready);
    loop {
        let snapshot = position::visible();
        (0..if is_first { QUIET_PERIODS } else { 0 }).for_each(|_| pause());
        let (claims, newest) = (vec![Claim::exclusive(keys::UNTOLD)], position::newest());
        if commits(&WriteSet { snapshot, newest, claims, ..WriteSet::default() }) {
            return;
        }
        pause();
    }
}

pub(super) fn commits(set: &WriteSet) -> bool {
    link::ask_for_commit(&Ask::Commit(&codec::encode(set))) == Answer::Verdict(Verdict::Commit)
}

/// Has a new slot begin after a snapshot's position. Returns a position with the same commits after it.
pub fn establish(name: &str, snapshot: Position) -> Position {
    let confirmed = View::newest().end().map_or(snapshot, |end| end.min(snapshot));
    change(name, |old| {
        let old = held(name, old);
        let holder = old.holder.filter(|_| old.is_temporary);
        Some(Slot { stage: Stage::Ready, confirmed, holder, ..old })
    });
    confirmed
}

/// A temporary slot keeps the holder that made it.
pub fn take(name: &str, holder: Holder) -> Slot {
    let taken = change_unheld(name, false, |old| {
        let old = usable(name, old);
        Some(if old.is_temporary { old } else { Slot { holder: Some(holder), ..old } })
    });
    taken.expect("a missing slot is an error")
}

/// Notes that the consumer needs no commit up to `position`, unless the slot is no longer this backend's.
pub fn confirm(name: &str, position: Position, releases: bool) {
    change(name, |mut slot| {
        if let Some(slot) = slot.as_mut().filter(|it| it.holder.is_some_and(holders::is_own)) {
            slot.confirmed = slot.confirmed.max(position);
            slot.holder.take_if(|_| releases && !slot.is_temporary);
        }
        slot
    });
}

/// Frees a slot after a call that has not moved it, unless an earlier call of the transaction has.
pub fn release(name: &str) {
    if taken::holder(name).is_none() {
        confirm(name, Position(0), true);
    }
}

pub fn drop(name: &str, waits: bool) {
    change_unheld(name, waits, |old| {
        existing(name, old);
        None
    });
    taken::forget(name);
}

/// Frees the slots whose holders have gone, and fails those that hold back too much.
pub fn tend(retention_bytes: u64) {
    for name in slot_table::read(&View::newest()).keys() {
        change(name, |old| {
            let slot = without_dead_holder(old, UNWANTED_SILENCE_MAX)?;
            let is_over = View::newest().bytes_after(slot.confirmed) > retention_bytes;
            Some(if is_over { Slot { stage: Stage::Lost, ..slot } } else { slot })
        });
    }
}

/// Frees the slots whose holders were on this member, and have gone.
pub fn free_own() {
    for name in slot_table::read(&View::newest()).keys() {
        change(name, |old| match old.as_ref()?.holder {
            Some(holder) if holder.member == holders::this_member() => {
                without_dead_holder(old, UNWANTED_SILENCE_MAX)
            }
            _ => old,
        });
    }
}

pub fn survey() -> Survey {
    // A slot that the view misses begins after this.
    let visible = position::visible();
    let view = View::newest();
    let slots = slot_table::read(&view);
    let needed = slots.values().filter(|it| it.needs_commits()).map(|it| it.confirmed);
    let status = |(name, slot): (&String, &Slot)| SlotStatus {
        name: name.clone(),
        is_active: slot.holder.is_some(),
        is_lost: !slot.needs_commits(),
        retained_bytes: if slot.needs_commits() { view.bytes_after(slot.confirmed) } else { 0 },
    };
    Survey {
        unneeded: needed.fold(visible, Position::min),
        slots: slots.iter().map(status).collect(),
    }
}
