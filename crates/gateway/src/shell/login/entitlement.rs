//! The one function that decides whether a login has a right to its session.
//!
//! A login [in doubt](super::doubt) goes through it a second time. So a check that is added here holds for both.

use std::hash::{DefaultHasher, Hash, Hasher};

use interlock_wire::startup::Startup;

use super::arrival::Source;
use super::session::{Opened, open_session};
use super::{Failure, address, database, refuse};
use crate::shell::Attachment;
use crate::shell::event_loop::Seat;
use crate::shell::lease::PoolRole;
use crate::shell::roles::Role;

/// Who a client says it is, and what it asks for.
pub(super) struct Login {
    pub user: String,
    pub database: String,
    pub source: Source,
    pub is_encrypted: bool,
    pub replicates: bool,
    pub startup: Startup,
}

/// Checks every right that a login needs, in PostgreSQL's order, and opens its session.
///
/// `authenticate` gives the role that the client has proved to be. `take_places` comes before a backend is needed.
pub(super) async fn entitle<'a, Places>(
    seat: &Seat,
    attachment: &Attachment,
    login: &Login,
    authenticate: impl AsyncFnOnce() -> Result<&'a Role, Failure>,
    take_places: impl AsyncFnOnce(&Role) -> Result<Places, Failure>,
) -> Result<(PoolRole, Opened, Places), Failure> {
    let (shared, Login { user, database, replicates, .. }) = (&*seat.home.shared, login);
    if let Source::Network(address) = login.source {
        let names = (&**user, &**database);
        address::check(shared, &attachment.roles, login.is_encrypted, address, names).await?;
    }
    let role = authenticate().await?;
    if !role.can_log_in {
        return Err(refuse("28000", format!("role \"{user}\" is not permitted to log in")));
    }
    let other_database = database::choose(shared, attachment, database, role, *replicates).await?;
    if *replicates && !role.is_superuser && !role.can_replicate {
        return Err(refuse("42501", "must be superuser or replication role to start walsender"));
    }
    let places = take_places(role).await?;

    let mut hasher = DefaultHasher::new();
    (attachment.number, role.oid, user, &role.defaults_version, other_database).hash(&mut hasher);
    let role = PoolRole {
        other_database,
        ..PoolRole::new(user.clone(), role.oid, hasher.finish(), role.is_superuser)
    };
    let opened = open_session(seat, attachment, &role, &login.startup).await?;
    Ok((role, opened, places))
}
