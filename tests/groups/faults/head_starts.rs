//! A member that returns does as many jobs at a time as the others did.

use std::fs;

use interlock_tests::{Group, Session, eventually, wait_until};

use super::open_jobs::create_gated_fares;

/// A rewrite of table `load_N` by `gated` lasts for as long as its member has the file `gate_N`.
fn create_gated_tables(group: &Group) {
    create_gated_fares(group);
    group.run(
        "CREATE TABLE sale (note text);
         CREATE FUNCTION gated(id int) RETURNS int IMMUTABLE LANGUAGE plpgsql AS $$ BEGIN
             WHILE public.read('gate_' || id, 0, id, true) IS NOT NULL LOOP PERFORM public.nap(id * 0.02); END LOOP;
             RETURN id;
         END $$",
    );
    for n in 1..=3 {
        group.run(&format!("CREATE TABLE load_{n} AS SELECT {n} id"));
    }
    group.assert_identical();
}

fn set_gates(group: &Group, members: &[u64], gates: &[u32], is_closed: bool) {
    for (&id, n) in members.iter().flat_map(|id| gates.iter().map(move |n| (id, n))) {
        let gate = group.data_dir(id).join(format!("pg/gate_{n}"));
        if is_closed { fs::write(gate, "") } else { fs::remove_file(gate) }.unwrap();
    }
}

#[test]
fn a_member_that_returns_does_jobs_side_by_side_however_far_ahead_their_commits_lie() {
    let group = Group::start_with(3, &["replication.log_retention=1GB"]);
    create_gated_tables(&group);
    set_gates(&group, &[3], &[1, 2, 3], true);
    group.stop(3);

    let loaders = [1, 2, 3].map(|n| {
        let loader = group.session(1);
        loader.run(&format!("BEGIN; ALTER TABLE load_{n} ALTER id TYPE bigint USING gated(id)"));
        loader
    });
    set_gates(&group, &[1, 2], &[1, 2, 3], true);
    let [first, second, third] = loaders.each_ref().map(|it| it.send("COMMIT"));
    let open = || group.status(1).replication.map_or(0, |it| it.jobs.len());
    wait_until("all three are open", || open() == 3);
    set_gates(&group, &[1, 2], &[1, 2], false);
    [first, second].into_iter().for_each(|it| drop(it.wait().unwrap()));
    // More than a member reads ahead of what it has applied.
    let seller = group.session(1);
    (0..20).for_each(|_| drop(seller.run("INSERT INTO sale VALUES (repeat('x', 1 << 19))")));
    set_gates(&group, &[1, 2], &[3], false);
    third.wait().unwrap();

    group.restart(3);
    let at_gates = "SELECT count(*) FROM pg_stat_activity WHERE wait_event = 'PgSleep'";
    // Its gateway lets nobody in while it recovers.
    let socket = group.data_dir(3).join("run");
    let url = format!(
        "host={} user=interlock_system dbname=interlock options='-c interlock.applier=on'",
        socket.display()
    );
    let watcher = eventually(|| Session::connect(&url));
    wait_until("it is at all three", || watcher.number(at_gates) == 3);
    set_gates(&group, &[3], &[1, 2, 3], false);
    group.assert_identical();
    assert!(!group.log(3).contains("receiving the database"));
}
