//! Open bugs: texts that differ from PostgreSQL's.

use interlock_tests::{Group, expect_open};

#[test]
fn current_query_returns_the_whole_string_after_a_commit() {
    let group = Group::start(1);
    group.run("CREATE TABLE payment (n int)");
    let sql = "BEGIN; INSERT INTO payment VALUES (1); COMMIT; SELECT current_query()";
    let seen = group.session(1).value(sql);
    assert!(seen.ends_with("SELECT current_query()"), "{seen}");
    expect_open("current-query-has-blanks", seen != sql);
}

#[test]
fn an_imported_value_names_a_function_that_we_replace() {
    let machine = crate::operations::import::start(
        "SET ROLE app; CREATE TABLE handler AS SELECT 'nextval'::regproc AS what",
    );
    let name = machine.session("secret").value("TABLE handler");
    expect_open("imported-regproc-prints-a-number", name != "nextval");
}
