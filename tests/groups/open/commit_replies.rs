//! Open bugs: commit replies.

use interlock_tests::{Group, expect_open};

#[test]
fn a_function_cannot_deallocate_an_unknown_name() {
    let group = Group::start(1);
    let answer = group.session(1).try_run("DO $$ BEGIN EXECUTE 'DEALLOCATE nobody'; END $$");
    assert!(answer.as_ref().err().is_none_or(|error| error.code == "26000"), "{answer:?}");
    expect_open("function-deallocates-an-unknown-name", answer.is_ok());
}

#[test]
fn a_custom_setting_is_empty_after_its_set_was_rolled_back() {
    let group = Group::start(1);
    let session = group.session(1);
    session.run("BEGIN; SET app.tenant = 7; ROLLBACK");
    let value = session.value("SELECT current_setting('app.tenant', true)");
    assert!(["", "NULL"].contains(&&*value), "{value}");
    expect_open("custom-setting-is-null-after-a-rollback", value == "NULL");
}
