//! The read barrier that a trigger's `INSERT` has put off until one of its constraints needs it.

use interlock_link::Ask;

use crate::data::table::Table;
use crate::pg::backend::Local;
use crate::pg::link;

static IS_OWED: Local<bool> = Local::new(false);

pub fn is_owed() -> bool {
    IS_OWED.get()
}

pub fn set_owed(is_owed: bool) {
    IS_OWED.set(is_owed);
}

/// The lock on a primary key brings the commit that gave that value up. Those on other constrained values do not.
pub fn before_insert(table: &Table) {
    let mut indexes = table.indexes.iter().enumerate();
    if is_owed() && indexes.any(|(at, it)| it.constraint.is_some() && table.row_index() != Some(at))
    {
        link::ask(&Ask::Synchronize);
        set_owed(false);
    }
}
