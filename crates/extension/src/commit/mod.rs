//! What a backend does when its client's transaction commits.
//!
//! [`run`] completes the claims, and then takes one of three ways. A sale takes the first.
//!
//! | The transaction | Its way |
//! |---|---|
//! | changed replicated data | [`hand_off`] sends its write set to the gateway, and it rolls back |
//! | did, and the backend must go on afterwards | [`in_place`] does the same, and waits for the verdict |
//! | changed none | PostgreSQL commits it here |

pub mod hand_off;
pub mod in_place;
pub mod riders;

use crate::capture::transaction::{self, statement};
use crate::locks::{self, advisory};
use crate::pg::link;
use crate::{schema, sequences, session};

/// Commits the client's transaction, and returns whether it was handed off.
/// The caller must then [roll it back](hand_off::roll_back).
/// `tell_feed` is told beforehand whether it will be.
pub fn run(tell_feed: fn(bool)) -> bool {
    advisory::on_commit_begun();
    // First what rules a commit out, before any more locks are taken for it.
    transaction::caught_conflicts::check();
    schema::before_client_commit();
    // Then the last changes and claims, which may be all that makes a hand-off necessary.
    sequences::before_commit();
    schema::claims::before_commit();
    schema::claims::weak_locks::claim();
    session::before_commit();
    let is_needed = hand_off::is_needed();
    tell_feed(is_needed);
    if !is_needed {
        transaction::read_committed::release_snapshot();
        session::before_local_commit();
    } else if statement::is_in_procedure()
        || session::Kept::is_needed()
        || statement::has_rest_to_keep()
    {
        in_place::commit();
    } else {
        link::send_report(&hand_off::encode(session::before_hand_off(), None));
        schema::claims::fences::on_hand_off();
        locks::handed_off();
        return true;
    }
    false
}
