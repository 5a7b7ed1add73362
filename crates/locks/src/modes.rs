//! Which lock modes conflict, and which claims they stand for.

use interlock_changes::keys;
use interlock_link::Lock;
use interlock_link::LockMode::{self, *};
use interlock_writeset::Claim;

/// Modes of different kinds have queues of their own.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Kind {
    Row,
    Table,
    Advisory,
    Turn,
    Completion,
    StrongTable,
    Relation,
    Survey,
    Schema,
}

pub fn kind(mode: LockMode) -> Kind {
    match mode {
        KeyShare | Share | NoKeyUpdate | Update | WriteNoKey | WriteKey | UniqueValue => Kind::Row,
        Rename | KeyShareAtOnce | Place => Kind::Row,
        TableShared | TableExclusive => Kind::Table,
        AdvisoryShared | AdvisoryExclusive => Kind::Advisory,
        Turn => Kind::Turn,
        Running | Completion => Kind::Completion,
        StrongTable => Kind::StrongTable,
        Table(_) | TableUser | TableHolders(_) => Kind::Relation,
        TableSurvey(_) => Kind::Survey,
        SchemaRead | SchemaWrite => Kind::Schema,
    }
}

/// Whether two owners cannot hold these modes on one key. The row modes follow PostgreSQL's table.
pub fn conflicts(one: LockMode, other: LockMode) -> bool {
    if let (Some(one), Some(other)) = (one.on_table(), other.on_table()) {
        return one.conflicts_with(other);
    }
    if one == UniqueValue || other == UniqueValue {
        return [one, other].iter().all(|mode| matches!(mode, WriteNoKey | WriteKey | UniqueValue));
    }
    if (one.min(other), one.max(other)) == (Rename, KeyShareAtOnce) {
        return false;
    }
    let (one, other) = (one.without_write(), other.without_write());
    match (one.min(other), one.max(other)) {
        (KeyShare, Share | NoKeyUpdate) => false,
        (Share, NoKeyUpdate) | (SchemaRead, SchemaWrite) => true,
        (_, _) if kind(one) != kind(other) => false,
        (_, _) => is_exclusive(one) || is_exclusive(other),
    }
}

/// The claims on rows and values that a lock's holder may make. Writers without locks yield to them.
pub fn claims_of(Lock { key, mode }: Lock) -> impl Iterator<Item = Claim> {
    let (own, reference) = (Claim::exclusive(key), || keys::reference(key));
    let claims = match mode.without_write() {
        // Its own transaction may write without locks.
        _ if mode == Place => [None, None],
        KeyShare => [None, Some(Claim::shared(reference()))],
        Share => [Some(Claim::shared(key)), None],
        // Every writer of a table shares its key.
        NoKeyUpdate | TableExclusive => [Some(own), None],
        Update => [Some(own), Some(Claim::exclusive(reference()))],
        _ => [None, None],
    };
    claims.into_iter().flatten()
}

/// Whether it conflicts with itself.
fn is_exclusive(mode: LockMode) -> bool {
    matches!(
        mode,
        NoKeyUpdate | Update | TableExclusive | AdvisoryExclusive | Turn | Running | StrongTable
    )
}

#[cfg(test)]
mod tests {
    use interlock_link::TableMode;

    use super::*;

    #[test]
    fn the_row_modes_conflict_as_in_postgres() {
        let modes = [KeyShare, Share, NoKeyUpdate, Update];
        let row = |one| modes.map(|other| if conflicts(one, other) { "X" } else { "." }).concat();
        assert_eq!(modes.map(row), ["...X", "..XX", ".XXX", "XXXX"]);
        assert!(!conflicts(Update, Turn) && !conflicts(Update, AdvisoryExclusive));
    }

    #[test]
    fn the_table_modes_conflict_as_in_postgres() {
        let mark = |one, other| if conflicts(Table(one), Table(other)) { "X" } else { "." };
        let [modes @ .., ours] = TableMode::ALL;
        assert_eq!(TableMode::ALL.map(|other| mark(ours, other)).concat(), ".XX.XXXXX");
        let rows = modes.map(|one| modes.map(|other| mark(one, other)).concat());
        let weak = [".......X", "......XX", "....XXXX", "...XXXXX"];
        let strong = ["..XX.XXX", "..XXXXXX", ".XXXXXXX", "XXXXXXXX"];
        assert_eq!(rows[..], [weak, strong].concat());
    }

    #[test]
    fn a_unique_value_conflicts_only_with_writers() {
        let modes = [KeyShare, Share, NoKeyUpdate, Update, WriteNoKey, WriteKey, UniqueValue];
        let row = |one| modes.map(|other| if conflicts(one, other) { "X" } else { "." }).concat();
        assert_eq!([WriteNoKey, WriteKey, UniqueValue].map(row), [".XXXXXX", "XXXXXXX", "....XXX"]);
    }
}
