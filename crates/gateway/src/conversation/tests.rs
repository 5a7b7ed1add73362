//! Interleavings that a real backend cannot be made to produce on demand. The test plays the
//! backend, and writes each side's messages as their type bytes.

use interlock_link::{Consistency, HandOff, REPORT_MESSAGE_TYPE, Report, Resume, Writes};
use interlock_replicator::CommitError;
use interlock_wire::frontend::{NO_TYPES, NO_VALUES, Request, Target};
use interlock_wire::{Frame, Severity, diagnostic_field, put_message};
use interlock_writeset::{Verdict, codec};

use super::*;
use crate::errors;

struct Script {
    conversation: Conversation,
    conditions: Conditions,
    idle: Option<Box<Backend>>,
}

/// Errors are followed by their code, and ReadyForQuery by its status.
fn drain(outbox: &mut Outbox) -> String {
    let (mut rest, mut words) = (outbox.writable(), Vec::new());
    while let Some(frame) = Frame::first(rest, usize::MAX).unwrap() {
        let detail = match frame.tag() {
            b'E' => diagnostic_field(frame.body(), b'C').unwrap_or_default(),
            b'Z' => frame.body(),
            _ => b"",
        };
        words.push(format!("{}{}", char::from(frame.tag()), detail.escape_ascii()));
        rest = &rest[frame.bytes().len()..];
    }
    outbox.wrote(outbox.writable().len());
    words.join(" ")
}

impl Script {
    fn new(consistency: Option<Consistency>) -> Self {
        let session = Rc::new(Session {
            state: vec![1],
            settings_bytes: 1,
            values_bytes: 1,
            parsing: 0,
            consistency,
            locking: false,
            optimistic: true,
            retries: 1,
            idle_timeout_ms: 0,
            idle_in_block_timeout_ms: 0,
            statement_timeout_ms: 0,
            lock_timeout_ms: 0,
            kept: <_>::default(),
            pinned: false,
        });
        let mut backend = Box::new(Backend::new());
        (backend.session, backend.has_begin) = (Some(session.clone()), true);
        let (now, standing) = (Duration::from_secs(100), Standing::Online);
        let mut script = Self {
            conversation: Conversation::new(Vec::new(), session, Parameters::default(), 1 << 20, 0),
            conditions: Conditions {
                is_replica: false,
                now,
                standing,
                readable: true,
                fresh: true,
                drain: Drain::No,
                is_staying: false,
                slots_changed_at: <_>::default(),
            },
            idle: Some(backend),
        };
        assert_eq!(script.client_gets(), "ZI");
        script
    }

    fn local() -> Self {
        Self::new(Some(Consistency::Local))
    }

    /// Plays the pool.
    fn need(&mut self) -> Need {
        loop {
            match self.conversation.advance(&self.conditions) {
                Need::Backend if self.conversation.backend.is_some() => {
                    self.conversation.go_ahead()
                }
                Need::Backend => self.conversation.lease(self.idle.take().unwrap()),
                Need::Release => self.idle = self.conversation.release(),
                need => return need,
            }
        }
    }

    fn client_sends(&mut self, requests: &[Request]) -> Need {
        let mut bytes = Vec::new();
        requests.iter().for_each(|request| request.put(&mut bytes));
        self.conversation.receive_from_client(&bytes);
        self.need()
    }

    fn query(&mut self, sql: &str) -> Need {
        self.client_sends(&[Request::Query { text: sql.as_bytes() }])
    }

    /// A word is a type byte and then the body, except `i` for a hand-off, `iu` for one without locks,
    /// and `E` with a code.
    fn backend_says(&mut self, words: &str) -> Need {
        let mut bytes = Vec::new();
        for (tag, body) in words.split(' ').map(|word| word.split_at(1)) {
            match tag.as_bytes()[0] {
                b'E' => Diagnostic::new(body, "").put(&mut bytes, Severity::Error),
                b'C' => put_message(&mut bytes, b'C', &[body.as_bytes(), b"\0"]),
                REPORT_MESSAGE_TYPE => {
                    let resume = Resume { tag: "COMMIT", ..Resume::default() };
                    let hand_off = HandOff {
                        locks: None,
                        xid: None,
                        waiter: None,
                        write_set: b"set",
                        is_job: false,
                        writes: if body == "u" { Writes::Unlocked } else { Writes::Locked },
                        trial_timeout_ms: None,
                        fence: None,
                        tables: Vec::new(),
                        draws: 0..0,
                        resume,
                        session: None,
                    };
                    put_message(&mut bytes, b'i', &[&codec::encode(&Report::HandOff(hand_off))]);
                }
                tag => put_message(&mut bytes, tag, &[body.as_bytes()]),
            }
        }
        bytes.chunks(3).for_each(|piece| self.conversation.receive_from_backend(piece));
        self.need()
    }

    fn decide(&mut self, outcome: Result<Verdict, CommitError>) {
        self.conversation.decided(outcome, self.conditions.now);
    }

    fn pass_barrier(&mut self) {
        self.conversation.synchronized(self.conversation.received());
    }

    fn shed(&mut self) -> bool {
        self.conversation.shed(crate::Overload::Crowd, self.conditions.standing)
    }

    fn client_gets(&mut self) -> String {
        self.need();
        drain(self.conversation.for_client())
    }

    fn backend_gets(&mut self) -> String {
        self.need();
        self.conversation.for_backend().map(drain).unwrap_or_default()
    }
}

const STATEMENT: [Request; 3] = [
    Request::Parse { name: b"", text: b"UPDATE", types: NO_TYPES },
    Request::Bind { portal: b"", statement: b"", values: NO_VALUES },
    Request::Execute { portal: b"", rows_max: 0 },
];

#[test]
fn begin_costs_no_backend_and_the_verdict_is_awaited_without_one() {
    let mut it = Script::local();
    it.query("BEGIN");
    assert_eq!((it.client_gets().as_str(), it.idle.is_some()), ("C ZT", true));
    it.query("UPDATE");
    assert_eq!(it.backend_gets(), "B E C Q");
    it.backend_says("2 CBEGIN 3 CUPDATE ZT");
    it.query("COMMIT");
    assert_eq!((it.client_gets(), it.backend_gets()), ("C ZT".into(), "Q".into()));
    assert_eq!((it.backend_says("i ZI"), it.idle.is_some()), (Need::Verdict, true));
    assert_eq!(&*it.conversation.write_set(), b"set");

    it.conversation.cancel();
    assert_eq!((it.client_gets().as_str(), it.conversation.take_interrupt()), ("", false));
    it.decide(Ok(Verdict::Commit));
    assert_eq!(it.client_gets(), "C ZI");
}

#[test]
fn short_messages_that_name_a_long_statement_are_served_one_quantum_at_a_time() {
    let mut it = Script::local();
    let text = format!("BEGIN READ ONLY /* {} */", " ".repeat(900_000));
    it.client_sends(&[Request::Parse { name: b"", text: text.as_bytes(), types: NO_TYPES }]);
    assert_eq!(it.client_gets(), "1");

    it.conversation.quantum.renew();
    it.client_sends(&[STATEMENT[1], STATEMENT[2], Request::Sync]);
    it.conversation.quantum.renew();
    assert_eq!(it.client_gets(), "");
    for replies in ["2 C", "ZT"] {
        assert!(it.conversation.quantum.is_exhausted());
        it.conversation.quantum.grant();
        assert_eq!(it.client_gets(), replies);
    }
}

#[test]
fn a_copy_that_is_preempted_as_it_begins_gets_one_ready() {
    let mut it = Script::local();
    let copy = Request::Parse { name: b"", text: b"COPY seat FROM STDIN", types: NO_TYPES };
    it.client_sends(&[copy, STATEMENT[1], STATEMENT[2], Request::Sync]);
    it.conversation.preempt(it.conditions.now, None, it.conditions.now);
    it.backend_says("1 t n 2 G");
    it.backend_says("E57014");
    it.backend_says("ZI");
    it.client_sends(&[Request::CopyData(b"1"), Request::CopyDone, Request::Sync]);
    assert_eq!(it.client_gets(), "1 2 G E40001 ZI");
}

#[test]
fn replies_are_held_until_the_last_try() {
    let mut it = Script::local();
    it.client_sends(&[&STATEMENT[..], &[Request::Flush, Request::Sync]].concat());
    for _ in 0..2 {
        assert_eq!(it.backend_gets(), "P D B E S");
        assert_eq!(it.backend_says("1 t T 2 D CUPDATE i EIL000 ZI"), Need::Verdict);
        assert_eq!(it.client_gets(), "");
        it.decide(Ok(Verdict::SnapshotTooOld));
    }
    assert_eq!(it.client_gets(), "1 2 E40001 ZI");
}

#[test]
fn a_statement_whose_locks_were_lost_on_the_way_to_the_log_is_run_again() {
    let mut it = Script::local();
    it.query("INSERT");
    it.backend_gets();
    it.backend_says("i ZI");
    it.decide(Ok(Verdict::LocksLost));
    assert_eq!((it.client_gets(), it.backend_gets()), ("".into(), "Q".into()));
}

#[test]
fn a_commit_whose_fate_is_unknown_is_never_run_again() {
    let mut it = Script::local();
    it.query("UPDATE");
    it.backend_gets();
    it.backend_says("i ZI");
    it.decide(Err(CommitError::Unknown));
    assert_eq!(it.client_gets(), "E08007 ZI");

    it.query("UPDATE");
    it.backend_says("i ZI");
    it.conversation.terminate(&errors::shutting_down());
    assert_eq!(it.client_gets(), "E08007");
}

#[test]
fn a_long_wait_is_run_again_with_a_notice_and_long_work_is_not() {
    let minute = Duration::from_secs(60);
    for (work, expected) in [(Duration::ZERO, "N"), (minute, "E40001 ZI")] {
        let mut it = Script::local();
        it.query("UPDATE");
        it.backend_gets();
        it.conversation.charge(minute, work);
        it.backend_says("i ZI");
        it.decide(Ok(Verdict::SnapshotTooOld));
        assert_eq!(it.client_gets(), expected);
    }
}

#[test]
fn a_request_to_preempt_an_earlier_transaction_is_ignored() {
    let mut it = Script::local();
    let now = it.conditions.now;
    it.query("UPDATE");
    it.conversation.preempt(now - Duration::from_nanos(1), None, now);
    assert!(!it.conversation.take_interrupt());
    it.conversation.preempt(now, None, now);
    assert!(it.conversation.take_interrupt());
}

#[test]
fn a_hand_off_that_outruns_its_preemption_is_not_submitted() {
    let mut it = Script::local();
    let now = it.conditions.now;
    it.query("UPDATE");
    it.backend_gets();
    it.conversation.preempt(now, None, now);
    assert_eq!(it.backend_says("i ZI"), Need::Nothing);
    assert!(!it.conversation.take_interrupt(), "the signal would hit the second try");
    assert_eq!((it.client_gets(), it.backend_gets()), ("".into(), "Q".into()));
}

#[test]
fn a_cancel_that_hits_the_deferred_begin_still_fails_the_block() {
    let mut it = Script::local();
    it.query("BEGIN");
    it.query("UPDATE");
    it.client_gets();
    it.backend_gets();
    // The backend now skips the Query, and says nothing until it gets a Sync.
    it.backend_says("2 E57014");
    assert_eq!(it.backend_gets(), "E S");
    it.backend_says("ZI");
    assert_eq!(it.client_gets(), "E57014 ZE");
}

#[test]
fn a_timeout_that_is_served_just_behind_the_deferred_begin_is_followed_by_a_ready() {
    let mut it = Script::local();
    it.query("BEGIN");
    it.query("UPDATE");
    it.client_gets();
    assert_eq!(it.backend_gets(), "B E C Q");
    it.backend_says("2 CBEGIN E57014");
    assert_eq!(it.backend_gets(), "E S");
    it.backend_says("ZE");
    assert_eq!(it.backend_gets(), "Q");
    it.backend_says("CROLLBACK ZI");
    assert_eq!(it.client_gets(), "E57014 ZE");
}

#[test]
fn nothing_is_shown_or_submitted_after_a_failed_adoption() {
    let mut it = Script::local();
    it.idle.as_mut().unwrap().session = None;
    it.query("UPDATE");
    assert_eq!(it.backend_gets(), "F Q");
    it.conversation.cancel();
    assert!(!it.conversation.take_interrupt());
    assert_eq!(it.backend_says("E42704 ZI T D i ZI"), Need::Close);
    assert_eq!((it.client_gets().as_str(), it.idle.is_some()), ("E42704", false));
}

#[test]
fn the_first_transaction_that_reads_is_synchronized_and_later_ones_only_if_stale() {
    let mut it = Script::new(None);
    for (sql, replies) in [("SET a = 1", "CSET ZI"), ("SELECT", "CSELECT ZI")] {
        assert_eq!(it.query(sql), Need::Barrier);
        it.pass_barrier();
        it.backend_gets();
        it.backend_says(replies);
    }
    assert_eq!(it.query("SELECT"), Need::Nothing);
    it.backend_says("CSELECT ZI");
    it.conditions.fresh = false;
    assert_eq!(it.query("SELECT"), Need::Barrier);
}

#[test]
fn a_barrier_covers_no_query_that_begins_after_another() {
    let mut it = Script::new(Some(Consistency::Synchronized));
    assert_eq!(it.client_sends(&[Request::Query { text: b"SELECT" }; 2]), Need::Barrier);
    let received = it.conversation.received();
    it.query("SELECT");
    it.conversation.synchronized(received);
    assert_eq!(it.backend_gets(), "Q");
    assert_eq!(it.backend_says("CSELECT ZI"), Need::Barrier);
    it.pass_barrier();
    assert_eq!(it.backend_gets(), "Q");
    assert_eq!(it.backend_says("CSELECT ZI"), Need::Barrier);
}

/// An adoption that goes alone ends idle, and so would cost the client its backend, each time.
#[test]
fn a_message_that_will_be_refused_does_not_wait_behind_its_own_adoption() {
    let parse = [Request::Parse { name: b"a", text: b"UPDATE", types: NO_TYPES }, Request::Sync];
    let mut it = Script::local();
    let statement = Rc::new(statements::Statement::new(b"UPDATE", NO_TYPES));
    it.conversation.statements.set(0, b"a", Some(statement));
    it.idle.as_mut().unwrap().session = None;
    it.client_sends(&parse);
    assert_eq!(it.backend_gets(), "F P E S");

    let (mut it, mut call) = (Script::local(), Vec::new());
    it.idle.as_mut().unwrap().session = None;
    interlock_wire::frontend::put_function_call(&mut call, backend::ADOPT_OID, b"");
    it.conversation.receive_from_client(&call);
    assert_eq!((it.client_gets().as_str(), it.idle.is_some()), ("E42501 ZI", true));
}

impl Script {
    /// A client that has seen one statement of its transaction block.
    fn in_block() -> Self {
        let mut it = Self::local();
        it.query("BEGIN");
        it.query("UPDATE");
        it.backend_gets();
        it.backend_says("2 CBEGIN 3 CUPDATE ZT");
        it.client_gets();
        it
    }

    /// Pre-empts the transaction once any grace is over.
    fn preempt(&mut self) {
        let now = self.conditions.now;
        self.conversation.preempt(now, None, now + Duration::from_secs(1));
    }

    /// Plays a backend in a failed block, which owes nothing but ReadyForQuery.
    fn fail_block(&mut self) {
        while self.idle.is_none() {
            let is_rollback = self.backend_gets() == "Q";
            self.backend_says(if is_rollback { "CROLLBACK ZI" } else { "ZE" });
        }
    }
}

fn extended(text: &str) -> [Request<'_>; 4] {
    let parse = Request::Parse { name: b"", text: text.as_bytes(), types: NO_TYPES };
    [parse, STATEMENT[1], Request::Describe(Target::Portal(b"")), STATEMENT[2]]
}

#[test]
fn a_preempted_ending_ends_its_transaction_whichever_message_is_hit() {
    let endings = [
        ("COMMIT", "E40001 ZI"),
        ("END AND CHAIN", "E40001 ZI"),
        ("ROLLBACK", "C ZI"),
        ("ABORT AND CHAIN", "C ZT"),
    ];
    let follower = extended("BEGIN");
    for (text, outcome) in endings {
        let alone = [&extended(text)[..], &[Request::Sync]].concat();
        let followed = [&extended(text)[..], &follower, &[Request::Sync]].concat();
        let batches = if outcome.starts_with('E') { vec![alone, followed] } else { vec![alone] };
        for batch in &batches {
            // So many messages have arrived, and the backend has answered so many of them.
            for (arrived, answered) in (1..=batch.len()).flat_map(|n| (0..4).map(move |m| (n, m))) {
                if answered > arrived {
                    continue;
                }
                let mut it = Script::in_block();
                it.client_sends(&batch[..arrived]);
                ["1 t n", "2", "n"][..answered].iter().for_each(|reply| _ = it.backend_says(reply));
                it.preempt();
                it.backend_gets();
                if answered < arrived {
                    it.backend_says("E57014");
                }
                it.fail_block();
                it.client_sends(&batch[arrived..]);
                let story = format!("{text}, {arrived} arrived, {answered} answered");
                assert_eq!(it.client_gets(), format!("1 2 n {outcome}"), "{story}");
            }
        }
        let mut it = Script::in_block();
        it.query(text);
        it.preempt();
        it.backend_gets();
        it.backend_says("E57014");
        it.fail_block();
        assert_eq!(it.client_gets(), outcome);
    }
}

#[test]
fn a_commit_that_is_skipped_after_a_preemption_leaves_the_block_failed() {
    let mut it = Script::in_block();
    it.client_sends(&[&STATEMENT[..], &extended("COMMIT"), &[Request::Sync]].concat());
    it.preempt();
    it.backend_gets();
    it.backend_says("1 t n 2 E57014");
    it.fail_block();
    assert_eq!(it.client_gets(), "1 2 E40001 ZE");
}

/// Such a commit is of temporary rows or of settings, and nothing takes it back.
#[test]
fn a_local_commit_that_outruns_its_preemption_is_reported_as_a_commit() {
    let mut it = Script::in_block();
    it.query("COMMIT");
    it.preempt();
    it.backend_gets();
    it.backend_says("CCOMMIT ZI");
    assert_eq!(it.client_gets(), "C ZI");
}

#[test]
fn only_what_has_never_run_is_told_that_it_was_shed() {
    let queues = |it: &mut Script| it.conversation.advance(&it.conditions) == Need::Backend;
    let mut it = Script::local();
    let mut bytes = Vec::new();
    Request::Query { text: b"UPDATE" }.put(&mut bytes);
    it.conversation.receive_from_client(&bytes);
    assert!(queues(&mut it) && it.shed());
    assert_eq!(it.client_gets(), "E53000 ZI");

    it.query("UPDATE");
    it.backend_gets();
    it.backend_says("i ZI");
    it.decide(Ok(Verdict::SnapshotTooOld));
    assert!(queues(&mut it) && it.shed());
    assert_eq!(it.client_gets(), "E40001 ZI");

    it.conversation.receive_from_client(&bytes);
    assert!(queues(&mut it));
    it.conversation.unit.as_mut().unwrap().runs_alone = true;
    assert!(it.shed());
    assert_eq!(it.client_gets(), "E40001 ZI");

    let mut it = Script::in_block();
    it.preempt();
    it.fail_block();
    bytes.clear();
    [STATEMENT[0], Request::Sync].iter().for_each(|request| request.put(&mut bytes));
    it.conversation.receive_from_client(&bytes);
    assert!(queues(&mut it) && it.shed());
    assert_eq!(it.client_gets(), "E40001 ZE");

    // The rest of a query string, after a COMMIT in it, waits for as long as it takes.
    it = Script::in_block();
    it.preempt();
    it.fail_block();
    bytes.clear();
    Request::Query { text: b"ROLLBACK; UPDATE" }.put(&mut bytes);
    it.conversation.receive_from_client(&bytes);
    assert!(queues(&mut it) && !it.shed() && queues(&mut it));
}

#[test]
fn a_member_that_has_stepped_aside_sends_those_whom_it_sheds_elsewhere() {
    for (text, answer) in [("UPDATE", "E25006 ZI"), ("SELECT", "E57P03 ZI")] {
        let (mut it, mut bytes) = (Script::local(), Vec::new());
        Request::Query { text: text.as_bytes() }.put(&mut bytes);
        it.conversation.receive_from_client(&bytes);
        assert_eq!(it.conversation.advance(&it.conditions), Need::Backend);
        it.conditions.standing = Standing::Lagging;
        assert!(it.shed());
        assert_eq!(it.client_gets(), answer);
    }
}

#[test]
fn housekeeping_that_is_hit_by_a_preemption_succeeds_and_the_commit_fails() {
    let tags = ["CSAVEPOINT", "CDEALLOCATE", "CRELEASE"];
    for answered in 0..tags.len() {
        let mut it = Script::in_block();
        it.query("SAVEPOINT a; DEALLOCATE b; RELEASE a");
        tags[..answered].iter().for_each(|tag| _ = it.backend_says(tag));
        it.preempt();
        it.backend_gets();
        it.backend_says("E57014");
        it.fail_block();
        assert_eq!(it.client_gets(), "C C C ZT");
        it.query("COMMIT");
        assert_eq!(it.client_gets(), "E40001 ZI");
    }
    let replies = ["1 t n", "2", "n", "CROLLBACK"];
    for answered in 0..=replies.len() {
        let mut it = Script::in_block();
        it.query("SAVEPOINT a");
        it.backend_says("CSAVEPOINT ZT");
        it.client_gets();
        it.client_sends(&[&extended("ROLLBACK TO a")[..], &[Request::Sync]].concat());
        replies[..answered].iter().for_each(|reply| _ = it.backend_says(reply));
        it.preempt();
        it.backend_gets();
        it.backend_says("E57014");
        it.fail_block();
        assert_eq!(it.client_gets(), "1 2 n C ZT", "{answered} answered");
        it.query("COMMIT");
        assert_eq!(it.client_gets(), "E40001 ZI");
    }
}

#[test]
fn no_way_of_closing_denies_a_commit_whose_sync_is_still_to_come() {
    let committed = || {
        let mut it = Script::in_block();
        it.client_sends(&extended("COMMIT"));
        it.backend_gets();
        it.backend_says("1 t n 2 n i EIL000");
        it.backend_gets();
        assert_eq!(it.backend_says("ZI"), Need::Verdict);
        it.decide(Ok(Verdict::Commit));
        assert_eq!(it.client_gets(), "1 2 n C");
        it
    };
    type Closing = fn(&mut Script);
    let closings: [(Closing, &str); 5] = [
        (|it| it.conditions.drain = Drain::Refusing, "ZI"),
        (|it| it.conditions.drain = Drain::Closing, "ZI"),
        (|it| it.conversation.move_on(), "ZI"),
        (|it| it.conversation.dismiss(), "ZI E57P01"),
        (|it| it.conversation.terminate(&errors::shutting_down()), "E08007"),
    ];
    for (close, expected) in closings {
        let mut it = committed();
        close(&mut it);
        it.client_sends(&[Request::Sync]);
        assert_eq!(it.client_gets(), expected);
    }
}

#[test]
fn a_drain_leaves_a_pool_time_to_reset_the_session_after_its_commit() {
    let mut it = Script::local();
    it.query("UPDATE");
    it.backend_gets();
    it.conditions.drain = Drain::Closing;
    it.backend_says("i ZI");
    it.decide(Ok(Verdict::Commit));
    assert_eq!(it.client_gets(), "C ZI");
    it.query("RESET ALL");
    it.backend_gets();
    it.backend_says("CRESET ZI");
    assert_eq!(it.client_gets(), "C ZI");
    it.conditions.now += closing::RESET_PATIENCE;
    assert_eq!(it.client_gets(), "E57P01");
}

#[test]
fn a_session_that_ends_in_the_reset_after_its_commit_does_not_deny_that() {
    for (next, expected) in [("RESET ALL", "E08007"), ("SELECT", "E57P01")] {
        let mut it = Script::local();
        it.query("UPDATE");
        it.backend_gets();
        it.backend_says("i ZI");
        it.decide(Ok(Verdict::Commit));
        assert_eq!(it.client_gets(), "C ZI");
        it.query(next);
        it.conversation.terminate(&errors::terminated());
        assert_eq!(it.client_gets(), expected);
    }
}

#[test]
fn a_reset_is_neither_shed_nor_sent_away_and_does_not_count_as_the_first_read() {
    let (mut it, mut bytes) = (Script::new(None), Vec::new());
    Request::Query { text: b"SELECT pg_advisory_unlock_all(); RESET ALL" }.put(&mut bytes);
    it.conversation.receive_from_client(&bytes);
    it.conditions.drain = Drain::Refusing;
    assert_eq!(it.need(), Need::Barrier);
    it.conversation.miss_barrier(Standing::Online);
    assert_eq!(it.conversation.advance(&it.conditions), Need::Backend);
    assert!(!it.shed());
    it.backend_gets();
    it.backend_says("CSELECT CRESET ZI");
    assert_eq!(it.client_gets(), "C C ZI");
    it.conditions.drain = Drain::No;
    assert_eq!(it.query("SELECT"), Need::Barrier);
}

#[test]
fn a_cancel_is_not_answered_with_an_invitation_to_retry() {
    let mut it = Script::local();
    it.query("UPDATE");
    it.backend_gets();
    it.conversation.cancel();
    it.backend_says("i ZI");
    it.decide(Ok(Verdict::SnapshotTooOld));
    assert_eq!(it.client_gets(), "E57014 ZI");
}

#[test]
fn what_follows_a_commit_that_was_bound_early_passes_a_barrier() {
    let mut it = Script::new(Some(Consistency::Synchronized));
    let bind = Request::Bind { portal: b"c", statement: b"", values: NO_VALUES };
    it.query("BEGIN");
    it.client_sends(&[&[extended("COMMIT")[0], bind], &STATEMENT[..], &[Request::Sync]].concat());
    it.backend_says("2 CBEGIN 3 1 t n 2");
    it.pass_barrier();
    it.backend_gets();
    it.backend_says("1 t n 2 CUPDATE ZT");
    let commit = Request::Execute { portal: b"c", rows_max: 0 };
    it.client_sends(&[&[commit], &STATEMENT[..], &[Request::Sync]].concat());
    assert_eq!(it.backend_gets(), "E H");
    assert_eq!(it.backend_says("CCOMMIT"), Need::Barrier);
}

#[test]
fn what_follows_the_first_of_two_bound_endings_passes_a_barrier() {
    let mut it = Script::new(Some(Consistency::Synchronized));
    let bind = |portal| Request::Bind { portal, statement: b"", values: NO_VALUES };
    let endings = [extended("COMMIT")[0], bind(b"c"), bind(b"d")];
    it.query("BEGIN");
    it.client_sends(&[&endings[..], &STATEMENT, &[Request::Sync]].concat());
    it.backend_says("2 CBEGIN 3 1 t n 2 2");
    it.pass_barrier();
    it.backend_gets();
    it.backend_says("1 t n 2 CUPDATE ZT");
    let commit = Request::Execute { portal: b"c", rows_max: 0 };
    it.client_sends(&[&[commit], &STATEMENT[..], &[Request::Sync]].concat());
    assert_eq!(it.backend_gets(), "E H");
    assert_eq!(it.backend_says("CCOMMIT"), Need::Barrier);
}

#[test]
fn a_session_that_is_terminated_while_in_doubt_is_not_told_that_nothing_has_committed() {
    let mut it = Script::local();
    it.query("UPDATE");
    it.backend_gets();
    it.backend_says("i ZI");
    it.conversation.dismiss();
    it.decide(Err(CommitError::Unknown));
    assert_eq!(it.client_gets(), "E08007 E08007");
}

#[test]
fn what_an_idle_client_keeps_is_counted_or_freed() {
    let long = 900_000;
    let mut it = Script::local();
    it.query(&format!("BEGIN /* {} */ READ ONLY", " ".repeat(long)));
    assert!(it.conversation.held_bytes() > long);
    it.query("COMMIT");
    assert!(it.conversation.begin.is_none());

    let session =
        Session { state: vec![1; long], pinned: true, ..it.conversation.session().clone() };
    it.conversation.session = Rc::new(session);
    assert!(it.conversation.held_bytes() > long);
    it.idle.as_mut().unwrap().session = Some(it.conversation.session.clone());
    it.query("SELECT");
    it.backend_gets();
    it.backend_says(&format!("D{} CSELECT ZI", "x".repeat(long)));
    assert!(it.conversation.backend().partial.capacity() < long);
}

#[test]
fn a_rider_learns_how_its_unnamed_statement_was_described() {
    let mut it = Script::local();
    let mut bytes = Vec::new();
    STATEMENT.iter().chain(&[Request::Sync]).for_each(|request| request.put(&mut bytes));
    it.conversation.receive_from_client(&bytes);
    assert_eq!(it.conversation.advance(&it.conditions), Need::Backend);
    let trip = it.conversation.board().unwrap();

    let mut convoy = Script::local();
    convoy.conversation =
        Conversation::convoy(it.conversation.session(), &[&trip], Default::default(), 0);
    let board = convoy.conversation.statements.get(b"board").unwrap().form.get().unwrap().digest;
    convoy.idle.as_mut().unwrap().keep((board, 0), backend::Slot::NOTHING, Duration::ZERO);
    convoy.backend_gets();
    convoy.backend_says("2 D CSELECT 1 t\0\0 n 2 CUPDATE 2 D CSELECT ZI");
    let mut dealt = deal(convoy.conversation.for_client().writable(), &[&trip]).unwrap();
    it.conversation.leave_convoy(dealt.arrivals.remove(0));
    assert_eq!(it.client_gets(), "1 2 C ZI");
    assert_eq!(it.conversation.statements.types_if_rowless(b"").as_deref(), Some(NO_TYPES));
}

#[test]
fn the_extension_cannot_fail_housekeeping_either() {
    let mut it = Script::in_block();
    it.query("DEALLOCATE a");
    it.backend_gets();
    it.backend_says("E25006");
    it.fail_block();
    assert_eq!(it.client_gets(), "C ZT");
    it.query("COMMIT");
    assert_eq!(it.client_gets(), "E25006 ZI");
}

/// Such a commit was made in place, or was of temporary rows.
#[test]
fn an_eviction_between_a_commit_in_the_backend_and_its_sync_denies_nothing() {
    for is_sync_sent in [false, true] {
        let mut it = Script::in_block();
        it.client_sends(&[&extended("COMMIT")[..], &[Request::Flush]].concat());
        it.backend_says("1 t n 2 n CCOMMIT");
        if is_sync_sent {
            it.client_sends(&[Request::Sync]);
        }
        it.conversation.evict();
        it.backend_gets();
        it.backend_says("E57014 ZI");
        if !is_sync_sent {
            it.client_sends(&[Request::Sync]);
        }
        assert_eq!(it.client_gets(), "1 2 n C ZI");
    }
}

#[test]
fn a_block_that_has_failed_stays_so_when_it_is_rolled_back_under_a_savepoint_command() {
    let mut it = Script::local();
    it.query("BEGIN");
    it.query("UPDATE");
    it.backend_says("2 CBEGIN 3 E22012 ZE");
    assert_eq!(it.client_gets(), "C ZT E22012 ZE");
    it.query("SAVEPOINT s");
    it.conversation.evict();
    it.backend_says("E25P02 ZE");
    it.backend_says("CROLLBACK ZI");
    assert_eq!(it.client_gets(), "E25P02 ZE");
    it.query("ROLLBACK");
    assert_eq!(it.client_gets(), "C ZI");
}

#[test]
fn an_unnamed_statement_whose_reading_matters_does_not_ride() {
    for (text, rides) in [("UPDATE 'Zurich'", true), ("UPDATE 'Zürich'", false)] {
        let (mut it, mut bytes) = (Script::local(), Vec::new());
        Request::Parse { name: b"", text: text.as_bytes(), types: NO_TYPES }.put(&mut bytes);
        STATEMENT[1..].iter().chain(&[Request::Sync]).for_each(|request| request.put(&mut bytes));
        it.conversation.receive_from_client(&bytes);
        assert_eq!(it.conversation.advance(&it.conditions), Need::Backend);
        assert_eq!(it.conversation.board().is_some(), rides, "{text}");
    }
}

#[test]
fn a_cancel_at_a_barrier_leaves_the_savepoints_of_a_block() {
    let mut it = Script::new(Some(Consistency::Synchronized));
    it.query("BEGIN; UPDATE; SAVEPOINT s");
    it.pass_barrier();
    it.backend_gets();
    it.backend_says("CBEGIN CUPDATE CSAVEPOINT ZT");
    it.client_gets();
    assert_eq!(it.query("SELECT"), Need::Barrier);
    it.conversation.cancel();
    it.client_sends(&[]);
    assert_eq!(it.backend_gets(), "E S");
    it.backend_says("E34000 ZE");
    assert_eq!((it.client_gets().as_str(), it.backend_gets().as_str()), ("E57014 ZE", ""));
}

#[test]
fn a_statement_behind_a_lost_chain_rides_in_no_convoy() {
    let mut it = Script::in_block();
    it.query("COMMIT AND CHAIN");
    it.backend_gets();
    it.backend_says("i ZI");
    it.decide(Ok(Verdict::Disowned));
    assert_eq!(it.client_gets(), "E40001 ZI");
    let mut bytes = Vec::new();
    STATEMENT.iter().chain(&[Request::Sync]).for_each(|request| request.put(&mut bytes));
    it.conversation.receive_from_client(&bytes);
    assert_eq!(it.conversation.advance(&it.conditions), Need::Backend);
    assert!(it.conversation.board().is_none());
}

#[test]
fn a_cancel_at_a_barrier_fails_no_housekeeping() {
    let mut it = Script::new(Some(Consistency::Synchronized));
    it.query("BEGIN; UPDATE; SAVEPOINT s");
    it.pass_barrier();
    it.backend_gets();
    it.backend_says("CBEGIN CUPDATE CSAVEPOINT ZT");
    assert_eq!(it.query("DEALLOCATE pdo_stmt_00000001"), Need::Barrier);
    it.conversation.cancel();
    it.pass_barrier();
    assert_eq!(it.backend_gets(), "Q");
}

#[test]
fn a_chain_is_guarded_whatever_error_of_ours_has_failed_it() {
    let mut it = Script::in_block();
    it.query("COMMIT AND CHAIN");
    it.backend_gets();
    it.backend_says("i ZI");
    it.decide(Err(CommitError::TooLarge));
    it.query("UPDATE");
    assert_eq!(it.client_gets(), "E54000 ZI E40001 ZE");
}

#[test]
fn a_session_that_ends_in_a_reset_by_the_extended_protocol_does_not_deny_its_commit() {
    let mut it = Script::local();
    it.query("UPDATE");
    it.backend_gets();
    it.backend_says("i ZI");
    it.decide(Ok(Verdict::Commit));
    assert_eq!(it.client_gets(), "C ZI");
    let parse = Request::Parse { name: b"", text: b"RESET ALL", types: NO_TYPES };
    it.client_sends(&[parse, STATEMENT[1], STATEMENT[2], Request::Sync]);
    it.conversation.terminate(&errors::terminated());
    assert_eq!(it.client_gets(), "E08007");
}

#[test]
fn a_reset_for_which_no_backend_can_be_started_does_not_deny_a_commit() {
    for (has_sold, next, expected) in
        [(true, "RESET ALL", "E08007"), (false, "RESET ALL", "E08006"), (true, "SELECT", "E57P03")]
    {
        let (mut it, mut bytes) = (Script::local(), Vec::new());
        if has_sold {
            it.query("UPDATE");
            it.backend_gets();
            it.backend_says("i ZI");
            it.decide(Ok(Verdict::Commit));
        }
        it.query("CLOSE ALL");
        it.backend_gets();
        it.backend_says("CCLOSE ZI");
        it.client_gets();
        Request::Query { text: next.as_bytes() }.put(&mut bytes);
        it.conversation.receive_from_client(&bytes);
        assert_eq!(it.conversation.advance(&it.conditions), Need::Backend);
        it.conversation.close(Some(&Diagnostic::new("57P03", "")));
        assert_eq!(it.client_gets(), expected);
    }
}

#[test]
fn the_wait_for_a_barrier_does_not_count_as_idle_time() {
    let mut it = Script::new(Some(Consistency::Synchronized));
    it.query("BEGIN; UPDATE");
    it.pass_barrier();
    it.backend_gets();
    it.backend_says("CBEGIN CUPDATE ZT");
    Rc::make_mut(&mut it.conversation.session).idle_in_block_timeout_ms = 250;
    assert_eq!(it.query("SELECT"), Need::Barrier);
    assert_eq!([it.backend_gets(), it.backend_gets()], ["H", ""]);
    it.pass_barrier();
    assert_eq!(it.backend_gets(), "Q");
}

/// A rider with these timeouts, and when it is to leave its line.
fn rider_with(statement_timeout_ms: u32, lock_timeout_ms: u32) -> (Script, Option<Duration>) {
    let mut it = Script::local();
    let session = it.conversation.session().clone();
    it.conversation.session = Rc::new(Session { statement_timeout_ms, lock_timeout_ms, ..session });
    let mut bytes = Vec::new();
    Request::Query { text: b"UPDATE train" }.put(&mut bytes);
    it.conversation.receive_from_client(&bytes);
    assert_eq!(it.conversation.advance(&it.conditions), Need::Backend);
    it.conversation.board().unwrap();
    let patience = it.conversation.get_in_line(&[Key::from_hash(7)]);
    let patience = patience.map(|deadline| deadline - it.conditions.now);
    (it, patience)
}

#[test]
fn a_rider_leaves_its_line_at_the_earlier_of_its_timeouts() {
    for (statement_ms, lock_ms, expected) in
        [(0, 0, None), (900, 0, Some(900)), (0, 300, Some(300)), (200, 300, Some(200))]
    {
        assert_eq!(rider_with(statement_ms, lock_ms).1, expected.map(Duration::from_millis));
    }
}

#[test]
fn the_time_in_line_counts_against_the_timeouts_of_a_run_alone() {
    let (mut it, _) = rider_with(1000, 800);
    let (boarded_at, time) = (it.conditions.now, Duration::from_millis(700));
    it.conditions.now += time;
    it.conversation.leave_convoy(BatchOutcome::Alone);
    it.need();
    assert_eq!(it.conversation.rerun_deadline(), Some(boarded_at + Duration::from_secs(1)));
    let rows = codec::encode(&[Key::from_hash(7)].as_slice());
    let queued = codec::encode(&interlock_link::Queued { rows: &rows, time });
    let sent = it.conversation.for_backend().unwrap().writable();
    assert!(sent.windows(queued.len()).any(|it| it == queued));
}

#[test]
fn a_rider_that_is_closed_just_as_it_leaves_its_line_stays_closed() {
    let endings: [fn(&mut Conversation); 3] = [
        Conversation::hang_up,
        |it| it.close(Some(&crate::errors::out_of_memory())),
        |it| it.terminate(&crate::errors::shutting_down()),
    ];
    for end in endings {
        for arrival in [BatchOutcome::Alone, BatchOutcome::Lost, BatchOutcome::Unknown] {
            let (mut it, _) = rider_with(1000, 0);
            end(&mut it.conversation);
            it.conversation.advance(&it.conditions);
            let last_word = it.conversation.for_client().writable().to_vec();
            it.conversation.leave_convoy(arrival);
            assert_eq!(it.conversation.advance(&it.conditions), Need::Close);
            assert_eq!(it.conversation.for_client().writable(), last_word);
        }
    }
}
