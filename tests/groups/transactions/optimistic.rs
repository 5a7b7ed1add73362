//! What an optimistic transaction's client sees is the same, whether or not it begins in a lane.

use interlock_tests::requests::{
    EXECUTE, Flush, Request, Sync, bind, describe, parse, pipeline, query,
};
use interlock_tests::{Group, Raw, wait_until};
use interlock_wire::frontend::Target;

use super::lane::{READ, SELL, begin_in_lane, buyer, lane_statements, run, start_with};

/// Makes two tests of each function that takes `has_lanes`.
macro_rules! with_and_without_lanes {
    ($($story:ident),* $(,)?) => {$(
        mod $story {
            #[test]
            fn in_a_lane() {
                super::$story(true);
            }

            #[test]
            fn on_a_backend() {
                super::$story(false);
            }
        }
    )*};
}

with_and_without_lanes!(
    a_cancel_fails_the_block_and_no_later_one,
    a_statement_timeout_counts_for_each_statement_alone,
    an_idle_transaction_is_ended_by_its_timeout,
    an_idle_transaction_is_listed_and_can_be_terminated,
    an_idle_transaction_is_evicted_from_a_full_pool,
    a_revoked_right_and_a_dropped_role_count_at_once,
    an_error_in_a_pipeline_undoes_what_came_before_it,
    the_outcome_of_a_lost_connection_is_known,
);

struct Stage {
    group: Group,
    has_lanes: bool,
}

impl Stage {
    fn new(has_lanes: bool, settings: &[&str]) -> Self {
        let switch = format!("clients.shared_lane={has_lanes}");
        Self { group: start_with(&[&[&*switch], settings].concat()), has_lanes }
    }

    fn connect(&self, settings: &[(&str, &str)]) -> Raw {
        Raw::try_connect(&self.group.url(1), settings).unwrap()
    }

    fn begin(&self, client: &mut Raw, sql: &str) {
        if self.has_lanes {
            return begin_in_lane(&self.group, client, sql);
        }
        client.query("BEGIN");
        assert!(run(client, sql).ends_with("Z:T"));
    }

    /// A client that has sold a seat, and not yet committed.
    fn seller(&self, settings: &[(&str, &str)]) -> Raw {
        let mut client = self.connect(settings);
        self.begin(&mut client, SELL);
        client
    }
}

fn a_cancel_fails_the_block_and_no_later_one(has_lanes: bool) {
    let stage = Stage::new(has_lanes, &[]);
    let (mut client, observer) = (stage.seller(&[]), stage.group.operator(1));
    client.canceller(false)();
    client.send(&[query("SELECT pg_sleep(600)")]);
    let sleepers = "SELECT pid FROM pg_stat_activity WHERE wait_event = 'PgSleep'";
    wait_until("it sleeps", || observer.run(sleepers).len() == 1);
    client.canceller(false)();
    assert_eq!(client.replies_through("Z"), "T:pg_sleep, E:57014, Z:E");
    assert_eq!(client.query("COMMIT"), "C:ROLLBACK, Z:I");
    stage.begin(&mut client, SELL);
    assert_eq!(client.query("COMMIT"), "C:COMMIT, Z:I");
    assert_eq!(buyer(&stage.group), "ann");
}

fn a_statement_timeout_counts_for_each_statement_alone(has_lanes: bool) {
    let (stage, settings) = (Stage::new(has_lanes, &[]), [("statement_timeout", "5s")]);
    let (mut patient, mut slow) = (stage.seller(&settings), stage.connect(&settings));
    stage.begin(&mut slow, READ);
    assert_eq!(run(&mut slow, "SELECT pg_sleep(600)"), "1, 2, E:57014, Z:E");
    assert_eq!(run(&mut patient, READ), "1, 2, D:, C:SELECT 1, Z:T");
    assert_eq!(patient.query("COMMIT"), "C:COMMIT, Z:I");
}

fn an_idle_transaction_is_ended_by_its_timeout(has_lanes: bool) {
    let stage = Stage::new(has_lanes, &[]);
    wait_until("one that ran where it should has timed out", || {
        let mut client = stage.connect(&[("idle_in_transaction_session_timeout", "50ms")]);
        client.send(&[pipeline(&["BEGIN", SELL]), vec![Sync]].concat());
        let replies = client.replies_through("closed");
        assert!(replies.ends_with("E:25P03, closed"), "{replies}");
        (lane_statements(&stage.group) > 0) == has_lanes
    });
    assert_eq!(buyer(&stage.group), "");
}

fn an_idle_transaction_is_listed_and_can_be_terminated(has_lanes: bool) {
    let stage = Stage::new(has_lanes, &[]);
    let (mut client, admin) =
        (stage.seller(&[("application_name", "till")]), stage.group.session(1));
    let listed = "FROM pg_stat_activity WHERE application_name = 'till'";
    let expected = format!("{}|idle in transaction", client.pid());
    assert_eq!(admin.run(&format!("SELECT pid, state {listed}")), [expected]);
    assert_eq!(admin.run(&format!("SELECT pg_terminate_backend(pid) {listed}")), ["t"]);
    assert_eq!(client.replies_through("closed"), "E:57P01, closed");
    assert_eq!(buyer(&stage.group), "");
}

fn an_idle_transaction_is_evicted_from_a_full_pool(has_lanes: bool) {
    let stage = Stage::new(has_lanes, &["clients.backends_max=4"]);
    let (mut idle, observer) = (stage.seller(&[]), stage.group.backdoor(1));
    let mut busy = [(); 4].map(|()| stage.connect(&[]));
    busy.iter_mut().for_each(|it| it.send(&[query("SELECT pg_sleep(600); COMMIT")]));
    let sleepers = "SELECT pid FROM pg_stat_activity WHERE wait_event = 'PgSleep'";
    wait_until("all four have a backend", || observer.run(sleepers).len() == 4);
    busy.iter().for_each(|it| it.canceller(false)());
    assert_eq!(run(&mut idle, READ), "E:40001, Z:E");
    assert_eq!(buyer(&stage.group), "");
}

fn a_revoked_right_and_a_dropped_role_count_at_once(has_lanes: bool) {
    let stage = Stage::new(has_lanes, &[]);
    let admin = stage.group.superuser(1);
    admin.run("CREATE ROLE tills; CREATE ROLE ann LOGIN PASSWORD 'one'");
    let mut client = Raw::connect(&stage.group.url_as(1, "ann", "one"));
    for revocation in ["REVOKE ALL ON seat FROM tills", "REVOKE tills FROM ann"] {
        admin.run("GRANT ALL ON seat TO tills; GRANT tills TO ann");
        stage.begin(&mut client, READ);
        client.query("COMMIT");
        admin.run(revocation);
        assert_eq!(run(&mut client, READ), "1, E:42501, Z:I");
    }
    admin.run("GRANT tills TO ann");
    stage.begin(&mut client, SELL);
    admin.run("DROP ROLE ann");
    assert_eq!(client.replies_through("closed"), "E:57P01, closed");
    assert_eq!(buyer(&stage.group), "");
}

fn an_error_in_a_pipeline_undoes_what_came_before_it(has_lanes: bool) {
    let stage = Stage::new(has_lanes, &[]);
    let mut client = stage.connect(&[]);
    let statements = [READ, SELL, "SELECT 1 / (id - 2) FROM seat WHERE id = 2", READ];
    let replies = "1, 2, D:, C:SELECT 1, 1, 2, C:UPDATE 1, 1, 2, E:22012";
    wait_until("they have run where they should", || {
        let alone = client.exchange(&[pipeline(&statements), vec![Sync]].concat());
        assert_eq!(alone, format!("{replies}, Z:I"));
        let block = pipeline(&[&["BEGIN"], &statements[..], &["COMMIT"]].concat());
        let in_block = client.exchange(&[block, vec![Sync]].concat());
        assert_eq!(in_block, format!("1, 2, C:BEGIN, {replies}, Z:E"));
        assert_eq!(client.query("COMMIT"), "C:ROLLBACK, Z:I");
        (lane_statements(&stage.group) >= 8) == has_lanes
    });
    assert_eq!(buyer(&stage.group), "");
}

fn the_outcome_of_a_lost_connection_is_known(has_lanes: bool) {
    let stage = Stage::new(has_lanes, &[]);
    for (last_words, outcome, sold) in [("", "aborted", ""), ("COMMIT", "committed", "ann")] {
        let mut client = stage.seller(&[]);
        let replies = client.query("SELECT interlock.transaction_id()");
        let name = replies.split(", ").find_map(|it| it.strip_prefix("D:")).unwrap();
        client.send(&[query(last_words)]);
        wait_until("the commit has arrived", || buyer(&stage.group) == sold);
        drop(client);
        assert_eq!(stage.group.run(&format!("SELECT interlock.outcome('{name}')")), [outcome]);
        assert_eq!(buyer(&stage.group), sold);
    }
}

/// One parameter, which is 2, and results in binary.
const TWO: &[u8] = b"\0\0\0\x01\0\0\0\x012\0\x01\0\x01";

/// The ways in which drivers run a statement, each up to its ReadyForQuery.
fn ways_to_run(sql: &str) -> Vec<Vec<Request<'_>>> {
    let bound = |statement| Request::Bind { portal: b"", statement, values: TWO };
    let (parse, portal) = (parse("", sql), Request::Describe(Target::Portal(b"")));
    let limited = |rows_max| Request::Execute { portal: b"", rows_max };
    vec![
        vec![parse, bound(b""), portal, EXECUTE, Sync],
        vec![bound(b""), EXECUTE, Sync],
        vec![parse, describe(""), bound(b""), EXECUTE, Flush, Sync],
        vec![parse, bound(b""), describe(""), EXECUTE, Sync],
        vec![describe("kept"), bound(b"kept"), portal, limited(5), Sync],
        vec![bound(b"kept"), EXECUTE, Request::Close(Target::Portal(b"")), Sync],
        vec![bind("read"), EXECUTE, bound(b"kept"), limited(1), Sync],
    ]
}

#[test]
fn every_way_to_run_a_statement_gets_the_same_bytes() {
    let Stage { group, .. } = Stage::new(true, &[]);
    // A session that keeps its backend gets no lane.
    let mut ordinary = Raw::connect(&group.url(1));
    ordinary.query("SELECT pg_advisory_lock(1)");
    (0..1000).for_each(|_| drop(run(&mut ordinary, READ)));
    assert_eq!(lane_statements(&group), 0);
    let mut clients = [Raw::connect(&group.url(1)), ordinary];
    for sql in [
        "SELECT id, buyer FROM seat WHERE id = $1",
        "SELECT id FROM seat WHERE id = -$1::int",
        "UPDATE seat SET buyer = '' WHERE id = $1",
        "UPDATE seat SET buyer = '' WHERE id = $1 RETURNING id, buyer",
    ] {
        let mut compare = |requests: &[Request]| {
            let [in_lane, ordinary] = clients.each_mut().map(|it| all_replies(it, requests));
            assert_eq!(in_lane, ordinary, "{sql}: {requests:?}");
        };
        compare(&[query("DEALLOCATE ALL"), parse("kept", sql), parse("read", READ), Sync]);
        compare(&[parse("begin", "BEGIN"), parse("commit", "COMMIT"), Sync]);
        let [begin, commit] = ["begin", "commit"].map(|it| [bind(it), EXECUTE, Sync]);
        let literal = sql.replace("$1", "2");
        for alone in [ways_to_run(sql), vec![vec![query(&literal)]]].concat() {
            let again = [Request::Describe(Target::Portal(b"")), EXECUTE, Sync];
            for requests in [
                [&begin, &alone[..], &again, &commit].concat(),
                [&begin, &alone[..], &commit].concat(),
                alone,
            ] {
                let before = lane_statements(&group);
                wait_until("it has run in the lane", || {
                    compare(
                        &[&[parse("", sql), Sync], &requests[..], &[describe(""), Sync]].concat(),
                    );
                    lane_statements(&group) > before
                });
            }
        }
    }
}

/// Sends each batch when the one before it has been answered.
fn all_replies(client: &mut Raw, requests: &[Request]) -> Vec<(u8, Vec<u8>)> {
    let mut replies = Vec::new();
    for batch in requests.split_inclusive(|it| matches!(it, Sync | Request::Query { .. })) {
        client.send(batch);
        replies.push(client.message().unwrap());
        while replies.last().unwrap().0 != b'Z' {
            replies.push(client.message().unwrap());
        }
    }
    replies
}
