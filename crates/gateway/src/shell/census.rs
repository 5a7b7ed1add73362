//! Counts a role's clients in the whole group, for its `CONNECTION LIMIT`.
//!
//! A login first takes its place on this member, and then asks the others how many they have. So of
//! two that race for the last place at least one sees the other, and both may fail, as in PostgreSQL.
//! A member that is out of service or does not answer counts for nothing, since its clients are
//! about to need their places elsewhere.

use std::time::Duration;

use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::time::sleep;

use super::questions::{self, Question, Reply};
use super::roles::Roles;
use super::{Attachment, Shared};

/// How long a login waits for the other members, each of which looks the role up behind a barrier.
/// It then goes by the answers that it has.
const PATIENCE: Duration = Duration::from_secs(2);

/// A client that has just left one member may reach the next before the first has noticed. So a
/// login that finds no place counts once more, after this long.
const RECOUNT_AFTER: Duration = Duration::from_millis(50);

#[derive(Default)]
pub struct Census {
    /// This member's clients by their role's OID.
    clients: Mutex<FxHashMap<u32, usize>>,
}

impl Census {
    /// How many clients the role that now has this name has here.
    pub async fn count(&self, roles: &Roles, name: &str) -> usize {
        let account = roles.look_up(name).await;
        let role = account.as_ref().and_then(|it| it.role.as_ref());
        role.and_then(|it| self.clients.lock().get(&it.oid).copied()).unwrap_or(0)
    }
}

/// Counts a client against its role's limit until it is dropped.
pub struct RoleSlot<'a> {
    census: &'a Census,
    oid: u32,
}

impl<'a> RoleSlot<'a> {
    /// `None` if the role has `limit` clients already.
    pub async fn take(
        shared: &'a Shared,
        attachment: &Attachment,
        (oid, name): (u32, &str),
        limit: Option<usize>,
    ) -> Option<Self> {
        let Some(limit) = limit else { return Some(Self::add(&shared.census, oid).0) };
        for is_recount in [false, true] {
            if is_recount {
                sleep(RECOUNT_AFTER).await;
            }
            let (place, here) = Self::add(&shared.census, oid);
            let room = limit.checked_sub(here)?;
            if count_elsewhere(shared, attachment, name).await <= room {
                return Some(place);
            }
        }
        None
    }

    /// Also returns how many clients the role now has on this member.
    fn add(census: &'a Census, oid: u32) -> (Self, usize) {
        let mut clients = census.clients.lock();
        let count = clients.entry(oid).or_default();
        *count += 1;
        (Self { census, oid }, *count)
    }
}

impl Drop for RoleSlot<'_> {
    fn drop(&mut self) {
        let mut clients = self.census.clients.lock();
        match clients.get_mut(&self.oid) {
            Some(count @ 2..) => *count -= 1,
            _ => drop(clients.remove(&self.oid)),
        }
    }
}

async fn count_elsewhere(shared: &Shared, attachment: &Attachment, role: &str) -> usize {
    let members = shared.balance.balancer.lock().responsive().collect();
    let question = Question::Count(role.to_owned());
    let replies = questions::ask(shared, attachment, members, question, PATIENCE).await;
    replies.into_values().fold(0, |sum, reply| match reply {
        Some((Reply::Count(clients), _)) => sum.saturating_add(clients),
        _ => sum,
    })
}
