//! Changes to the very tables that are being written, which must not hold up their writers.

use interlock_replicator::{JobStatus, Vote};
use interlock_tests::{
    Group, Load, MemberId, Pending, Session, SqlError, block_on, eventually, optimistic_groups,
    postgres_major, wait_until,
};

const VALIDITY: &str = "SELECT indisvalid FROM pg_index WHERE indexrelid = to_regclass('one_each')";
const CREATE: &str = "CREATE UNIQUE INDEX CONCURRENTLY one_each ON ticket (stalls(id, seat))";

/// A group whose table `ticket` has seats 1 to 100. On one member, [`CREATE`] stalls at the first
/// row until [`open_gate`].
fn with_slow_member(slow: u64) -> Group {
    let group = Group::start(3);
    group.wait_until_acquainted();
    // The sandbox takes a superuser's functions at their word.
    // Their arguments must vary, or the planner would call them only once.
    group.superuser(1).run(
        "CREATE FUNCTION setting(text) RETURNS text IMMUTABLE LANGUAGE internal
             AS 'show_config_by_name';
         CREATE FUNCTION drawn(oid) RETURNS int8 IMMUTABLE LANGUAGE internal
             AS 'pg_sequence_last_value';
         CREATE FUNCTION nap(float8) RETURNS void IMMUTABLE LANGUAGE internal AS 'pg_sleep'",
    );
    // A constraint's function may not take a `regclass` for a number.
    group.run("CREATE SEQUENCE gate");
    let gate = group.synchronized(slow.max(1)).value("SELECT 'gate'::regclass::oid");
    group.run(&format!(
        "CREATE TABLE ticket (id int PRIMARY KEY, seat int);
         INSERT INTO ticket SELECT n, n FROM generate_series(1, 100) n;
         CREATE FUNCTION stalls(id int, seat int) RETURNS int IMMUTABLE LANGUAGE plpgsql AS $$
         DECLARE gate oid := {gate};
         BEGIN
             WHILE id = 1 AND public.setting('interlock.member_id') = '{slow}' AND public.drawn(gate) IS NULL
             LOOP PERFORM public.nap(0.01 * id); END LOOP;
             RETURN seat;
         END $$",
    ));
    group
}

fn open_gate(group: &Group) {
    group.session(2).run("SELECT setval('gate', 1)");
}

fn jobs(group: &Group) -> Vec<JobStatus> {
    group.status(2).replication.map(|it| it.jobs).unwrap_or_default()
}

/// Waits until a job is ready on members 1 and 2, and member 3 has cast this vote.
fn wait_for_vote_of_third(group: &Group, vote: Vote) {
    let expected = [(1, Vote::Ready), (2, Vote::Ready), (3, vote)];
    let expected = expected.map(|(id, vote)| (MemberId(id), vote)).into();
    wait_until("the job waits for member 3", || jobs(group).iter().any(|it| it.votes == expected));
}

/// Has member 1 begin `statement`, and waits until it stalls on the slow member.
fn stalled(group: &Group, slow: u64, statement: &str) -> (Session, Pending) {
    let (builder, watcher) = (group.session(1), group.superuser(slow));
    let build = builder.send(statement);
    let sleepers = "SELECT count(*) FROM pg_stat_activity WHERE wait_event = 'PgSleep'";
    wait_until("it stalls", || watcher.number(sleepers) > 0 || build.is_answered());
    if build.is_answered() {
        panic!("{statement} did not stall, and gave {:?}", build.wait());
    }
    (builder, build)
}

/// Begins [`CREATE`], and waits until only member 3 is still filling the index.
fn stalled_build(group: &Group) -> (Session, Pending) {
    let build = stalled(group, 3, CREATE);
    wait_for_vote_of_third(group, Vote::Working);
    build
}

pub fn cancel(session: &Session) {
    block_on(session.client().cancel_token().cancel_query(tokio_postgres::NoTls)).unwrap();
}

fn assert_everywhere(group: &Group, query: &str, expected: &[&str]) {
    for member in group.members() {
        assert_eq!(group.synchronized(member).run(query), expected, "on member {member}");
    }
}

fn assert_enforced(group: &Group) {
    assert_everywhere(group, VALIDITY, &["t"]);
    for member in group.members() {
        group.synchronized(member).fails("INSERT INTO ticket VALUES (999, 60)", "23505");
    }
    assert_everywhere(group, "SELECT count(*) - count(DISTINCT seat) FROM ticket", &["0"]);
    group.assert_identical();
}

#[test]
fn a_table_is_written_on_every_member_while_its_unique_index_is_built() {
    optimistic_groups();
    let group = with_slow_member(3);
    let (_builder, build) = stalled_build(&group);
    for member in group.members() {
        let session = group.synchronized(member);
        session.run(&format!("INSERT INTO ticket VALUES (10{member}, 10{member})"));
        // Validity is the log's to decide, although two members have all the entries.
        session.fails(
            "INSERT INTO ticket VALUES (0, 1) ON CONFLICT (stalls(id, seat)) DO NOTHING",
            "42P10",
        );
    }
    // New values are claimed already.
    let (early, late) = (group.synchronized(2), group.synchronized(3));
    late.run("BEGIN; INSERT INTO ticket VALUES (201, 200)");
    early.run("INSERT INTO ticket VALUES (202, 200)");
    late.fails("COMMIT", "40001");

    // A writer that is in flight when the index is filled is waited for, and not aborted.
    late.run("BEGIN; INSERT INTO ticket VALUES (203, 203)");
    open_gate(&group);
    let waiters = "SELECT FROM interlock.locks WHERE NOT granted";
    wait_until("the build waits", || !early.run(waiters).is_empty());
    early.run("INSERT INTO ticket VALUES (204, 204)");
    late.run("COMMIT");
    build.wait().unwrap();
    assert_enforced(&group);
}

#[test]
fn a_duplicate_that_a_slow_member_lets_in_fails_the_build() {
    let group = with_slow_member(3);
    let (builder, build) = stalled_build(&group);
    group.synchronized(3).run("INSERT INTO ticket VALUES (200, 50)");
    open_gate(&group);
    let error = build.wait().unwrap_err();
    assert_eq!(error.code, "23505");
    assert!(error.detail.contains("(50) is duplicated"), "{error:?}");

    // As in PostgreSQL, what is left is in nobody's way, and can be rebuilt.
    assert_everywhere(&group, VALIDITY, &["f"]);
    builder.run("INSERT INTO ticket VALUES (201, 50)");
    builder.fails("REINDEX INDEX one_each", "23505");
    builder.run("DELETE FROM ticket WHERE id >= 200");
    builder.run("REINDEX INDEX CONCURRENTLY one_each");
    assert_enforced(&group);
}

#[test]
fn a_duplicate_that_was_checked_against_an_unfilled_index_cannot_commit_later() {
    let group = with_slow_member(1);
    let (_builder, build) = stalled(&group, 1, CREATE);
    let racer = group.synchronized(3);
    racer.run("BEGIN; INSERT INTO ticket VALUES (200, 50)");
    // Nobody waits for a writer on a member that is cut off.
    group.behind_the_back_of(3, || {
        open_gate(&group);
        build.wait().unwrap();
    });
    assert_everywhere(&group, VALIDITY, &["t"]);
    racer.fails("COMMIT", "40001");
    assert_enforced(&group);
}

#[test]
fn a_member_that_is_wiped_or_killed_during_the_build_enforces_the_index() {
    let group = with_slow_member(1);
    let (_builder, build) = stalled(&group, 1, CREATE);
    group.kill(3);
    group.wipe(3);
    group.restart(3);
    group.wait_online(&[3]);
    group.kill(2);
    eventually(|| group.try_session(3)?.try_run("SELECT setval('gate', 1)"));
    build.wait().unwrap();
    group.restart(2);
    assert_enforced(&group);
}

#[test]
fn an_abandoned_build_stays_invalid_everywhere_until_it_is_resumed() {
    let group = with_slow_member(3);
    let (builder, build) = stalled_build(&group);
    cancel(&builder);
    assert_eq!(build.wait().unwrap_err().code, "57014");
    wait_until("the job has ended", || jobs(&group).is_empty());

    let (_builder, build) = stalled(&group, 3, "REINDEX INDEX one_each");
    wait_for_vote_of_third(&group, Vote::Working);
    group.kill(1);
    assert!(build.wait().is_err());
    wait_until("the job has ended", || jobs(&group).is_empty());
    group.restart(1);
    open_gate(&group);

    // Nothing that one member does by itself may make it valid.
    let other = group.synchronized(2);
    other.fails("REINDEX TABLE ticket", "0A000");
    other.fails("REINDEX SCHEMA public", "0A000");
    other.run("VACUUM FULL ticket");
    other.fails("ALTER TABLE ticket CLUSTER ON one_each", "0A000");
    assert_everywhere(&group, VALIDITY, &["f"]);
    other.run("REINDEX INDEX one_each");
    assert_enforced(&group);
}

#[test]
fn an_index_that_looks_names_up_is_finished_by_the_statement_that_relies_on_it() {
    let group = Group::start(3);
    let builder = group.synchronized(1);
    builder.run(
        "CREATE TABLE parts (n int) PARTITION BY LIST (n); CREATE TABLE t PARTITION OF parts DEFAULT;
         CREATE FUNCTION shares(n int) RETURNS int[] IMMUTABLE LANGUAGE plpgsql
             AS 'BEGIN RETURN ARRAY[6 / n]; END'",
    );
    let cases = ["btree", "hash", "gin"].map(|method| [(method, false), (method, true)]);
    for (method, is_reindexed) in cases.concat() {
        builder.run("TRUNCATE t; INSERT INTO t VALUES (0), (2)");
        let keys = format!("USING {method} (shares(n))");
        builder.fails(&format!("CREATE INDEX CONCURRENTLY one_each ON t {keys}"), "22012");
        assert_everywhere(&group, VALIDITY, &["f"]);
        builder.run("DELETE FROM t WHERE n = 0");
        // This makes it valid on one member, once no snapshot there keeps the deleted row.
        eventually(|| builder.try_run("VACUUM FULL t"));
        if is_reindexed {
            let meets_deleted_row = |it: &SqlError| assert_eq!(it.code, "22012");
            let other = group.synchronized(2);
            eventually(|| other.try_run("REINDEX INDEX one_each").inspect_err(meets_deleted_row));
            assert_everywhere(&group, VALIDITY, &["t"]);
        }
        eventually(|| builder.try_run(&format!("CREATE INDEX of_all ON parts {keys}")));
        assert_everywhere(&group, VALIDITY, &["t"]);
        for reader in group.members().into_iter().map(|id| group.synchronized(id)) {
            reader.run("SET enable_seqscan = off");
            assert_eq!(reader.run("SELECT n FROM t WHERE shares(n) = '{3}'"), ["2"]);
        }
        group.assert_identical();
        builder.run("DROP INDEX of_all");
    }
}

#[test]
fn a_unique_index_that_reads_its_session_is_sent_with_its_rows() {
    let group = Group::start(3);
    let builder = group.session(1);
    builder.run(
        "SET app.shift = 0; CREATE TABLE t AS SELECT generate_series(1, 10) n;
         CREATE FUNCTION shifted(n int) RETURNS int IMMUTABLE LANGUAGE plpgsql
             AS $$ BEGIN RETURN n + current_setting('app.shift')::int; END $$",
    );
    builder.run("CREATE UNIQUE INDEX CONCURRENTLY one_each ON t (shifted(n))");
    assert_everywhere(&group, VALIDITY, &["t"]);
    group.synchronized(2).fails("SET app.shift = 0; INSERT INTO t VALUES (5)", "23505");
}

#[test]
fn an_index_is_dropped_without_queueing_anybody_behind_a_reader() {
    let group = with_slow_member(0);
    group.run("CREATE UNIQUE INDEX one_each ON ticket (seat)");
    let (dropper, writer) = (group.session(1), group.synchronized(3));
    // One reader is on the member that the statement runs on.
    let readers = [1, 3].map(|member| group.synchronized(member));
    for reader in &readers {
        reader.run("SET enable_seqscan = off");
        reader.run("BEGIN; DECLARE seats CURSOR FOR SELECT seat FROM ticket ORDER BY seat");
    }
    dropper.fails("DROP INDEX CONCURRENTLY ticket_pkey", "2BP01");
    let drop = dropper.send("DROP INDEX CONCURRENTLY one_each");
    wait_until("the drop waits for both readers", || {
        let votes = jobs(&group).into_iter().flat_map(|job| job.votes.into_values());
        votes.filter(|&vote| vote == Vote::WaitingForLock).count() == 2
    });

    group.synchronized(1).run("INSERT INTO ticket VALUES (0, 0)");
    writer.run("INSERT INTO ticket VALUES (101, 101)");
    for reader in &readers {
        assert_eq!(reader.run("FETCH ALL seats").len(), 100);
        reader.run("COMMIT");
    }
    drop.wait().unwrap();
    assert_everywhere(&group, VALIDITY, &[]);
    group.synchronized(3).run("INSERT INTO ticket VALUES (102, 101)");
    group.assert_identical();
}

#[test]
fn a_partition_is_detached_without_queueing_anybody_behind_a_reader() {
    optimistic_groups();
    let group = with_slow_member(0);
    group.run(
        "CREATE TABLE sale (day int PRIMARY KEY, ticket int REFERENCES ticket) PARTITION BY RANGE (day);
         CREATE TABLE past PARTITION OF sale FOR VALUES FROM (0) TO (10);
         CREATE TABLE present PARTITION OF sale FOR VALUES FROM (10) TO (20);
         CREATE TABLE rest PARTITION OF sale DEFAULT; CREATE TABLE refund (day int REFERENCES sale);
         INSERT INTO sale VALUES (1, 1), (11, 1); INSERT INTO refund VALUES (1)",
    );
    let detach = "ALTER TABLE sale DETACH PARTITION past CONCURRENTLY";
    let (changer, reader, writer) = (group.session(1), group.session(3), group.synchronized(3));
    changer.fails(detach, "55000");
    changer.run("ALTER TABLE sale DETACH PARTITION rest");
    changer.fails(detach, "23503");
    changer.run("DELETE FROM refund");

    reader.run("BEGIN; TABLE sale");
    let change = changer.send(detach);
    wait_for_vote_of_third(&group, Vote::WaitingForLock);
    writer.run("INSERT INTO sale VALUES (12, 2); UPDATE ticket SET seat = 0 WHERE id = 2");
    assert_eq!(writer.run("SELECT day FROM sale ORDER BY 1"), ["11", "12"]);
    writer.fails("INSERT INTO refund VALUES (1)", "23503");
    assert_eq!(reader.run("SELECT day FROM sale ORDER BY 1"), ["1", "11"]);
    cancel(&changer);
    assert_eq!(change.wait().unwrap_err().code, "57014");
    reader.run("COMMIT");

    // Only the users of this table are waited for.
    let bystanders = [1, 3].map(|member| group.session(member));
    bystanders.iter().for_each(|it| drop(it.run("BEGIN; TABLE rest")));
    changer.run(detach);
    assert_everywhere(
        &group,
        "SELECT inhrelid::regclass FROM pg_inherits WHERE inhparent = 'sale'::regclass",
        &["present"],
    );
    writer.fails("INSERT INTO past VALUES (2, 999)", "23503");
    writer.fails("INSERT INTO past VALUES (25, 1)", "23514");
    group.assert_identical();
}

#[test]
fn constraints_are_validated_while_their_tables_are_written() {
    let group = with_slow_member(1);
    group.run(
        "CREATE TABLE seat AS SELECT generate_series(1, 200) id; ALTER TABLE seat ADD PRIMARY KEY (id);
         ALTER TABLE ticket ADD CONSTRAINT seated CHECK (seat IS NOT NULL AND stalls(id, seat) > 0) NOT VALID,
             ADD CONSTRAINT real_seat FOREIGN KEY (seat) REFERENCES seat NOT VALID",
    );
    let in_flight = group.members().into_iter().map(|member| {
        let session = group.synchronized(member);
        session.run(&format!("BEGIN; INSERT INTO ticket VALUES (11{member}, 1)"));
        session.run(&format!("DELETE FROM seat WHERE id = 19{member}"));
        session
    });
    let in_flight: Vec<_> = in_flight.collect();
    let validate = "ALTER TABLE ticket VALIDATE CONSTRAINT real_seat, VALIDATE CONSTRAINT seated";
    let (changer, change) = stalled(&group, 1, validate);
    for member in group.members() {
        let session = group.synchronized(member);
        session.run(&format!("INSERT INTO ticket VALUES (10{member}, 10{member})"));
        session.fails("INSERT INTO ticket VALUES (0, NULL)", "23514");
    }
    open_gate(&group);
    change.wait().unwrap();
    in_flight.iter().for_each(|session| drop(session.run("COMMIT")));
    assert_everywhere(&group, "SELECT conname FROM pg_constraint WHERE NOT convalidated", &[]);

    changer.run("SET client_min_messages = debug1; ALTER TABLE ticket ALTER seat SET NOT NULL");
    assert!(format!("{:?}", changer.notices()).contains("sufficient to prove"));
    group.assert_identical();
}

const INDEXES: &str = "SELECT indexname FROM pg_indexes WHERE schemaname = 'public' AND tablename !~ '^load' ORDER BY 1";

#[test]
fn a_table_is_written_while_one_member_reindexes_it() {
    let group = with_slow_member(1);
    open_gate(&group);
    group.run(CREATE);
    group.run("SELECT setval('gate', 1, false)");
    let (_builder, build) = stalled(&group, 1, "REINDEX TABLE CONCURRENTLY ticket");
    for member in group.members() {
        group
            .synchronized(member)
            .run(&format!("INSERT INTO ticket VALUES (10{member}, 10{member})"));
    }
    // The build's last step waits for this reader, when both copies of each index take entries.
    let reader = group.synchronized(1);
    reader.run("BEGIN; SELECT FROM ticket");
    open_gate(&group);
    let waiting = "SELECT count(*) FROM pg_locks WHERE locktype = 'virtualxid' AND NOT granted";
    let writer = group.synchronized(1);
    wait_until("the build waits", || writer.number(waiting) > 0);
    writer.run("INSERT INTO ticket VALUES (111, 111)");
    group.synchronized(2).run("INSERT INTO ticket VALUES (112, 112)");
    reader.run("COMMIT");
    build.wait().unwrap();

    assert_everywhere(&group, INDEXES, &["one_each", "ticket_pkey"]);
    let checker = group.superuser(1);
    checker.run("CREATE EXTENSION amcheck");
    checker.run(
        "SELECT bt_index_check(indexrelid, true) FROM pg_index WHERE indrelid = 'ticket'::regclass",
    );
    writer.fails("INSERT INTO ticket VALUES (113, 112)", "23505");
    assert_enforced(&group);
}

#[test]
fn a_reindex_leaves_the_order_of_a_tables_indexes_as_on_the_other_members() {
    let group = Group::start(3);
    let session = group.session(1);
    session.run(
        "CREATE TABLE model AS SELECT repeat(md5(n::text), 9000) code FROM generate_series(1, 1) n;
         CREATE INDEX first ON model (left(code, 1)); CREATE INDEX second ON model (left(code, 2))",
    );
    let files = "SELECT relfilenode FROM pg_class WHERE relname = 'first'";
    let database = session.value("SELECT current_database()");
    for scope in [
        "TABLE CONCURRENTLY model",
        "SCHEMA CONCURRENTLY public",
        &format!("DATABASE CONCURRENTLY {database}"),
        "INDEX CONCURRENTLY first",
    ] {
        let before = session.value(files);
        session.run(&format!("REINDEX {scope}"));
        assert_ne!(session.value(files), before, "{scope}");
    }
    session.fails("REINDEX TABLE CONCURRENTLY pg_class", "42501");
    session.run("CREATE TABLE copy (LIKE model INCLUDING INDEXES)");
    assert_eq!(session.number("SELECT length(code) FROM model"), 288_000);
    group.assert_identical();
}

#[test]
fn the_spare_index_of_a_reindex_is_never_kept_or_copied() {
    let group = with_slow_member(1);
    open_gate(&group);
    group.run(CREATE);
    group.run("SELECT setval('gate', 1, false)");
    let reindex = "REINDEX INDEX CONCURRENTLY one_each";
    let (builder, build) = stalled(&group, 1, reindex);
    cancel(&builder);
    assert_eq!(build.wait().unwrap_err().code, "57014");
    wait_until("the spare is gone", || builder.run(INDEXES) == ["one_each", "ticket_pkey"]);

    let (_builder, build) = stalled(&group, 1, reindex);
    group.session(2).run("CREATE TABLE copy (LIKE ticket INCLUDING INDEXES)");
    open_gate(&group);
    // The copy cancels it, but the gateway may run it again.
    let _ = build.wait();
    let expected = ["copy_pkey", "copy_stalls_idx", "one_each", "ticket_pkey"];
    assert_everywhere(&group, INDEXES, &expected);
    group.assert_identical();
}

#[test]
fn a_primary_key_is_moved_to_a_wider_column_under_load() {
    let group = Group::start(3);
    let load = Load::start(&group);
    let session = group.synchronized(1);
    let step = |statement: &str| {
        load.wait_for_commits_on(&group.members(), 10);
        session.run(statement);
    };
    step("ALTER TABLE load_account ADD wide bigint");
    step(
        "CREATE FUNCTION widen() RETURNS trigger LANGUAGE plpgsql
             AS $$ BEGIN NEW.wide := NEW.id; RETURN NEW; END $$;
         CREATE TRIGGER widen BEFORE INSERT OR UPDATE ON load_account
             FOR EACH ROW EXECUTE FUNCTION widen()",
    );
    // In the writers' order, or it would deadlock with them, as on PostgreSQL.
    let batch = "UPDATE load_account SET wide = id WHERE id = ANY (ARRAY(
                     SELECT id FROM load_account WHERE wide IS NULL ORDER BY id LIMIT 5 FOR NO KEY UPDATE
                 )) RETURNING id";
    while !eventually(|| session.try_run(batch)).is_empty() {}
    step("CREATE UNIQUE INDEX CONCURRENTLY wide_key ON load_account (wide)");
    step("ALTER TABLE load_account ADD CONSTRAINT filled CHECK (wide IS NOT NULL) NOT VALID");
    step("ALTER TABLE load_account VALIDATE CONSTRAINT filled");
    step(
        "BEGIN; ALTER TABLE load_account ALTER wide SET NOT NULL;
         ALTER TABLE load_account DROP CONSTRAINT load_account_pkey, DROP CONSTRAINT filled,
             ADD CONSTRAINT load_account_pkey PRIMARY KEY USING INDEX wide_key;
         DROP TRIGGER widen ON load_account; ALTER TABLE load_account DROP id;
         ALTER TABLE load_account RENAME wide TO id; COMMIT",
    );
    step("REINDEX TABLE CONCURRENTLY load_account");
    load.wait_for_commits_on(&group.members(), 30);
    assert_everywhere(&group, "SELECT DISTINCT pg_typeof(id) FROM load_account", &["bigint"]);
    load.finish(&group);
}

#[test]
fn a_pending_detach_is_finalized_although_the_parent_has_gained_a_column() {
    let group = Group::start(3);
    group.run(
        "CREATE TABLE sale (line int, gone int, day int) PARTITION BY LIST (line);
         ALTER TABLE sale DROP gone;
         CREATE TABLE north PARTITION OF sale FOR VALUES IN (1) PARTITION BY LIST (day);
         CREATE TABLE monday (day int, line int); ALTER TABLE north ATTACH PARTITION monday FOR VALUES IN (2)",
    );
    let (changer, reader) = (group.synchronized(1), group.synchronized(3));
    reader.run("BEGIN; SELECT FROM north");
    let detach = changer.send("ALTER TABLE north DETACH PARTITION monday CONCURRENTLY");
    wait_for_vote_of_third(&group, Vote::WaitingForLock);
    cancel(&changer);
    assert_eq!(detach.wait().unwrap_err().code, "57014");
    reader.run("ROLLBACK");

    group.run("ALTER TABLE sale ADD channel text");
    // The partition would keep the old names, which its bound is matched by.
    for column in ["line", "day"] {
        changer.fails(&format!("ALTER TABLE sale RENAME {column} TO other"), "0A000");
    }
    group.run("ALTER TABLE sale RENAME channel TO outlet");
    let finalize = "ALTER TABLE north DETACH PARTITION monday FINALIZE";
    // PostgreSQL 18 itself cannot, for as long as the column is there.
    if postgres_major() >= 18 {
        changer.fails(finalize, "42804");
        group.run("ALTER TABLE sale DROP outlet");
    }
    group.run(finalize);
    group.run("ALTER TABLE sale RENAME day TO other");
    group.run("INSERT INTO monday (line, day) VALUES (1, 2)");
    for outside in ["(2, 2)", "(1, 1)"] {
        group
            .synchronized(2)
            .fails(&format!("INSERT INTO monday (line, day) VALUES {outside}"), "23514");
    }
    group.assert_identical();
}

/// Leaves the detach of `monday`, which has one row, from `north` pending.
fn leave_detach_pending(group: &Group) {
    let (changer, reader) = (group.synchronized(1), group.synchronized(1));
    reader.run("BEGIN; SELECT FROM north");
    let detach = changer.send("ALTER TABLE north DETACH PARTITION monday CONCURRENTLY");
    wait_until("it waits for the reader", || {
        let jobs = group.status(1).replication.map(|it| it.jobs).unwrap_or_default();
        jobs.iter().any(|job| job.votes.values().eq(&[Vote::WaitingForLock]))
    });
    cancel(&changer);
    assert_eq!(detach.wait().unwrap_err().code, "57014");
    reader.run("ROLLBACK");
}

const NORTH: &str = "CREATE TYPE sold AS (line int, day int, seat int);
    CREATE TABLE sale OF sold PARTITION BY LIST (line);
    CREATE TABLE north PARTITION OF sale DEFAULT PARTITION BY LIST (day);
    CREATE TABLE monday PARTITION OF north FOR VALUES IN (2); INSERT INTO sale VALUES (1, 2, 3)";

#[test]
fn a_pending_detach_leaves_no_constraint_that_its_rows_break() {
    let group = Group::start(1);
    group.run(NORTH);
    group.run(
        "CREATE TABLE south (LIKE sale); CREATE TABLE above (LIKE sale) PARTITION BY LIST (seat)",
    );
    leave_detach_pending(&group);
    let changer = group.synchronized(1);
    for change in [
        "CREATE TABLE east PARTITION OF sale FOR VALUES IN (1)",
        "CREATE SCHEMA new CREATE TABLE east PARTITION OF public.sale FOR VALUES IN (1)",
        "ALTER TABLE sale ATTACH PARTITION south FOR VALUES IN (1)",
        "ALTER TABLE above ATTACH PARTITION sale FOR VALUES IN (9)",
        "ALTER TYPE sold RENAME ATTRIBUTE day TO other CASCADE",
    ] {
        changer.fails(change, "0A000");
    }
    group.run("ALTER TABLE sale DETACH PARTITION north");
    changer.fails("ALTER TYPE north RENAME ATTRIBUTE day TO other", "0A000");
    group.run("CREATE TABLE tuesday PARTITION OF north FOR VALUES IN (3)");
    group.run("ALTER TABLE north DETACH PARTITION monday FINALIZE");
    let twice =
        "SELECT seat FROM (TABLE monday UNION ALL TABLE monday) _ WHERE (line, day) = (1, 2)";
    assert_eq!(group.run(twice), ["3", "3"]);
}

#[test]
fn a_change_from_before_a_detach_began_does_not_reach_the_partition_on_its_origin_alone() {
    let group = Group::start(1);
    group.run(NORTH);
    group.run("ALTER TABLE sale DETACH PARTITION north");
    let changer = group.synchronized(1);
    changer.run("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT FROM sale");
    leave_detach_pending(&group);
    changer.fails("ALTER TABLE north DROP seat", "40001");
    changer.run("ROLLBACK");
    changer.run("ALTER TABLE north DROP seat");
    assert_eq!(group.run("TABLE monday"), ["1|2|3"]);
}

#[test]
fn a_reindex_of_many_tables_does_not_lose_to_another_members_writer() {
    reindex_beside_a_writer("REINDEX SCHEMA public");
}

#[test]
fn nor_does_a_reindex_of_many_tables_with_options() {
    reindex_beside_a_writer("REINDEX (CONCURRENTLY false, TABLESPACE pg_default) SCHEMA public");
}

fn reindex_beside_a_writer(reindex: &str) {
    let group = with_slow_member(1);
    let writer = group.synchronized(2);
    writer.run("TRUNCATE ticket");
    writer.run("CREATE INDEX ON ticket (stalls(id, seat))");
    writer.run("INSERT INTO ticket VALUES (1, 1)");
    writer.run("ALTER DATABASE interlock SET interlock.retries = 0");
    writer.run("SET interlock.retries = 0");
    let owner = group.synchronized(1);
    let file = "SELECT pg_relation_filenode('ticket_pkey')";
    let first = owner.value(file);

    let (_builder, rebuilt) = stalled(&group, 1, reindex);
    let sale = crate::transactions::row_locks::blocked(
        &group,
        &writer,
        "INSERT INTO ticket VALUES (101, 101)",
    );
    open_gate(&group);
    rebuilt.wait().unwrap();
    sale.wait().unwrap();
    let second = owner.value(file);
    eventually(|| owner.try_run("REINDEX (VERBOSE) SCHEMA public"));
    assert!(first != second && second != owner.value(file));
    owner.fails("BEGIN; REINDEX SCHEMA public", "25001");
    writer.run("INSERT INTO ticket VALUES (102, 102)");
    group.assert_identical();
}

#[test]
fn a_concurrent_build_has_a_snapshot_for_the_functions_that_it_calls() {
    let group = Group::start(3);
    group.run(
        "CREATE TABLE trip (id int, status text); INSERT INTO trip VALUES (1, 'sold');
         CREATE FUNCTION sold() RETURNS text IMMUTABLE SET search_path = '' LANGUAGE sql AS $$ SELECT 'sold' $$;
         CREATE FUNCTION span(n int) RETURNS numrange IMMUTABLE SET search_path = '' LANGUAGE sql
             AS 'SELECT numrange(n, n + 1)'",
    );
    let session = group.synchronized(1);
    session.run("CREATE INDEX CONCURRENTLY ON trip USING gist (span(id))");
    session.run("CREATE UNIQUE INDEX CONCURRENTLY ON trip (id) WHERE status = sold()");
    let valid = "SELECT count(*) FROM pg_index WHERE indrelid = 'trip'::regclass AND indisvalid";
    assert_eq!(session.number(valid), 2);
}

#[test]
fn a_rewrite_on_one_member_does_not_make_an_index_valid_whose_drop_was_canceled() {
    let group = Group::start(3);
    group.run("CREATE TABLE ticket (seat int); CREATE INDEX one_each ON ticket (seat)");
    let [owner, reader, watcher] = [1, 1, 1].map(|id| group.session(id));
    reader.run("BEGIN; TABLE ticket");
    let drop = owner.send("DROP INDEX CONCURRENTLY one_each");
    wait_until("it is invalid", || watcher.value(VALIDITY) == "f");
    let waits = |job: &JobStatus| job.votes.values().any(|&it| it == Vote::WaitingForLock);
    wait_until("it waits for the reader", || jobs(&group).iter().any(waits));
    cancel(&owner);
    assert_eq!(drop.wait().unwrap_err().code, "57014");
    wait_until("the job has ended", || jobs(&group).is_empty());
    reader.run("COMMIT");
    owner.run("VACUUM FULL ticket");
    assert_everywhere(&group, VALIDITY, &["f"]);
    owner.run("REINDEX INDEX one_each");
    assert_everywhere(&group, VALIDITY, &["t"]);
}

#[test]
fn a_build_succeeds_if_a_rewrite_of_its_table_has_finished_its_index() {
    let group = with_slow_member(3);
    let (_builder, build) = stalled_build(&group);
    let changer = group.session(2);
    changer.run("BEGIN; LOCK ticket IN ROW EXCLUSIVE MODE");
    open_gate(&group);
    let waiters = "SELECT count(*) FROM interlock.locks WHERE NOT granted";
    wait_until("the next step waits", || jobs(&group).is_empty() && changer.number(waiters) > 0);
    changer.run("ALTER TABLE ticket ALTER seat TYPE int USING seat + 0; COMMIT");
    build.wait().unwrap();
    assert_enforced(&group);
}
