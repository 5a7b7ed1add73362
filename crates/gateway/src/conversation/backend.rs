//! What the gateway knows of one backend. It travels with the backend from client to client.

use std::rc::Rc;
use std::time::Duration;

use interlock_link::{Adoption, Reading, Session, WriteLocks};
use interlock_wire::backend::{Status, put_parameter_status};
use interlock_wire::frontend::put_function_call;
use interlock_wire::{Frame, Violation};
use interlock_writeset::codec;
use rustc_hash::FxHashMap;

use super::buffers::{Outbox, shrink};
use super::statements::Digest;

/// `interlock.open_session` and `interlock.adopt`.
pub const OPEN_SESSION_OID: u32 = 16001;
pub const ADOPT_OID: u32 = 16002;

/// Prepared statements in one backend, at tens of kilobytes of plan each. Past it the least
/// recently used is closed.
const SLOTS_MAX: usize = 512;

/// How the names of the gateway's own statements start.
pub const SLOT_PREFIX: &[u8] = b"interlock/";

/// The name of a statement that the gateway prepared. A backend never uses one twice.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Slot([u8; 20]);

impl Slot {
    /// Holds a plain BEGIN.
    pub const BEGIN: Self = Self(*b"interlock/begin-----");
    /// Names no statement and no portal.
    pub const NOTHING: Self = Self(*b"interlock/nothing---");

    pub fn name(&self) -> &[u8] {
        &self.0
    }
}

/// A statement's digest, and the settings it was parsed under.
pub type SlotKey = (Digest, u64);

struct Kept {
    slot: Slot,
    /// When the transaction that parsed it began.
    parsed_at: Duration,
    used: u64,
}

pub struct Backend {
    pub outgoing: Outbox,
    /// The start of a message that has not arrived in full.
    pub partial: Vec<u8>,
    /// The session it last adopted or reported, if that is known.
    pub session: Option<Rc<Session>>,
    /// The client that it last served.
    pub client: u64,
    /// It has reported that it must serve no other.
    pub is_private: bool,
    pub parameters: Parameters,
    /// What its last adoption said.
    pub write_locks: WriteLocks,
    /// That adoption gave it a transaction to continue, which a cancel may have left undone.
    pub has_duty: bool,
    /// As of its last ReadyForQuery.
    pub status: Status,
    pub has_begin: bool,
    /// How it read the last statement that it parsed.
    pub reading: Reading,
    /// Slots to close before the next statement is prepared.
    pub unwanted: Vec<Slot>,
    slots: FxHashMap<SlotKey, Kept>,
    /// Ticks with every use or creation of a slot.
    clock: u64,
    created: u64,
}

impl Backend {
    pub fn new() -> Self {
        Self {
            outgoing: Outbox::default(),
            partial: Vec::new(),
            session: None,
            client: 0,
            is_private: false,
            write_locks: WriteLocks::default(),
            has_duty: false,
            parameters: Parameters::default(),
            status: Status::Idle,
            has_begin: false,
            reading: Reading::default(),
            unwanted: Vec::new(),
            slots: FxHashMap::default(),
            clock: 0,
            created: 0,
        }
    }

    /// Appends the call by which it adopts a session to `out`, which must then be sent to it.
    pub fn put_adoption(&mut self, out: &mut Vec<u8>, adoption: Adoption) {
        self.write_locks = adoption.write_locks;
        self.has_duty = adoption.lane.is_some() || adoption.queued.is_some();
        put_function_call(out, ADOPT_OID, &codec::encode(&adoption));
    }

    pub fn new_slot(&mut self) -> Slot {
        self.created += 1;
        let mut slot = Slot::NOTHING;
        slot.0[SLOT_PREFIX.len()..].copy_from_slice(format!("{:010x}", self.created).as_bytes());
        slot
    }

    /// A slot that was parsed before `since` will not do: the schema and the clock have moved on.
    pub fn find(&mut self, key: SlotKey, since: Duration) -> Option<Slot> {
        let kept = self.slots.get_mut(&key).filter(|it| it.parsed_at >= since)?;
        self.clock += 1;
        kept.used = self.clock;
        Some(kept.slot)
    }

    /// It takes the place of an equal statement, being good for all who could use that.
    pub fn keep(&mut self, key: SlotKey, slot: Slot, parsed_at: Duration) {
        self.unwanted.extend(self.slots.remove(&key).map(|it| it.slot));
        if self.slots.len() >= SLOTS_MAX {
            let oldest = self.slots.iter().min_by_key(|(_, it)| it.used).map(|(&key, _)| key);
            self.unwanted.extend(oldest.and_then(|key| self.slots.remove(&key)).map(|it| it.slot));
        }
        self.clock += 1;
        self.slots.insert(key, Kept { slot, parsed_at, used: self.clock });
    }

    pub fn discard_slots(&mut self) {
        self.has_begin = false;
        self.unwanted.extend(self.slots.drain().map(|(_, it)| it.slot));
    }

    /// Whether it is outside any transaction, with no message half sent or half received.
    pub fn is_clean(&self) -> bool {
        self.status == Status::Idle && self.outgoing.bytes.is_empty() && self.partial.is_empty()
    }

    pub(super) fn shrink(&mut self) {
        self.outgoing.shrink();
        shrink(&mut self.partial);
    }
}

/// The settings that PostgreSQL reports, as ParameterStatus messages in the order of their names.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Parameters(Rc<[u8]>);

impl Parameters {
    pub fn update(&mut self, report: Frame) -> Result<(), Violation> {
        let mut fields = report.fields();
        self.set(fields.string()?, fields.string()?);
        Ok(())
    }

    pub fn set(&mut self, name: &[u8], value: &[u8]) {
        let mut bytes = Vec::with_capacity(self.0.len() + name.len() + value.len() + 7);
        let others = self.messages().map(|it| (it.fields().string().unwrap_or_default(), it));
        let (before, after): (Vec<_>, Vec<_>) =
            others.filter(|other| other.0 != name).partition(|other| other.0 < name);
        before.iter().for_each(|(_, message)| bytes.extend(message.bytes()));
        put_parameter_status(&mut bytes, name, value);
        after.iter().for_each(|(_, message)| bytes.extend(message.bytes()));
        self.0 = bytes.into();
    }

    /// These as a standby would report them. It is how libpq tells where to go with `target_session_attrs`.
    pub fn of_standby(&self) -> Self {
        let mut parameters = self.clone();
        parameters.set(b"default_transaction_read_only", b"on");
        parameters.set(b"in_hot_standby", b"on");
        parameters
    }

    /// Appends what a client that knows `known` has yet to hear.
    pub fn put_news(&self, known: &Self, out: &mut Vec<u8>) {
        let news = self.messages().filter(|&it| known.messages().all(|known| known != it));
        news.for_each(|message| out.extend(message.bytes()));
    }

    /// Whether `other` is a copy of these. Equal ones that were put together apart are not.
    pub fn is(&self, other: &Self) -> bool {
        Rc::ptr_eq(&self.0, &other.0)
    }

    pub fn get(&self, name: &[u8]) -> Option<&[u8]> {
        self.messages().find_map(|message| {
            let mut fields = message.fields();
            (fields.string().ok()? == name).then(|| fields.string().ok())?
        })
    }

    pub fn first(&self) -> &[u8] {
        self.messages().next().map_or(&[], |message| message.bytes())
    }

    fn messages(&self) -> impl Iterator<Item = Frame<'_>> {
        let mut rest = &self.0[..];
        std::iter::from_fn(move || {
            let frame = Frame::first(rest, usize::MAX).ok()??;
            rest = &rest[frame.bytes().len()..];
            Some(frame)
        })
    }
}
