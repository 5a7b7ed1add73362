//! The convoy's side: a conversation with no client, whose tape holds the trips of all riders in
//! one pipeline, and so in one transaction.

use std::rc::Rc;
use std::time::Duration;

use interlock_link::{
    BOARD_SQL, CANNOT_RIDE_SQLSTATE, CONVOY_FULL_SQLSTATE, Rider, RiderLocks, Session,
};
use interlock_wire::backend::*;
use interlock_wire::frontend::Request;
use interlock_wire::{Frame, diagnostic_field};
use interlock_writeset::codec;

use super::rider::{BatchOutcome, BatchedTransaction, name_of};
use super::statements::{Form, Statement};
use super::{Conversation, OUTPUT_BYTES_MAX, Parameters};

const BOARD_NAME: &[u8] = b"board";

/// How PostgreSQL describes [`BOARD_SQL`]: one `bytea` in, and one out.
const BOARD_TYPES: &[u8] = b"\0\x01\0\0\0\x11";
const BOARD_COLUMNS: &[u8] = b"\0\x01board\0\0\0\0\0\0\0\0\0\0\x11\xff\xff\xff\xff\xff\xff\0\0";

/// Why a convoy did not get to its end.
#[derive(Debug, PartialEq, Eq)]
pub enum Breakdown {
    /// This rider was running, and this is what becomes of it.
    Rider(usize, BatchOutcome),
    /// With this rider, the writes or the replies were too large. Those before it fit.
    Full(usize),
    Whole,
}

impl Breakdown {
    /// What it means for a convoy of so many riders that was cut off because it had said too much.
    pub fn with_full_output(self, riders: usize) -> Self {
        match self {
            Self::Rider(at, BatchOutcome::Alone) => Self::Full(at),
            Self::Whole => Self::Full(riders - 1),
            other => other,
        }
    }
}

/// What a convoy that has got to its end has said.
#[derive(Debug, PartialEq, Eq)]
pub struct Dealt {
    /// What each rider is to get if it commits.
    pub arrivals: Vec<BatchOutcome>,
    /// How much of their room the writes have taken, or the replies if that is more.
    pub percent_full: usize,
}

impl Conversation {
    /// The riders have passed their barriers, and have the settings of `session`.
    pub fn convoy(
        session: &Session,
        trips: &[&BatchedTransaction],
        locks: RiderLocks,
        unique: u64,
    ) -> Self {
        let session = Rc::new(Session { retries: 0, ..session.clone() });
        let mut convoy = Self::new(Vec::new(), session, Parameters::default(), usize::MAX, unique);
        convoy.output = Default::default();
        convoy.is_convoy = true;
        convoy.synchronized_before = u64::MAX;

        let board = Statement::new(BOARD_SQL.as_bytes(), BOARD_TYPES);
        convoy.define(
            BOARD_NAME,
            &board.text,
            &board.describe(BOARD_TYPES, BOARD_COLUMNS, 0, None),
        );
        let mut tape = Vec::new();
        for trip in trips {
            for (text, form) in &trip.statements {
                convoy.define(&name_of(form), text, form);
            }
            put_board(&mut tape, &trip.sequence_memory, trip.begun_at, locks);
            tape.extend(&trip.messages);
        }
        put_board(&mut tape, convoy.session.sequence_memory(), None, locks);
        Request::Sync.put(&mut tape);
        Request::Terminate.put(&mut tape);
        convoy.input.append(&tape);
        convoy
    }

    fn define(&mut self, name: &[u8], text: &[u8], form: &Form) {
        let known = self.statements.get(name).and_then(|it| it.form.get());
        if known.is_none_or(|it| it.prepared_at < form.prepared_at) {
            let statement = Statement::new(text, &form.types);
            statement.form.get_or_init(|| form.clone());
            self.statements.set(0, name, Some(Rc::new(statement)));
            self.statements.settle_before(1);
        }
    }
}

fn put_board(
    out: &mut Vec<u8>,
    sequence_memory: &[u8],
    begun_at: Option<Duration>,
    locks: RiderLocks,
) {
    let rider = codec::encode(&Rider { sequence_memory, begun_at, locks });
    let length = (rider.len() as u32).to_be_bytes();
    // One parameter and one result, both binary.
    let values = [b"\0\x01\0\x01\0\x01", &length[..], &rider, b"\0\x01\0\x01"].concat();
    Request::Bind { portal: b"", statement: BOARD_NAME, values: &values }.put(out);
    Request::Execute { portal: b"", rows_max: 0 }.put(out);
}

/// Deals out all that a convoy's conversation has said.
pub fn deal(output: &[u8], trips: &[&BatchedTransaction]) -> Result<Dealt, Breakdown> {
    let percent_full = (100 * output.len()).div_ceil(OUTPUT_BYTES_MAX);
    let mut output = Output { rest: output, rider: 0, percent_full };
    output.statement(|_| {}).map_err(|breakdown| match breakdown {
        Breakdown::Rider(_, BatchOutcome::Unfit) => breakdown,
        _ => Breakdown::Whole,
    })?;
    let arrivals = trips.iter().map(|trip| output.trip(trip)).collect::<Result<_, _>>()?;
    let error = std::iter::from_fn(|| output.next()).find(|frame| frame.tag() == ERROR_RESPONSE);
    match error.map(|frame| blame(frame, trips.len() - 1)) {
        None => Ok(Dealt { arrivals, percent_full: output.percent_full }),
        Some(full @ Breakdown::Full(_)) => Err(full),
        Some(_) => Err(Breakdown::Whole),
    }
}

fn blame(error: Frame, rider: usize) -> Breakdown {
    let arrival = match diagnostic_field(error.body(), b'C') {
        Some(b"40001") => BatchOutcome::Lost,
        Some(code) if code == CANNOT_RIDE_SQLSTATE.as_bytes() => BatchOutcome::Unfit,
        Some(code) if code == CONVOY_FULL_SQLSTATE.as_bytes() => return Breakdown::Full(rider),
        _ => BatchOutcome::Alone,
    };
    Breakdown::Rider(rider, arrival)
}

struct Output<'a> {
    rest: &'a [u8],
    /// Whose replies come next.
    rider: usize,
    percent_full: usize,
}

impl<'a> Output<'a> {
    fn next(&mut self) -> Option<Frame<'a>> {
        let frame = Frame::first(self.rest, usize::MAX).ok()??;
        self.rest = &self.rest[frame.bytes().len()..];
        Some(frame)
    }

    /// The call that follows a trip fires its deferred triggers, and so belongs to it.
    fn trip(&mut self, trip: &BatchedTransaction) -> Result<BatchOutcome, Breakdown> {
        let (mut replies, mut sequence_memory, mut percent_full) = (Vec::new(), Vec::new(), 0);
        for _ in 0..trip.executes {
            self.statement(|frame| {
                if !(trip.is_simple
                    && matches!(frame.tag(), PARSE_COMPLETE | BIND_COMPLETE | NO_DATA))
                {
                    replies.extend(frame.bytes());
                }
            })?;
        }
        // After the number of columns, and the length of the one.
        self.statement(|frame| match (frame.tag(), frame.body().get(6..)) {
            (NOTICE_RESPONSE, _) => replies.extend(frame.bytes()),
            (DATA_ROW, Some([percent, memory @ ..])) => {
                (percent_full, sequence_memory) = (*percent, memory.to_vec());
            }
            _ => {}
        })?;
        self.rider += 1;
        self.percent_full = self.percent_full.max(percent_full.into());
        Ok(BatchOutcome::Committed { replies, sequence_memory })
    }

    fn statement(&mut self, mut each: impl FnMut(Frame)) -> Result<(), Breakdown> {
        loop {
            // A convoy that took too long, or said too much, was cut off.
            let frame = self.next().ok_or(Breakdown::Rider(self.rider, BatchOutcome::Alone))?;
            if frame.tag() == ERROR_RESPONSE {
                return Err(blame(frame, self.rider));
            }
            each(frame);
            if matches!(frame.tag(), COMMAND_COMPLETE | PORTAL_SUSPENDED) {
                return Ok(());
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use interlock_wire::{Diagnostic, Severity, put_message};

    use super::*;

    /// A letter is a message, and `!` an error with this code.
    fn messages(tags: &str, code: &'static str) -> Vec<u8> {
        let mut out = Vec::new();
        for tag in tags.bytes().filter(|&tag| tag != b' ') {
            match tag {
                b'!' => Diagnostic::new(code, "").put(&mut out, Severity::Error),
                _ => put_message(&mut out, tag, &[]),
            }
        }
        out
    }

    #[test]
    fn each_rider_gets_its_own_replies_or_the_blame() {
        let simple =
            BatchedTransaction { executes: 1, is_simple: true, ..BatchedTransaction::default() };
        let pipeline = BatchedTransaction { executes: 2, ..BatchedTransaction::default() };
        let deal =
            |tags, code| deal(&messages(tags, code), &[&simple, &pipeline]).map(|it| it.arrivals);
        let gets =
            |tags| BatchOutcome::Committed { replies: messages(tags, ""), sequence_memory: vec![] };
        assert_eq!(deal("2DC 12nC 2NDC 2DC2Ds 2DC", ""), Ok(vec![gets("CN"), gets("2DC2Ds")]));

        assert_eq!(deal("2DC 12nC 2!Z", "23503"), Err(Breakdown::Rider(0, BatchOutcome::Alone)));
        assert_eq!(
            deal("2DC 12nC 2!Z", CANNOT_RIDE_SQLSTATE),
            Err(Breakdown::Rider(0, BatchOutcome::Unfit))
        );
        assert_eq!(
            deal("2DC 12nC 2DC 2C2!Z", "40001"),
            Err(Breakdown::Rider(1, BatchOutcome::Lost))
        );
        assert_eq!(deal("2DC 12nC 2DC 2D", ""), Err(Breakdown::Rider(1, BatchOutcome::Alone)));
        assert_eq!(deal("!Z", "25006"), Err(Breakdown::Whole));
        assert_eq!(deal("2DC 12nC 2DC 2C2C 2DC !Z", "54000"), Err(Breakdown::Whole));
        assert_eq!(deal("2DC 12nC 2!Z", CONVOY_FULL_SQLSTATE), Err(Breakdown::Full(0)));
        assert_eq!(deal("2DC 12nC 2DC 2C2C 2!Z", CONVOY_FULL_SQLSTATE), Err(Breakdown::Full(1)));
        assert_eq!(deal("2DC 12nC 2DC 2C2C 2DC !Z", CONVOY_FULL_SQLSTATE), Err(Breakdown::Full(1)));
    }
}
