//! Which lock modes conflict, and which claims they stand for.

use interlock_changes::keys;
use interlock_link::LockMode::{self, *};
use interlock_link::{Lock, RowPurpose, RowStrength, Sharing, TablePurpose};
use interlock_writeset::Claim;

/// A key has a queue for each object, and one for the surveys of a table, which wait for nobody.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Queue {
    Row,
    AllRows,
    Table,
    Survey,
    StrongTable,
    Schema,
    Advisory,
    Turn,
    Job,
}

pub fn queue_of(mode: LockMode) -> Queue {
    match mode {
        Row(..) => Queue::Row,
        AllRows(_) => Queue::AllRows,
        Table(_, TablePurpose::Survey) => Queue::Survey,
        Table(..) => Queue::Table,
        TableQueue => Queue::StrongTable,
        Schema(_) => Queue::Schema,
        Advisory(_) => Queue::Advisory,
        Turn => Queue::Turn,
        Job(_) => Queue::Job,
    }
}

/// Whether two owners cannot hold these modes on one key.
pub fn conflicts(one: LockMode, other: LockMode) -> bool {
    use RowPurpose::{HoldAtOnce, Rename, UniqueValue, Write};
    match (one, other) {
        // A purpose can make an exception.
        (Row(_, UniqueValue), Row(_, purpose)) | (Row(_, purpose), Row(_, UniqueValue)) => {
            matches!(purpose, Write | UniqueValue)
        }
        (Row(_, Rename), Row(_, HoldAtOnce)) | (Row(_, HoldAtOnce), Row(_, Rename)) => false,
        (Table(_, TablePurpose::Survey), _) | (_, Table(_, TablePurpose::Survey)) => false,

        // Otherwise the strengths decide.
        (Row(one, _), Row(other, _)) => one.conflicts_with(other),
        (Table(one, _), Table(other, _)) => one.conflicts_with(other),
        (AllRows(one), AllRows(other)) => one.conflicts_with(other),
        (Advisory(one), Advisory(other)) => one.conflicts_with(other),
        (Job(one), Job(other)) => one.conflicts_with(other),
        (Schema(one), Schema(other)) => one != other,
        (TableQueue, TableQueue) | (Turn, Turn) => true,

        // Different objects never conflict. Each is named, so that a new one does not compile without its rule.
        (Row(..) | AllRows(_) | Table(..) | TableQueue, _) => false,
        (Schema(_) | Advisory(_) | Turn | Job(_), _) => false,
    }
}

/// The claims on rows and values that a lock's holder may make. Writers without locks yield to them.
pub fn claims_of(Lock { key, mode }: Lock) -> impl Iterator<Item = Claim> {
    let (own, reference) = (Claim::exclusive(key), || keys::reference(key));
    let claims = match mode {
        // Its own transaction may write without locks.
        Row(_, RowPurpose::Place) => [None, None],
        Row(RowStrength::KeyShare, _) => [None, Some(Claim::shared(reference()))],
        Row(RowStrength::Share, _) => [Some(Claim::shared(key)), None],
        Row(RowStrength::NoKeyUpdate, _) => [Some(own), None],
        Row(RowStrength::Update, _) => [Some(own), Some(Claim::exclusive(reference()))],
        // Every writer of a table shares its key.
        AllRows(Sharing::Exclusive) => [Some(own), None],
        AllRows(Sharing::Shared) | Table(..) | TableQueue => [None, None],
        Schema(_) | Advisory(_) | Turn | Job(_) => [None, None],
    };
    claims.into_iter().flatten()
}

#[cfg(test)]
mod tests {
    use interlock_link::{SchemaUse, TableMode};
    use interlock_writeset::Key;

    use super::*;

    #[test]
    fn the_row_modes_conflict_as_in_postgres() {
        let modes = [
            LockMode::FOR_KEY_SHARE,
            LockMode::FOR_SHARE,
            LockMode::FOR_NO_KEY_UPDATE,
            LockMode::FOR_UPDATE,
        ];
        let row = |one| modes.map(|other| if conflicts(one, other) { "X" } else { "." }).concat();
        assert_eq!(modes.map(row), ["...X", "..XX", ".XXX", "XXXX"]);
        assert!(
            !conflicts(LockMode::FOR_UPDATE, Turn)
                && !conflicts(LockMode::FOR_UPDATE, LockMode::Advisory(Sharing::Exclusive))
        );
    }

    #[test]
    fn the_table_modes_conflict_as_in_postgres() {
        let mark = |one, other| {
            if conflicts(
                LockMode::Table(one, TablePurpose::Hold),
                LockMode::Table(other, TablePurpose::Hold),
            ) {
                "X"
            } else {
                "."
            }
        };
        let [modes @ .., ours] = TableMode::ALL;
        assert_eq!(TableMode::ALL.map(|other| mark(ours, other)).concat(), ".XX.XXXXX");
        let rows = modes.map(|one| modes.map(|other| mark(one, other)).concat());
        let weak = [".......X", "......XX", "....XXXX", "...XXXXX"];
        let strong = ["..XX.XXX", "..XXXXXX", ".XXXXXXX", "XXXXXXXX"];
        assert_eq!(rows[..], [weak, strong].concat());
    }

    #[test]
    fn a_unique_value_conflicts_only_with_writers() {
        let modes = [
            LockMode::FOR_KEY_SHARE,
            LockMode::FOR_SHARE,
            LockMode::FOR_NO_KEY_UPDATE,
            LockMode::FOR_UPDATE,
            LockMode::WRITE_NO_KEY,
            LockMode::WRITE_KEY,
            LockMode::UNIQUE_VALUE,
        ];
        let row = |one| modes.map(|other| if conflicts(one, other) { "X" } else { "." }).concat();
        assert_eq!(
            [LockMode::WRITE_NO_KEY, LockMode::WRITE_KEY, LockMode::UNIQUE_VALUE].map(row),
            [".XXXXXX", "XXXXXXX", "....XXX"]
        );
    }

    /// Every mode that is in use.
    fn all() -> Vec<LockMode> {
        let tables = |purpose| TableMode::ALL.map(|it| Table(it, purpose));
        let both = [Sharing::Shared, Sharing::Exclusive];
        let strengths = [
            RowStrength::KeyShare,
            RowStrength::Share,
            RowStrength::NoKeyUpdate,
            RowStrength::Update,
        ];
        [
            &strengths.map(|it| Row(it, RowPurpose::Hold))[..],
            &[LockMode::WRITE_NO_KEY, LockMode::WRITE_KEY, LockMode::UNIQUE_VALUE],
            &[LockMode::RENAME, LockMode::KEY_SHARE_AT_ONCE, LockMode::PLACE],
            &both.map(AllRows),
            &tables(TablePurpose::Hold),
            &tables(TablePurpose::Survey),
            &tables(TablePurpose::AwaitHolders),
            &[LockMode::TABLE_USER, TableQueue, Schema(SchemaUse::Read), Schema(SchemaUse::Write)],
            &both.map(Advisory),
            &[Turn],
            &both.map(Job),
        ]
        .concat()
    }

    /// A line of `modes.txt`.
    fn describe(mode: LockMode) -> String {
        let key = Key::from_hash(2);
        let mark = |other| if conflicts(mode, other) { 'X' } else { '.' };
        let marks: String = all().into_iter().map(mark).collect();
        let claim = |it: Claim| {
            let strength = if it == Claim::shared(it.key()) { 'S' } else { 'X' };
            format!("{strength} {}", if it.key() == key { "row" } else { "reference" })
        };
        let claims: Vec<_> = claims_of(Lock { key, mode }).map(claim).collect();
        let (queue, name) = (queue_of(mode), mode.name());
        format!("{marks} {mode:?}: \"{name}\", queue {queue:?}, claims [{}]", claims.join(", "))
    }

    /// The columns of the matrix are in the order of its rows.
    #[test]
    fn every_mode_has_its_recorded_conflicts_name_queue_and_claims() {
        let recorded: Vec<_> = include_str!("modes.txt").lines().collect();
        assert_eq!(recorded.len(), all().len());
        for (mode, line) in all().into_iter().zip(recorded) {
            assert_eq!(describe(mode), line);
        }
    }

    #[test]
    fn conflicts_are_mutual_and_stay_within_a_queue() {
        for one in all() {
            for other in all().into_iter().filter(|&other| conflicts(one, other)) {
                assert!(conflicts(other, one), "{one:?} and {other:?}");
                assert_eq!(queue_of(one), queue_of(other), "{one:?} and {other:?}");
            }
        }
    }
}
