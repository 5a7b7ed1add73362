//! The counters of one epoch, and a channel to each registered member.
//!
//! A counter stands for as long as nobody else has moved its sequence's page or changed its
//! definition. The certifier is asked that before each draw, and judges each raise by the same claims.

use std::collections::BTreeMap;

use interlock_certifier::{Certifier, Roster};
use interlock_changes::Change;
use interlock_changes::schema::{Name, Sequence};
use interlock_changes::sequence::{PageClaims, State};
use interlock_link::{Draw, Drawn, ValueBatch, Wish};
use interlock_writeset::{Claim, MemberId, Position, Registration, Verdict, WriteSet, codec};

use super::counter::Counter;
use super::protocol::{Answer, Body, Note, ToManager};
use crate::channel::Channel;

/// Past this many counters, the one that was used longest ago goes, which may leave a gap.
const COUNTERS_MAX: usize = 16 << 10;

/// A write set that raises a ceiling. Its verdict must be passed to [`Manager::decided`].
pub struct Raise {
    pub sequence: Name,
    pub number: u64,
    pub write_set: Vec<u8>,
}

struct Link {
    registration: Registration,
    channel: Channel<Answer>,
}

struct Entry {
    counter: Counter,
    /// The counter is known to stand at this position.
    checked_at: Position,
    /// The number of its last raise.
    raise: u64,
}

struct Request {
    member: MemberId,
    number: u64,
    draw: Draw,
    /// It may be served once so many read indexes have been confirmed.
    reads_needed: u64,
    /// It has caused a raise, and waits until that is visible. So no raise is under way unless a
    /// transaction holds the sequence, and none meets a lone client's next `ALTER SEQUENCE`.
    has_raised: bool,
}

pub struct Manager {
    epoch: Position,
    links: BTreeMap<MemberId, Link>,
    counters: BTreeMap<Name, Entry>,
    /// In order of arrival.
    requests: Vec<Request>,
    /// The latest position that some member is known to have applied.
    applied: Position,
    reads_begun: u64,
    reads_confirmed: u64,
    /// The last number that a batch or a raise was given.
    serial: u64,
    ticks: u64,
    raises: Vec<Raise>,
}

impl Manager {
    pub fn new(epoch: Position, roster: &Roster) -> Self {
        let mut manager = Self {
            epoch,
            links: BTreeMap::new(),
            counters: BTreeMap::new(),
            requests: Vec::new(),
            applied: Position::default(),
            reads_begun: 0,
            reads_confirmed: 0,
            serial: 0,
            ticks: 0,
            raises: Vec::new(),
        };
        manager.follow(roster);
        manager
    }

    pub fn epoch(&self) -> Position {
        self.epoch
    }

    /// Takes in the roster as it now stands.
    pub fn follow(&mut self, roster: &Roster) {
        self.links.retain(|_, link| roster.member_with(link.registration).is_some());
        self.requests.retain(|it| self.links.contains_key(&it.member));
        for (member, registration) in roster.registrations() {
            let link = || Link { registration, channel: Channel::default() };
            self.links.entry(member).or_insert_with(link);
        }
    }

    pub fn hear(&mut self, member: MemberId, note: Note) {
        let Some(link) = self.links.get_mut(&member) else { return };
        let Body::ToManager(packet) = note.body else { return };
        if (note.epoch, note.registration) != (self.epoch, link.registration) {
            return;
        }
        for message in link.channel.receive(packet) {
            match message {
                ToManager::Draw(number, draw) => self.admit(member, number, draw),
                ToManager::Applied(position) => self.see_applied(position),
            }
        }
    }

    fn admit(&mut self, member: MemberId, number: u64, draw: Draw) {
        self.see_applied(draw.seen);
        if let Some(ValueBatch { values, id: (epoch, batch) }) = draw.unused
            && epoch == self.epoch
            && let Some(entry) = self.counters.get_mut(&draw.sequence)
        {
            entry.counter.give_back(values.count(), batch);
        }
        // By the read index, a manager that has been deposed finds out before it answers.
        let reads_needed = if draw.count() > 0 { self.reads_begun + 1 } else { 0 };
        self.requests.push(Request { member, number, draw, reads_needed, has_raised: false });
    }

    /// Some member has applied the log up to this position.
    pub fn see_applied(&mut self, position: Position) {
        self.applied = self.applied.max(position);
    }

    /// Whether to take a read index now. [`confirm_read`](Self::confirm_read) must then follow.
    pub fn wants_read_index(&mut self) -> bool {
        let is_due = self.reads_begun == self.reads_confirmed
            && self.requests.iter().any(|it| it.reads_needed > self.reads_begun);
        self.reads_begun += u64::from(is_due);
        is_due
    }

    /// The log has been read up to that index.
    pub fn confirm_read(&mut self) {
        self.reads_confirmed = self.reads_begun;
    }

    /// The raises that must be proposed.
    pub fn take_raises(&mut self) -> Vec<Raise> {
        std::mem::take(&mut self.raises)
    }

    /// Takes in the verdict on a raise. That must come before the next [`flush`](Self::flush) with
    /// a certifier that has reached it.
    pub fn decided(&mut self, sequence: &Name, number: u64, at: Position, verdict: Verdict) {
        let entry = self.counters.get_mut(sequence).filter(|it| it.raise == number);
        let Some(entry) = entry else { return };
        if verdict == Verdict::Commit {
            entry.counter.raised(at);
            entry.checked_at = at;
        } else {
            self.counters.remove(sequence);
        }
    }

    /// Commits have been voided, and ceilings may be among them.
    pub fn forget_counters(&mut self) {
        self.counters.clear();
    }

    pub fn tick(&mut self) {
        self.ticks += 1;
        self.links.values_mut().for_each(|link| link.channel.tick());
    }

    /// Serves the requests that it can, and passes on the notes that are due. `certifier` must be the
    /// one that the log has been read into.
    pub fn flush(&mut self, certifier: &Certifier, mut send: impl FnMut(MemberId, Note)) {
        let mut rest = std::mem::take(&mut self.requests).into_iter();
        while let Some(mut request) = rest.next() {
            let Some((drawn, after)) = self.serve(&mut request, rest.as_slice(), certifier) else {
                self.requests.push(request);
                continue;
            };
            let link = self.links.get_mut(&request.member).expect("requests go with their link");
            let (number, certified) = (request.number, certifier.position());
            link.channel.send(Answer { number, drawn, after, certified });
        }
        for (&member, Link { registration, channel }) in &mut self.links {
            while let Some(packet) = channel.next_packet() {
                let body = Body::ToProxy(packet);
                send(member, Note { epoch: self.epoch, registration: *registration, body });
            }
        }
    }

    /// The answer, and the position that must be visible first. None if the request must wait.
    fn serve(
        &mut self,
        request: &mut Request,
        later: &[Request],
        certifier: &Certifier,
    ) -> Option<(Drawn, Position)> {
        let draw = &request.draw;
        let count = match draw.wish {
            Wish::Values(count) => count.max(1),
            Wish::Nothing => return Some((Drawn::Nothing, Position::default())),
            Wish::Close => return Some(self.close(&draw.sequence, certifier)),
        };
        if draw.seen > certifier.position() || request.reads_needed > self.reads_confirmed {
            return None;
        }
        if let Err(refusal) = self.prepare_counter(draw, certifier) {
            return Some(refusal);
        }
        let entry = self.counters.get_mut(&draw.sequence).expect("it was just prepared");
        let counter = &mut entry.counter;
        // A write set's snapshot says that its author may have seen that commit. That must be true of
        // a raise too, since a commit that nobody has applied may be voided.
        let snapshot = self.applied.min(certifier.position());
        let needs_raise = counter.is_empty() || counter.is_low() && !request.has_raised;
        if needs_raise && !counter.is_raising() && counter.raised_at() <= snapshot {
            let others = later.iter().map(|it| &it.draw).filter(|it| it.sequence == draw.sequence);
            let demand = others.fold(count, |sum, it| sum.saturating_add(it.count()));
            match counter.propose(count, demand, self.ticks) {
                Some(ceiling) => {
                    self.serial += 1;
                    (entry.raise, request.has_raised) = (self.serial, true);
                    self.raises.push(Raise::new(&draw.sequence, self.serial, ceiling, snapshot));
                }
                None if counter.is_empty() => return Some((Drawn::Ended, counter.raised_at())),
                None => {}
            }
        }
        if request.has_raised && counter.is_raising() {
            return None;
        }
        self.serial += 1;
        let follows = draw.unused.filter(|it| it.id.0 == self.epoch).map(|it| it.id.1);
        let drawn = counter.draw(count, self.serial, follows)?;
        let batch = ValueBatch { values: drawn.values, id: (self.epoch, self.serial) };
        Some((Drawn::Batch(batch), if request.has_raised { counter.raised_at() } else { drawn.at }))
    }

    fn close(&mut self, sequence: &Name, certifier: &Certifier) -> (Drawn, Position) {
        let claims = PageClaims::of(sequence.key()).all();
        let has_values_left = |it: &&Entry| {
            !it.counter.is_empty()
                && !it.counter.is_raising()
                && check_unchanged(certifier, &claims, it.checked_at).is_ok()
        };
        let Some(entry) = self.counters.get(sequence).filter(has_values_left) else {
            return (Drawn::Nothing, Position::default());
        };
        let state = entry.counter.state();
        self.counters.remove(sequence);
        (Drawn::Closed(state, certifier.position()), certifier.position())
    }

    /// Makes sure that a counter stands for the sequence that the request means, or says why not.
    fn prepare_counter(
        &mut self,
        draw: &Draw,
        certifier: &Certifier,
    ) -> Result<(), (Drawn, Position)> {
        let (claims, now) = (PageClaims::of(draw.sequence.key()), certifier.position());
        let stale = |changed_at| (Drawn::Stale, changed_at);
        check_unchanged(certifier, &claims.definition, draw.seen).map_err(stale)?;
        if claims.definition.into_iter().any(|it| certifier.would_turn_away(it)) {
            return Err((Drawn::Reserved, Position::default()));
        }
        if let Some(entry) = self.counters.get_mut(&draw.sequence) {
            if check_unchanged(certifier, &claims.all(), entry.checked_at).is_ok() {
                entry.checked_at = now;
                return Ok(());
            }
            self.counters.remove(&draw.sequence);
        }
        check_unchanged(certifier, &[claims.state], draw.seen).map_err(stale)?;
        let (ceiling, limits) = draw.page.ok_or(stale(Position::default()))?;
        if self.counters.len() >= COUNTERS_MAX {
            let idlest = self.counters.iter().min_by_key(|it| it.1.checked_at);
            idlest.map(|it| it.0.clone()).inspect(|it| _ = self.counters.remove(it));
        }
        let counter = Counter::new(ceiling, limits, draw.seen);
        self.counters.insert(draw.sequence.clone(), Entry { counter, checked_at: now, raise: 0 });
        Ok(())
    }
}

/// Fails if a rival of one of these claims may have committed after `since`, with a position that covers it.
fn check_unchanged(
    certifier: &Certifier,
    claims: &[Claim],
    since: Position,
) -> Result<(), Position> {
    let last = |&claim| certifier.last_rival(claim, since).unwrap_or(certifier.position());
    claims.iter().map(last).max().filter(|&it| it > since).map_or(Ok(()), Err)
}

impl Raise {
    fn new(sequence: &Name, number: u64, ceiling: State, snapshot: Position) -> Self {
        let ((last_value, is_called), mut changes) = (ceiling, Vec::new());
        let change =
            Sequence { name: sequence.clone(), last_value, is_called, voids_leases: false };
        Change::Sequence(change).write(&mut changes);
        let claims = PageClaims::of(sequence.key()).all().into();
        let set = WriteSet { snapshot, claims, changes: &changes, ..WriteSet::default() };
        Self { sequence: sequence.clone(), number, write_set: codec::encode(&set) }
    }
}
