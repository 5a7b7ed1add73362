//! Writes that no capture sees.

use interlock_tests::{Group, interlock};

use super::{PARTNER, on_all, partner};

#[test]
fn a_definition_excuses_no_write_to_another_table() {
    let group = Group::start(3);
    group.run(&format!("{PARTNER}; CREATE TABLE booking (id int)"));
    group.superuser(1).run("GRANT pg_write_all_data TO partner");
    let fill = "CREATE TEMPORARY TABLE scratch AS
                WITH gone AS (DELETE FROM information_schema.sql_features RETURNING 1) TABLE gone";
    let loader = partner(&group, 1);
    loader.fails(fill, "0A000");
    loader.fails(&format!("INSERT INTO booking VALUES (1); {fill}"), "0A000");
    assert_eq!(
        on_all(&group, "SELECT count(*) > 0 FROM information_schema.sql_features"),
        ["t"; 3]
    );
}

#[test]
fn truncating_a_table_without_partitions_restarts_its_sequence_everywhere() {
    let group = Group::start(3);
    group.run("CREATE TABLE booking (number serial) PARTITION BY LIST (number)");
    group.run("SELECT nextval('booking_number_seq')");
    group.run("TRUNCATE booking RESTART IDENTITY");
    assert_eq!(on_all(&group, "SELECT last_value, is_called FROM booking_number_seq"), ["1|f"; 3]);
    assert_eq!(group.session(2).value("SELECT nextval('booking_number_seq')"), "1");
}

#[test]
fn compiled_code_draws_from_no_sequence_behind_the_groups_back() {
    let group = Group::start(1);
    let superuser = group.superuser(1);
    superuser.run(
        "CREATE EXTENSION autoinc; CREATE SEQUENCE numbers; CREATE TABLE ticket (n int);
         CREATE TRIGGER numbering BEFORE INSERT ON ticket FOR EACH ROW EXECUTE FUNCTION autoinc(n, numbers);
         CREATE FUNCTION draw(regclass) RETURNS int8 LANGUAGE internal AS 'nextval_oid'",
    );
    superuser.fails("INSERT INTO ticket DEFAULT VALUES", "0A000");
    superuser.fails("SELECT draw('numbers')", "0A000");
    assert_eq!(superuser.value("SELECT is_called FROM numbers"), "f");
}

#[test]
fn inspect_changes_nothing_that_is_replicated() {
    let group = Group::start(1);
    group.run("CREATE TABLE booking (id serial); CREATE UNIQUE INDEX i ON booking (id)");
    let config = group.data_dir(1).with_file_name("interlock.toml");
    for statement in [
        "SELECT setval('public.booking_id_seq', 7)",
        "DROP INDEX CONCURRENTLY public.i",
        "INSERT INTO public.booking VALUES (1)",
        "DO 'BEGIN INSERT INTO public.booking VALUES (1); COMMIT; END'",
    ] {
        let writable = "SET default_transaction_read_only = off";
        let config = config.to_str().unwrap();
        interlock(&["inspect", "--config", config, "--", "-X", "-c", writable, "-c", statement])
            .fails_with("private socket");
    }
    assert_eq!(on_all(&group, "SELECT last_value, to_regclass('i') FROM booking_id_seq"), ["1|i"]);
}

#[test]
fn not_even_a_superuser_truncates_a_system_table_on_one_member() {
    let group = Group::start(1);
    let superuser = group.superuser(1);
    superuser.run("CREATE TABLE booking AS SELECT 1 AS seat");
    for table in ["interlock.applied", "interlock.dropped", "information_schema.sql_parts"] {
        superuser.fails(&format!("TRUNCATE {table}"), "0A000");
        superuser.fails(&format!("TRUNCATE booking, {table}"), "0A000");
    }
    assert_eq!(superuser.run("INSERT INTO booking VALUES (2); TABLE booking"), ["1", "2"]);
}

#[test]
fn not_even_a_superuser_alters_a_table_that_the_members_rely_on() {
    let group = Group::start(1);
    let superuser = group.superuser(1);
    for change in [
        "ALTER TABLE interlock.applied ALTER position TYPE text",
        "ALTER TABLE interlock.applied DROP digest",
        "ALTER TABLE interlock.applied RENAME TO other",
        "ALTER TABLE interlock.voided ADD changed_at timestamptz NOT NULL",
        "ALTER TABLE interlock.locales SET SCHEMA public",
        "ALTER SCHEMA interlock RENAME TO other",
    ] {
        superuser.fails(change, "0A000");
    }
    superuser.run("ALTER TABLE interlock.applied ENABLE TRIGGER ALL");
    superuser.run("VACUUM FULL interlock.voided");
    assert_eq!(superuser.value("CREATE TABLE booking AS SELECT 1 AS seat; TABLE booking"), "1");
}
