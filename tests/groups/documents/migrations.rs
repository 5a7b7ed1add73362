//! Runs the recipes of `docs/migrations.md` from the document itself, while bookings are inserted.

use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};

use interlock_tests::{Group, Session, eventually, wait_until};

/// The errors after which the guide says to run a step again.
const RETRIED: [&str; 3] = ["40001", "40P01", "55P03"];

/// The rows that the guide's first block inserts. Every booking costs 10.
const OLD_BOOKINGS: usize = 2500;

fn run_step(session: &Session, step: &str) {
    let unfinished = step.strip_prefix("CREATE ").and_then(|it| it.split_once("CONCURRENTLY "));
    let unfinished = unfinished.and_then(|(_, rest)| rest.split(' ').next());
    eventually(|| {
        let Err(error) = session.try_run(step) else { return Ok(()) };
        assert!(RETRIED.contains(&&*error.code), "{step}\nfailed with {error:#?}");
        session.run("ROLLBACK");
        if let Some(index) = unfinished {
            run_step(session, &format!("DROP INDEX CONCURRENTLY IF EXISTS {index}"));
        }
        Err(error)
    });
}

/// Stops the writers when the steps have ended, even in a panic.
struct Stop<'a>(&'a AtomicBool);

impl Drop for Stop<'_> {
    fn drop(&mut self) {
        self.0.store(true, Relaxed);
    }
}

fn book_until_stopped(
    session: &Session,
    may_lose: bool,
    booked: &AtomicUsize,
    is_stopped: &AtomicBool,
) {
    let book = "INSERT INTO booking (service, reference, price) VALUES (1, gen_random_uuid(), 10)";
    while !is_stopped.load(Relaxed) {
        let outcome =
            ["BEGIN", book, "COMMIT"].iter().try_for_each(|it| session.try_run(it).map(drop));
        match outcome {
            Ok(()) => drop(booked.fetch_add(1, Relaxed)),
            Err(error) if may_lose && ["40001", "40P01"].contains(&&*error.code) => {
                session.run("ROLLBACK");
            }
            Err(error) => panic!("a booking failed with {error:#?}"),
        }
    }
}

fn the_recipes_lose_no_booking(locking: &str) {
    let guide = super::read("docs/migrations.md");
    let blocks = guide.split("```sql\n").skip(1).map(|it| it.split_once("```").unwrap().0);
    let blocks: Vec<&str> = blocks.collect();
    let group = Group::start(3);
    group.run(&format!("ALTER DATABASE interlock SET interlock.locking = {locking}"));
    let migrator = group.session(1);
    migrator.run(blocks[0]);

    let (booked, is_stopped) = (AtomicUsize::new(0), AtomicBool::new(false));
    let writers = [2, 3].map(|id| group.session(id));
    let wait_for_bookings = || {
        let before = booked.load(Relaxed);
        wait_until("more is booked", || booked.load(Relaxed) > before + 4);
    };
    std::thread::scope(|scope| {
        let _stop = Stop(&is_stopped);
        for writer in &writers {
            scope.spawn(|| book_until_stopped(writer, locking == "off", &booked, &is_stopped));
        }
        for step in &blocks[1..] {
            wait_for_bookings();
            run_step(&migrator, step);
        }
        wait_for_bookings();
    });

    let (reader, count) = (group.synchronized(3), OLD_BOOKINGS + booked.load(Relaxed));
    let totals = "SELECT count(*), sum(price), min(currency), pg_typeof(min(price)) FROM booking";
    assert_eq!(reader.value(totals), format!("{count}|{}|EUR|bigint", 10 * count));
    reader.fails("INSERT INTO booking (service, reference) VALUES (1, 'old-1')", "23505");
    reader.fails("INSERT INTO booking (service, reference) VALUES (2, 'new')", "23503");
    reader.fails("INSERT INTO booking (service) VALUES (1)", "23502");
    assert_eq!(reader.number("SELECT count(*) FROM pg_constraint WHERE NOT convalidated"), 0);
    group.assert_identical();
}

#[test]
fn the_recipes_lose_no_booking_by_default() {
    the_recipes_lose_no_booking("off");
}

#[test]
fn the_recipes_lose_no_booking_with_locking() {
    the_recipes_lose_no_booking("on");
}
