//! Runs conversations against model backends that are slow, full or deaf to cancels, with the bytes
//! moved in random pieces and the shell's interruptions at random moments.
//!
//! It checks that no conversation spins or hangs, that a backend is at rest whenever it goes back to
//! the pool, that clients get only their own rows, and that no write commits twice.
//! `INTERLOCK_FUZZ=100` runs a hundred times as many seeds, and `INTERLOCK_SEED=7` only that one.

mod backend;
mod script;

use std::collections::HashSet;

use interlock_replicator::CommitError;
use interlock_wire::backend::{DATA_ROW, ERROR_RESPONSE, READY_FOR_QUERY};
use interlock_wire::{Frame, diagnostic_field};
use interlock_writeset::Verdict;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

use self::backend::ModelBackend;
use self::script::Script;
use super::*;

const SEEDS: u64 = 2_000;
const CLIENTS: u8 = 3;

/// Moves made at random. After them, everything that can move does, until nothing can.
const RANDOM_MOVES: usize = 1_500;

/// Leases in a row, with no byte moved, that count as a spin.
const LEASES_MAX: usize = 1_000;

const NOW: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, Debug)]
enum Move {
    ClientWrites,
    ClientReads,
    GatewayWrites,
    GatewayReads,
    BackendSteps,
    /// The shell gets the conversation what it needs, or the next quantum.
    ShellAnswers,
}

const MOVES: [Move; 6] = {
    use Move::*;
    [ClientWrites, ClientReads, GatewayWrites, GatewayReads, BackendSteps, ShellAnswers]
};

struct Client {
    name: String,
    conversation: Conversation,
    backend: Option<ModelBackend>,
    script: Script,
    sent: usize,
    received: Vec<u8>,
    ready_count: usize,
    has_hung_up: bool,
}

/// What the clients share.
struct World {
    random: StdRng,
    idle: Vec<(ModelBackend, Box<Backend>)>,
    committed: HashSet<String>,
}

impl World {
    fn piece(&mut self, available: usize) -> usize {
        available.min(*[1, 7, 300, 16 << 10, 64 << 10].choose(&mut self.random).expect("sizes"))
    }

    fn take_backend(&mut self) -> (ModelBackend, Box<Backend>) {
        let socket_bytes = *[64, 4 << 10, 200 << 10].choose(&mut self.random).expect("sizes");
        self.idle
            .pop()
            .unwrap_or_else(|| (ModelBackend::new(socket_bytes), Box::new(Backend::new())))
    }

    fn certify(&mut self, write_set: &[u8]) -> Result<Verdict, CommitError> {
        let outcome = match self.random.random_range(0..8) {
            0 | 1 => return Ok(Verdict::SnapshotTooOld),
            2 => Err(CommitError::Unknown),
            _ => Ok(Verdict::Commit),
        };
        for write in String::from_utf8_lossy(write_set).lines() {
            assert!(self.committed.insert(write.to_owned()), "\"{write}\" committed twice");
        }
        outcome
    }
}

impl Client {
    fn new(number: u8, random: &mut StdRng) -> Self {
        let session = Session {
            state: vec![number],
            settings_bytes: 1,
            values_bytes: 1,
            parsing: 0,
            consistency: None,
            locking: false,
            optimistic: false,
            retries: random.random_range(0..3),
            idle_timeout_ms: 0,
            idle_in_block_timeout_ms: 0,
            statement_timeout_ms: 0,
            lock_timeout_ms: 0,
            kept: <_>::default(),
            pinned: random.random_ratio(1, 8),
        };
        let (name, parameters) = (format!("client{number}"), Parameters::default());
        Self {
            conversation: Conversation::new(Vec::new(), session.into(), parameters, 1 << 20, 0),
            backend: None,
            script: Script::random(&name, random),
            name,
            sent: 0,
            received: Vec::new(),
            ready_count: 0,
            has_hung_up: false,
        }
    }

    /// Advances the conversation as the shell does after every input. A free backend is lent at once.
    fn settle(&mut self, world: &mut World) {
        let standing = Standing::Online;
        let conditions = Conditions {
            is_replica: false,
            now: NOW,
            standing,
            readable: true,
            fresh: true,
            drain: Drain::No,
            is_staying: false,
            slots_changed_at: <_>::default(),
        };
        self.conversation.quantum.renew();
        for _ in 0..LEASES_MAX {
            match self.conversation.advance(&conditions) {
                Need::Release => self.release(world),
                Need::Backend if self.backend.is_some() || !world.idle.is_empty() => {
                    self.lease(world)
                }
                _ => {
                    if let Some(backend) = &mut self.backend
                        && self.conversation.take_interrupt()
                    {
                        backend.interrupt();
                    }
                    return;
                }
            }
        }
        panic!("{} leases and releases a backend for ever", self.name);
    }

    fn lease(&mut self, world: &mut World) {
        if self.backend.is_some() {
            return self.conversation.go_ahead();
        }
        let (model, backend) = world.take_backend();
        self.backend = Some(model);
        self.conversation.lease(backend);
        if self.name.ends_with('0') && self.conversation.can_use_spare() {
            self.conversation.mark_as_spare();
        }
    }

    fn release(&mut self, world: &mut World) {
        let model = self.backend.take().expect("it had a backend");
        if let Some(backend) = self.conversation.release() {
            assert!(model.is_at_rest(), "{} returned a backend that is not at rest", self.name);
            world.idle.push((model, backend));
        }
    }

    /// Returns whether anything happened.
    fn make(&mut self, chosen: Move, world: &mut World) -> bool {
        let conversation = &mut self.conversation;
        let has_moved = match (chosen, &mut self.backend) {
            (Move::ClientWrites, _) if conversation.wants_client_bytes() && !self.has_hung_up => {
                let count = world.piece(self.script.bytes.len() - self.sent);
                conversation.receive_from_client(&self.script.bytes[self.sent..][..count]);
                self.sent += count;
                count > 0
            }
            (Move::ClientReads, _) => self.read(world),
            (Move::GatewayWrites, Some(backend))
                if let Some(outbox) = conversation.for_backend() =>
            {
                let count = world.piece(outbox.writable().len().min(backend.room()));
                backend.incoming.extend(&outbox.writable()[..count]);
                outbox.wrote(count);
                count > 0
            }
            (Move::GatewayReads, Some(backend)) if conversation.wants_backend_bytes() => {
                let count = world.piece(backend.outgoing.len());
                conversation.receive_from_backend(&Vec::from_iter(backend.outgoing.drain(..count)));
                count > 0
            }
            (Move::BackendSteps, Some(backend)) => backend.step(),
            (Move::ShellAnswers, _) => self.answer(world),
            _ => false,
        };
        self.settle(world);
        has_moved
    }

    fn answer(&mut self, world: &mut World) -> bool {
        let conversation = &mut self.conversation;
        match conversation.need {
            Need::Barrier => conversation.synchronized(conversation.received()),
            Need::Backend => self.lease(world),
            Need::Verdict => conversation.decided(world.certify(&conversation.write_set()), NOW),
            _ if conversation.quantum.is_exhausted() => conversation.quantum.grant(),
            _ => return false,
        }
        true
    }

    fn read(&mut self, world: &mut World) -> bool {
        let outbox = self.conversation.for_client();
        let count = world.piece(outbox.writable().len());
        self.received.extend(&outbox.writable()[..count]);
        outbox.wrote(count);
        while let Some(frame) = Frame::first(&self.received, usize::MAX).expect("a whole message") {
            let body = frame.body();
            match frame.tag() {
                READY_FOR_QUERY => self.ready_count += 1,
                DATA_ROW => {
                    let row = String::from_utf8_lossy(&body[..body.len().min(40)]);
                    assert!(row.contains(&self.name), "{} got the row \"{row}\"", self.name);
                }
                ERROR_RESPONSE if !self.has_hung_up => {
                    let is_fatal = diagnostic_field(body, b'V') != Some(b"ERROR");
                    assert!(!is_fatal, "{} was closed: {}", self.name, body.escape_ascii());
                }
                _ => {}
            }
            self.received.drain(..frame.bytes().len());
        }
        count > 0
    }

    fn disturb(&mut self, world: &mut World) {
        let conversation = &mut self.conversation;
        match world.random.random_range(0..12) {
            0 | 1 => conversation.preempt(NOW, None, NOW + Duration::from_secs(1)),
            2 | 3 => conversation.evict(),
            4 | 5 => conversation.displace(),
            6 | 7 => conversation.cancel(),
            8 | 9 => conversation.linger(),
            10 if conversation.need == Need::Backend => {
                _ = conversation.shed(crate::Overload::Crowd, Standing::Online)
            }
            11 => {
                self.has_hung_up = true;
                conversation.hang_up();
            }
            _ => {}
        }
        self.settle(world);
    }

    fn check_ending(&self) {
        let Self { name, conversation, .. } = self;
        if self.has_hung_up {
            assert_eq!(conversation.need, Need::Close, "{name} has gone, and is still served");
        } else {
            assert_eq!(self.ready_count, self.script.ready_count, "{name} waits for ever");
        }
        let may_keep = conversation.session.pinned || conversation.is_running();
        assert!(self.backend.is_none() || may_keep, "{name} keeps a backend for nothing");
    }
}

fn run(seed: u64) {
    let random = StdRng::seed_from_u64(seed);
    let world = &mut World { random, idle: Vec::new(), committed: HashSet::new() };
    let mut clients: Vec<_> = (0..CLIENTS).map(|it| Client::new(it, &mut world.random)).collect();
    // Uneven odds make one party slow for a whole run, and so fill the buffers in front of it.
    let odds = MOVES.map(|chosen| (chosen, 1 << world.random.random_range(0..5)));
    let calm = 1 << world.random.random_range(3..9);
    for _ in 0..RANDOM_MOVES {
        let client = &mut clients[world.random.random_range(0..usize::from(CLIENTS))];
        let (chosen, _) = odds.choose_weighted(&mut world.random, |it| it.1).expect("odds");
        client.make(*chosen, world);
        if world.random.random_ratio(1, calm) {
            client.disturb(world);
        }
    }
    for client in &mut clients {
        while MOVES.into_iter().filter(|&chosen| client.make(chosen, world)).count() > 0 {}
        client.check_ending();
    }
}

#[test]
fn conversations_survive_backends_that_are_slow_full_or_deaf() {
    let setting = |name| std::env::var(name).ok().map(|it| it.parse::<u64>().expect("a number"));
    let all = 0..SEEDS * setting("INTERLOCK_FUZZ").unwrap_or(1);
    for seed in setting("INTERLOCK_SEED").map_or(all, |seed| seed..seed + 1) {
        let has_passed = std::panic::catch_unwind(|| run(seed)).is_ok();
        assert!(has_passed, "replay it with INTERLOCK_SEED={seed}");
    }
}
