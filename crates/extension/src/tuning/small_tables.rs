//! Has an UPDATE of a tiny table use its index.
//!
//! A table of one page is cheapest to read whole, and a cached plan goes on doing so until the next
//! vacuum. But a hot row in it leaves two dead versions at each commit, and many pages by then.

use pgrx::pg_sys;

/// What PostgreSQL itself assumes of a table that has never been vacuumed, for the same reason.
const PAGES_MIN: pg_sys::BlockNumber = 10;

pub fn allow_for_growth(query: &pg_sys::Query, relation: &mut pg_sys::RelOptInfo) {
    if query.commandType == pg_sys::CmdType::CMD_UPDATE
        && query.resultRelation as pg_sys::Index == relation.relid
        && !relation.indexlist.is_null()
    {
        relation.pages = relation.pages.max(PAGES_MIN);
    }
}
