//! pg_partman, with plain PostgreSQL as the control.

use interlock_tests::{Group, Plain, Session, eventually};

use super::lacks;
use super::pg_cron::{PRELOAD, every_second, stop_jobs, wait_for_run};

pub const SALES: &str = "
    CREATE SCHEMA partman;
    CREATE EXTENSION pg_partman SCHEMA partman;
    CREATE TABLE sale (id int8 PRIMARY KEY, note text) PARTITION BY RANGE (id);
    SELECT partman.create_parent('public.sale', 'id', 'native', '10', p_premake := 2);
    INSERT INTO sale VALUES (1)";

const CHORES: &[&str] = &[
    SALES,
    "INSERT INTO sale SELECT generate_series(2, 25)",
    "SELECT partman.run_maintenance()",
    "INSERT INTO sale SELECT generate_series(26, 45)",
    "CALL partman.run_maintenance_proc()",
    "INSERT INTO sale SELECT generate_series(200, 235)",
    "CALL partman.partition_data_proc('public.sale', p_wait := 0)",
    "UPDATE partman.part_config SET retention = '220'",
    "SELECT partman.run_maintenance('public.sale')",
    "UPDATE partman.part_config SET retention = '200', retention_keep_table = false",
    "CALL partman.run_maintenance_proc()",
    "CREATE TABLE visit (at timestamptz NOT NULL, note text) PARTITION BY RANGE (at);
     CREATE TABLE visit_template (LIKE visit, UNIQUE (note));
     SELECT partman.create_parent('public.visit', 'at', 'native', 'yearly',
         p_template_table := 'public.visit_template', p_start_partition := '2020-01-01')",
    "INSERT INTO visit SELECT make_date(year, 6, 1), year FROM generate_series(2016, 2024) year",
    "CALL partman.partition_data_proc('public.visit', p_wait := 0)",
    "CREATE SCHEMA attic;
     UPDATE partman.part_config SET retention = (extract(year FROM now()) - 2020) || ' years',
         retention_schema = 'attic' WHERE parent_table = 'public.visit'",
    "CALL partman.run_maintenance_proc()",
    "CREATE TABLE flat (LIKE sale)",
    "CALL partman.undo_partition_proc('public.sale', p_target_table := 'public.flat', p_wait := 0, p_keep_table := false)",
];

const STATE: &str = "
    SELECT concat_ws(' ', oid::regclass, pg_get_expr(relpartbound, oid),
        CASE relkind WHEN 'r' THEN query_to_xml('SELECT count(*) FROM ' || oid::regclass, false, true, '') END)
    FROM pg_class WHERE relnamespace::regnamespace::text IN ('public', 'attic') ORDER BY 1";

#[test]
fn its_chores_leave_what_they_leave_on_plain_postgresql() {
    if lacks(&["pg_partman"]) {
        return;
    }
    let (group, plain) = (Group::start(3), Plain::start());
    let control = Session::connect(&plain.url).unwrap();
    control.run("SET timezone = 'UTC'");
    for (chore, member) in CHORES.iter().zip((1..=3).cycle()) {
        control.run(chore);
        group.superuser(member).run(chore);
        assert_eq!(group.superuser(member % 3 + 1).run(STATE), control.run(STATE), "{chore}");
    }
    group.assert_identical();
}

#[test]
fn pg_cron_maintains_partitions_while_rows_arrive() {
    if lacks(&["pg_cron", "pg_partman"]) {
        return;
    }
    let group = Group::start_with(3, &[PRELOAD]);
    let admin = group.superuser(2);
    admin.run(&format!("CREATE EXTENSION pg_cron; {SALES}"));
    admin.run("UPDATE partman.part_config SET retention = '20', retention_keep_table = false");
    let job = every_second(&group, &admin, "maintain", "CALL partman.run_maintenance_proc()");
    let sellers = [1, 2, 3].map(|id| group.superuser(id));
    for (id, seller) in (2..70).zip(sellers.iter().cycle()) {
        let partition = format!("SELECT 'sale_p{}'::regclass", id / 10 * 10);
        eventually(|| seller.try_run(&partition));
        eventually(|| seller.try_run(&format!("INSERT INTO sale VALUES ({id})")));
    }
    eventually(|| match admin.try_run("SELECT min(id), count(*) FROM sale HAVING min(id) = 40") {
        Ok(rows) if !rows.is_empty() => Ok(()),
        other => Err(other),
    });
    wait_for_run(&admin, job, "return_message = 'CALL'");
    assert_eq!(admin.number("SELECT count(*) FROM sale"), 30);
    stop_jobs(&group, 1);
    group.assert_identical();
}
