//! Keeps changes to publications apart from the jobs that the feed records.

use interlock_changes::keys;
use interlock_writeset::{Claim, Position};
use pgrx::pg_sys::{self, Oid};

use crate::capture::transaction;
use crate::pg::settings::is_client;

const CATALOG: Oid = Oid::from_u32(6104);

/// A statement may add tables to a publication or take them out, and leave its own row alone.
pub fn before_statement(tag: pg_sys::NodeTag) {
    if tag == pg_sys::NodeTag::T_AlterPublicationStmt {
        claim();
    }
}

/// Is told of each object that is made, altered or dropped.
pub fn on_object_access(catalog: Oid) {
    if catalog == CATALOG {
        claim();
    }
}

fn claim() {
    if is_client() {
        let claim = Claim::exclusive(keys::PUBLICATIONS);
        transaction::claim_from(Position::FUTURE_RESERVED, claim, "pg_publication");
    }
}
