//! Shares one lane among a loop's clients: numbers their statements, matches replies with requests,
//! and releases the snapshots that nobody holds.

use std::collections::VecDeque;
use std::rc::Rc;

use interlock_link::lane::{MESSAGE_TYPE, Reply, Request, Run, SnapshotId, Timestamp};
use interlock_wire::backend::{ERROR_RESPONSE, READY_FOR_QUERY};
use interlock_wire::{Frame, Violation, put_message};
use interlock_writeset::codec;
use rustc_hash::FxHashMap;

/// Statements that one lane knows. Past it, it forgets them all.
const STATEMENTS_MAX: usize = 512;

/// The lane keeps a snapshot for as long as anyone has a copy of this.
pub type Snapshot = Rc<SnapshotId>;

/// What a conversation wants of its lane.
pub enum Question<'a> {
    /// Equal digests mean equal statements. `types` are as in a Parse. The multiplexer numbers `run`.
    Run {
        digest: [u8; 16],
        text: &'a [u8],
        types: &'a [u8],
        run: Run<'a>,
    },
    Export(SnapshotId, Timestamp),
}

pub struct Answer {
    /// An encoded [`Reply`].
    pub reply: Vec<u8>,
    /// The one that a statement ran on.
    pub snapshot: Option<Snapshot>,
}

/// `W` stands for whoever waits for an answer.
pub struct Multiplexer<W> {
    pub outgoing: Vec<u8>,
    incoming: Vec<u8>,
    waiting: VecDeque<W>,
    statements: FxHashMap<[u8; 16], u32>,
    /// Oldest first.
    snapshots: VecDeque<Snapshot>,
}

impl<W> Multiplexer<W> {
    pub fn new() -> Self {
        let (outgoing, incoming, waiting, statements, snapshots) = Default::default();
        Self { outgoing, incoming, waiting, statements, snapshots }
    }

    pub fn ask(&mut self, question: Question, waiter: W) {
        let request = match question {
            Question::Run { digest, text, types, run } => {
                Request::Run(Run { statement: self.define(digest, text, types), ..run })
            }
            Question::Export(snapshot, began) => Request::Export(snapshot, began),
        };
        self.send(&request);
        self.waiting.push_back(waiter);
    }

    fn define(&mut self, digest: [u8; 16], text: &[u8], types: &[u8]) -> u32 {
        if let Some(&statement) = self.statements.get(&digest) {
            return statement;
        }
        if self.statements.len() >= STATEMENTS_MAX {
            for statement in std::mem::take(&mut self.statements).into_values() {
                self.send(&Request::Forget { statement });
            }
        }
        let statement = self.statements.len() as u32;
        let oids = types.get(2..).unwrap_or_default().as_chunks().0;
        let parameter_types = oids.iter().copied().map(u32::from_be_bytes).collect();
        self.send(&Request::Define { statement, text, parameter_types });
        self.statements.insert(digest, statement);
        statement
    }

    fn send(&mut self, request: &Request) {
        put_message(&mut self.outgoing, MESSAGE_TYPE, &[&codec::encode(request)]);
    }

    /// Takes bytes from the lane. After an error it is of no more use.
    pub fn receive(
        &mut self,
        bytes: &[u8],
        mut deliver: impl FnMut(W, Answer),
    ) -> Result<(), Violation> {
        let (mut incoming, mut taken) = (std::mem::take(&mut self.incoming), 0);
        incoming.extend_from_slice(bytes);
        while let Some(frame) = Frame::first(&incoming[taken..], usize::MAX)? {
            taken += frame.bytes().len();
            match frame.tag() {
                MESSAGE_TYPE => {}
                tag @ (ERROR_RESPONSE | READY_FOR_QUERY) => return Err(Violation::Type(tag)),
                _ => continue,
            }
            let snapshot = match codec::decode(frame.body()).map_err(|_| Violation::Format)? {
                Reply::Done(done) => Some(self.hold(done.snapshot)),
                Reply::FallBack(_) | Reply::Exported(_) => None,
            };
            let waiter = self.waiting.pop_front().ok_or(Violation::Format)?;
            deliver(waiter, Answer { reply: frame.body().to_vec(), snapshot });
        }
        incoming.drain(..taken);
        self.incoming = incoming;
        Ok(())
    }

    fn hold(&mut self, id: SnapshotId) -> Snapshot {
        let at = self.snapshots.partition_point(|it| **it < id);
        if self.snapshots.get(at).is_none_or(|it| **it != id) {
            self.snapshots.insert(at, Rc::new(id));
        }
        self.snapshots[at].clone()
    }

    /// Lets the lane drop the snapshots before the oldest that is held. The newest stays while a
    /// statement is under way, which may have been given it.
    pub fn release_snapshots(&mut self) {
        let (kept, mut last) = (usize::from(!self.waiting.is_empty()), None);
        while self.snapshots.len() > kept && Rc::strong_count(&self.snapshots[0]) == 1 {
            last = self.snapshots.pop_front();
        }
        if let Some(last) = last {
            self.send(&Request::ReleaseBefore(SnapshotId(last.0 + 1)));
        }
    }
}
