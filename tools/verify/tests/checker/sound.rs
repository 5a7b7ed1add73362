//! Long random histories of an ideal group raise no alarm, and one wrong read among them does.

use interlock_verify::check::check;
use interlock_verify::history::*;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use crate::story::*;

const CELLS: usize = 6;
const MEMBERS: usize = 3;

/// Members that lag at random behind one log, and clients that each stay with one member.
fn ideal_group(seed: u64, transactions: u64) -> Story {
    let mut rng = StdRng::seed_from_u64(seed);
    let mut story = Story::default();
    let mut log = vec![std::array::from_fn::<_, CELLS, _>(|cell| Version::initial(cell as u32))];
    let mut applied = [0; MEMBERS];
    for serial in 1..=transactions {
        let (member, synchronized) = (rng.random_range(0..MEMBERS), rng.random_bool(0.2));
        let newest = log.len() - 1;
        applied[member] =
            if synchronized { newest } else { rng.random_range(applied[member]..=newest) };

        let (mut view, mut next) = (log[applied[member]], log[newest]);
        let (mut steps, mut conflicts) = (Vec::new(), false);
        for _ in 0..rng.random_range(1..4) {
            let at = rng.random_range(0..CELLS);
            let Version { cell, number, writer } = view[at];
            if rng.random_bool(0.6) {
                steps.push(read(cell, number, writer));
                continue;
            }
            steps.push(write(cell, number, writer));
            conflicts |= view[at] != next[at];
            view[at] = view[at].next(serial);
            next[at] = view[at];
        }
        let transaction =
            if conflicts { story.vanish(steps, error("40001")) } else { story.commit(steps) };
        (transaction.member, transaction.client) = (member as Member, member as u32);
        if synchronized {
            transaction.freshness = Freshness::Synchronized;
        }
        if transaction.is_acknowledged_write() {
            log.push(next);
            applied[member] = newest + 1;
        }
        if rng.random_bool(0.05) {
            transaction.ending = SILENCE;
        }
    }
    story
}

#[test]
fn an_ideal_group_raises_no_alarm() {
    for seed in 0..50 {
        ideal_group(seed, 500).shows(&[]);
    }
    ideal_group(0, 50_000).shows(&[]);
}

#[test]
fn any_one_read_of_the_distant_past_is_found() {
    let history = ideal_group(1, 500).finish(|_| {});
    for at in (100..500).filter(|&at| !history.transactions[at].writes()) {
        let mut history = history.clone();
        history.transactions[at].steps = vec![read(X, 0, 0)];
        assert!(!check(&history).is_empty(), "{}", history.transactions[at]);
    }
}

#[test]
fn a_history_survives_its_file() {
    let mut story = ideal_group(2, 100);
    story.ask(1, "committed");
    story.history.stalls.push("a stall".to_owned());
    let history = story.finish(|_| {});
    let file = tempfile::NamedTempFile::new().unwrap();
    history.save(file.path()).unwrap();
    assert_eq!(History::load(file.path()).unwrap(), history);
}
