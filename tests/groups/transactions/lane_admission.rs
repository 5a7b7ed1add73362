//! What stays in a lane, and what must not.

use interlock_tests::{Group, Session, Stopped, wait_until};

use super::lane_bypasses::{fallbacks, lane_statements, start};

/// Whether a lane has answered all these statements, in one block that then commits.
fn stays(group: &Group, client: &Session, statements: &[&str]) -> bool {
    let before = (lane_statements(group, 1), fallbacks(group, 1));
    ["BEGIN"].iter().chain(statements).chain(&["COMMIT"]).for_each(|it| drop(client.run(it)));
    (lane_statements(group, 1), fallbacks(group, 1))
        == (before.0 + statements.len() as u64, before.1)
}

fn start_with_tables() -> Group {
    let group = start(1, &["clients.force_lanes=true"]);
    group.run(
        "CREATE SEQUENCE number;
         CREATE TABLE fare (class int PRIMARY KEY, pence int);
         CREATE TABLE seat (id int PRIMARY KEY, class int REFERENCES fare, booking int8, changed timestamptz);
         CREATE TABLE booking (
             id bigserial PRIMARY KEY, seat int REFERENCES seat, code uuid DEFAULT gen_random_uuid(),
             sold_at timestamptz DEFAULT now(), details jsonb);
         CREATE TABLE ticket (id int GENERATED ALWAYS AS IDENTITY PRIMARY KEY, at timestamptz);
         INSERT INTO fare VALUES (1, 100); INSERT INTO seat VALUES (1, 1)",
    );
    group
}

#[test]
fn a_sale_and_the_statements_of_an_orm_stay_in_their_lane() {
    let group = start_with_tables();
    let blocks: &[&[&str]] = &[
        &[
            "SELECT booking, pence FROM seat JOIN fare USING (class) WHERE id = 1 FOR NO KEY UPDATE OF seat",
            "INSERT INTO booking (seat) VALUES (1) RETURNING id, code, sold_at",
            "UPDATE seat SET booking = 1, changed = now() WHERE id = 1",
        ],
        &[
            "SELECT id, to_char(changed, 'YYYY'), changed + interval '1 day' FROM seat ORDER BY id LIMIT 21",
            "SELECT count(*), json_agg(json_build_object('id', id)) FROM seat WHERE changed < current_timestamp",
            "UPDATE booking SET code = gen_random_uuid() WHERE id = 1 RETURNING *",
            "DELETE FROM booking WHERE id = 1",
        ],
        &[
            "SELECT nextval('number')",
            "INSERT INTO ticket (at) VALUES (clock_timestamp()) RETURNING id",
            "INSERT INTO booking (seat) VALUES (1), (1), (1) RETURNING id",
            "INSERT INTO booking (seat) SELECT seat FROM (VALUES (1, 0), (1, 1)) rows (seat, at) ORDER BY at RETURNING id",
        ],
    ];
    for mode in ["", "SET interlock.consistency = auto", "SET interlock.optimistic = on"] {
        let client = group.session(1);
        client.run(mode);
        for block in blocks {
            // A lane may turn any statement away.
            wait_until(&format!("a lane answers {block:?}"), || stays(&group, &client, block));
        }
    }
}

#[test]
fn a_value_that_tells_when_it_was_computed_comes_before_any_row_or_not_in_a_lane() {
    let group = start_with_tables();
    let client = group.session(1);
    let refusals = || group.status(1).gateway.lane_fallbacks.get("not_admitted").copied();
    for sql in [
        "UPDATE seat SET booking = nextval('number') WHERE id = 1",
        "UPDATE seat SET changed = clock_timestamp() WHERE id = 1",
        "SELECT timeofday() FROM seat WHERE id = 1 FOR UPDATE",
        "SELECT nextval('number') FROM seat WHERE id = 1",
        "INSERT INTO booking (seat) SELECT id FROM seat",
        "INSERT INTO booking (seat) VALUES ((SELECT id FROM seat FOR UPDATE))",
        "INSERT INTO booking (seat) VALUES (1) RETURNING nextval('number')",
        "INSERT INTO booking (seat) VALUES (1) RETURNING (SELECT clock_timestamp())",
        "INSERT INTO ticket (at) VALUES (NULL), (clock_timestamp())",
    ] {
        let before = refusals();
        wait_until("a lane has refused it", || {
            assert!(!stays(&group, &client, &[sql]), "{sql}");
            refusals() > before
        });
    }
}

#[test]
fn a_copy_by_a_stale_reader_has_every_sale() {
    let group = start(2, &["clients.force_lanes=true"]);
    group.run(
        "CREATE TABLE booking (id int PRIMARY KEY); CREATE TABLE archive (id int PRIMARY KEY)",
    );
    let (kiosk, mut id) = (group.session(1), 0);
    for level in ["auto", "local"] {
        let job = group.session(2);
        job.run("TABLE archive");
        job.run(&format!("SET interlock.consistency = {level}"));
        wait_until("a lane has seen the copy", || {
            job.run("BEGIN");
            let (before, appliers) = (lane_statements(&group, 2), Stopped::appliers(&group, &[2]));
            id += 1;
            kiosk.run(&format!("INSERT INTO booking VALUES ({id})"));
            let left = fallbacks(&group, 2);
            let copy = job.send(&format!(
                "INSERT INTO archive SELECT id FROM booking WHERE id = {id} RETURNING id"
            ));
            let has_seen_it = || fallbacks(&group, 2) > left || lane_statements(&group, 2) > before;
            // A member that is no longer fresh has it wait before any lane.
            let deadline = std::time::Instant::now() + std::time::Duration::from_secs(3);
            wait_until("it has been tried", || {
                has_seen_it() || std::time::Instant::now() > deadline
            });
            let is_told = has_seen_it();
            drop(appliers);
            assert_eq!(copy.wait().unwrap(), [id.to_string()]);
            job.run("COMMIT");
            is_told
        });
    }
}

#[test]
fn a_locking_query_waits_for_no_row_that_its_client_does_not_fetch() {
    use interlock_tests::Raw;
    use interlock_tests::requests::{Request, Sync, bind, parse};
    let group = start(1, &["clients.force_lanes=true"]);
    group.run("CREATE TABLE seat (id int PRIMARY KEY); INSERT INTO seat VALUES (1), (2), (3)");
    let (holder, other, mut kiosk) =
        (group.session(1), group.session(1), Raw::connect(&group.url(1)));
    // A lock in the heap would send it to a backend at once.
    wait_until("a lane holds the last seat", || {
        ["ROLLBACK", "BEGIN"].into_iter().for_each(|it| drop(holder.run(it)));
        let before = lane_statements(&group, 1);
        holder.run("SELECT FROM seat WHERE id = 3 FOR UPDATE");
        lane_statements(&group, 1) > before
    });
    let too_many = || group.status(1).gateway.lane_fallbacks.get("message").copied();
    let before = too_many();
    wait_until("a lane has tried it", || {
        let first = Request::Execute { portal: b"", rows_max: 1 };
        kiosk.query("BEGIN");
        let replies = kiosk.exchange(&[
            parse("", "SELECT id FROM seat ORDER BY id FOR UPDATE"),
            bind(""),
            first,
            Sync,
        ]);
        assert_eq!(replies, "1, 2, D:1, s, Z:T");
        assert_eq!(other.run("BEGIN; SELECT id FROM seat FOR UPDATE SKIP LOCKED; ROLLBACK"), ["2"]);
        kiosk.query("ROLLBACK");
        too_many() > before
    });
}
