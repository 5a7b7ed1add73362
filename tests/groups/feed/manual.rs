//! The examples in docs/change-feed.md.

use std::process::Command;

use interlock_tests::{Group, Plain, Session, run, wait_until};

#[test]
fn the_manuals_examples_do_what_it_says() {
    let page = include_str!("../../../docs/change-feed.md");
    let blocks = |language| page.split("```").filter_map(move |it| it.strip_prefix(language));
    let (group, plain) = (Group::start(3), Plain::publisher());
    let mut shell = Command::new("bash");
    shell.args(["-ec", &blocks("sh\n").collect::<String>()]);
    let printed =
        run(shell.env("GROUP", group.superuser_url_of_all()).env("WAREHOUSE", &plain.url));
    assert_eq!(printed.succeeds(), blocks("text\n").collect::<String>());
    let warehouse = Session::connect(&plain.url).unwrap();
    wait_until("the booking is copied", || warehouse.run("TABLE booking") == ["1|ann"]);
}
