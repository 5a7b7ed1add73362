//! Compares the certifier with a model that forgets nothing.

use interlock_certifier::{Certifier, WindowSize};
use interlock_writeset::{Claim, Key, Position, Verdict, WriteSet, codec};
use proptest::prelude::*;

fn claim() -> impl Strategy<Value = Claim> {
    (0..24u64, any::<bool>()).prop_map(|(key, exclusive)| {
        let key = Key::from_hash(key << 1);
        if exclusive { Claim::exclusive(key) } else { Claim::shared(key) }
    })
}

proptest! {
    #[test]
    fn verdicts_match_the_model_and_survive_checkpoints(
        steps in prop::collection::vec((0..12u64, prop::collection::vec(claim(), 1..7)), 1..120),
    ) {
        let mut certifier = Certifier::new(WindowSize { generation_records: 5, generations: 3 });
        let mut committed: Vec<(Position, Claim)> = Vec::new();
        for (age, claims) in steps {
            let snapshot = Position(certifier.position().0.saturating_sub(age));
            let set = WriteSet { snapshot, claims, ..WriteSet::default() };
            let is_rival = |old| set.claims.iter().any(|new| new.rivals().any(|r| r == old));
            let last_rival = committed.iter().rfind(|(_, old)| is_rival(*old)).map(|&(at, _)| at);
            let last_rival = last_rival.unwrap_or_default();

            let horizon = certifier.horizon();
            let mut restored: Certifier = codec::decode(&codec::encode(&certifier)).unwrap();
            let certified = certifier.certify(&set);
            prop_assert_eq!(restored.certify(&set), certified);
            prop_assert!(certifier.history_len() < 20);

            match certified.verdict {
                Verdict::Commit => {
                    prop_assert!(last_rival <= certified.depends_on);
                    prop_assert!(certified.depends_on <= snapshot);
                    committed.extend(set.claims.iter().map(|&claim| (certifier.position(), claim)));
                }
                Verdict::Conflict { .. } => prop_assert!(last_rival > snapshot),
                Verdict::SnapshotTooOld => prop_assert!(snapshot < horizon),
                other => prop_assert!(false, "unexpected {other:?}"),
            }
        }
    }
}
