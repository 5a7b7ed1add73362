//! From a group of PostgreSQL 15 to one of the version that the tests were given, by docs/postgres-versions.md.

use std::process::{Command, Stdio};

use interlock_tests::{Group, Machine, Session, State, executable, run, wait_until};

use crate::feed::moving_in::{Running, SCHEMA, finish_after_changes};

const SHOP: &str = "
    CREATE ROLE clerks; CREATE ROLE ann LOGIN PASSWORD 'secret' IN ROLE clerks;
    ALTER ROLE ann SET work_mem = '7MB'; ALTER DATABASE interlock SET timezone = 'Europe/Paris';
    SET ROLE app;
    CREATE TABLE train (id int PRIMARY KEY, sold int8); INSERT INTO train VALUES (1, 0);
    CREATE TABLE ticket (id int8 GENERATED ALWAYS AS IDENTITY PRIMARY KEY, train int REFERENCES train);
    CREATE VIEW sold AS SELECT count(*) FROM ticket;
    GRANT SELECT, INSERT, UPDATE ON train, ticket, sold TO clerks";
const SALE: &str = "WITH counted AS (UPDATE train SET sold = sold + 1 RETURNING id)
                    INSERT INTO ticket (train) TABLE counted RETURNING id";

#[test]
fn a_group_moves_under_load_with_its_roles_settings_and_sequences() {
    let mut old = Machine::bare();
    old.postgres_major = Some(15);
    let printed = old.init(&["--owner", "app"]).succeeds();
    old.start();
    old.wait_for_state(State::Online);
    let password =
        printed.lines().find_map(|it| it.strip_prefix("  superuser postgres: ")).unwrap();
    let old_url = |role, password| old.url(password).replacen("app", role, 1);
    let root = Session::connect(&old_url("postgres", password)).unwrap();
    [SHOP, SCHEMA, "RESET ROLE"].into_iter().for_each(|sql| _ = root.run(sql));

    let new = Group::start(2);
    let step = |number: usize| {
        let page = include_str!("../../../docs/postgres-versions.md");
        let script = page.split("```").filter_map(|it| it.strip_prefix("sh\n")).nth(number - 1);
        let script = script.unwrap().replace("interlock move-in", "exec \"$0\" move-in");
        let mut shell = Command::new("bash");
        shell.args(["-eo", "pipefail", "-c", &script]).arg(executable());
        shell.env("OLD", old_url("postgres", password)).env("NEW", new.superuser_url_of_all());
        let programs = executable().with_file_name("postgresql-15/bin");
        shell.env("PATH", format!("{}:{}", programs.display(), std::env::var("PATH").unwrap()));
        shell
    };
    run(&mut step(1)).succeeds();

    let (clerk, watcher) = (Session::connect(&old_url("ann", "secret")).unwrap(), new.superuser(2));
    let _following = Running(step(2).stdout(Stdio::null()).spawn().unwrap());
    let mut sales = 0;
    wait_until("the rows agree", || {
        sales += i64::from(clerk.try_run(SALE).is_ok());
        let sql = "SELECT compared IS NOT NULL FROM interlock_move.progress";
        watcher.try_run(sql).is_ok_and(|it| it == ["t"])
    });
    let last = clerk.number(SALE);
    finish_after_changes(&root, &watcher, || run(&mut step(3)));

    let clerk = Session::connect(&new.url_as(2, "ann", "secret")).unwrap();
    assert!(clerk.number(SALE) > last);
    assert_eq!(clerk.number("TABLE sold"), sales + 2);
    assert_eq!(clerk.number("SELECT sold FROM train"), sales + 2);
    let settings = "SELECT current_setting('work_mem'), current_setting('timezone')";
    assert_eq!(clerk.value(settings), "7MB|Europe/Paris");
    clerk.fails("DELETE FROM ticket", "42501");
    assert_eq!(clerk.value("SELECT tableowner FROM pg_tables WHERE tablename = 'ticket'"), "app");
}
