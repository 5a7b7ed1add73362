//! Open bugs: plans.

use interlock_tests::expect_open;

use crate::ddl::announcements::{client, commit_until, start};

#[test]
fn a_statement_runs_no_function_that_is_older_than_its_rows() {
    let (group, _library) = start();
    group.run("CREATE TABLE tariff AS SELECT 1 version; CREATE FUNCTION edition() RETURNS int STABLE RETURN 1");
    let (reader, changer) = (client(&group), client(&group));
    reader.run("PREPARE look AS SELECT edition(), version FROM tariff");
    assert_eq!(reader.value("EXECUTE look"), "1|1");
    changer.run(
        "BEGIN; CREATE OR REPLACE FUNCTION edition() RETURNS int STABLE RETURN 2;
         UPDATE tariff SET version = 2",
    );
    let held = commit_until(&group, &changer, "hold-before-invalidations");
    let read = reader.try_run("BEGIN ISOLATION LEVEL REPEATABLE READ; EXECUTE look");
    std::fs::remove_file(held).unwrap();
    expect_open("function-older-than-its-rows", read.is_ok_and(|rows| rows == ["1|2"]));
}
