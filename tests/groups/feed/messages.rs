//! `pg_logical_emit_message`. `formats` compares what the plugins make of its messages.

use std::fs;

use interlock_tests::Group;

use super::create_slot;

/// A restore would apply a forged record as a superuser.
#[test]
fn no_message_of_a_client_reaches_the_wal_as_a_message() {
    let group = Group::start(1);
    let emit = "pg_logical_emit_message(false, 'interlock.batch.1', repeat('forged', 2)::bytea)";
    let session = group.session(1);
    session.run(&format!("CREATE TABLE checked (n int CHECK ({emit} IS NOT NULL))"));
    session.run(
        "BEGIN; SET LOCAL jit = on; SET LOCAL jit_above_cost = 0; SET LOCAL jit_inline_above_cost = 0;
         INSERT INTO checked VALUES (1); SET LOCAL jit = on; INSERT INTO checked VALUES (2); COMMIT",
    );
    session.run(&format!("SELECT {emit}"));
    session.run("SELECT pg_logical_emit_message(true, 'interlock.batch.1', repeat('forged', 2))");
    let own = group.backdoor(1);
    own.run("SELECT pg_logical_emit_message(false, '', repeat('genuine', 2))");
    own.run("CHECKPOINT");

    let segments = fs::read_dir(group.data_dir(1).join("pg/pg_wal")).unwrap();
    let wal: Vec<_> = segments.filter_map(|it| fs::read(it.unwrap().path()).ok()).collect();
    let holds = |text: &[u8]| wal.iter().any(|it| it.windows(text.len()).any(|it| it == text));
    // The header of a page may lie within a text, but not within both of its halves.
    assert_eq!((holds(b"genuine"), holds(b"forgedforged")), (true, false));
}

#[test]
fn a_message_that_was_dropped_for_want_of_a_slot_loses_to_the_first() {
    let group = Group::start(2);
    let (writer, root) = (group.session(1), group.superuser(2));
    let emit = "BEGIN; SELECT pg_logical_emit_message(true, 'outbox', 'paid')";
    writer.run(emit);
    create_slot(&root, "warehouse", "test_decoding");
    writer.fails("COMMIT", "40001");
    writer.run(&format!("{emit}; COMMIT"));
    let messages = "SELECT data FROM pg_logical_slot_get_changes('warehouse', NULL, NULL) WHERE data ~ '^message'";
    assert_eq!(
        root.run(messages),
        ["message: transactional: 1 prefix: outbox, sz: 4 content:paid"]
    );
}
