//! Keeps a transaction from committing by a right that was revoked before it used it.
//!
//! PostgreSQL checks a right in this member's catalogs. Behind a barrier those have every revoke that was
//! acknowledged. A transaction with a statement that has passed none claims the rights of each role that it
//! has acted as, and loses to a change that may have narrowed them: see `schema/record/roles.rs`.

use std::ffi::c_int;
use std::rc::Rc;

use interlock_changes::keys;
use interlock_link::{Ask, SessionAsk};
use interlock_writeset::{Claim, Position};
use pgrx::pg_guard;
use pgrx::pg_sys::{self, Datum, Oid, SysCacheIdentifier};

use super::snapshot;
use crate::data::position;
use crate::pg::barriers::{self, is_each_statement_synchronized};
use crate::pg::catalog::{Class, Memo};
use crate::pg::error::fail;
use crate::pg::lifetime::PerTransaction;
use crate::pg::tree::word;
use crate::pg::{compat, isolation, link};

/// What a lost claim is blamed on.
pub const BLAMED_TABLE: &str = "pg_authid";

/// Every role has the rights of this one, and none can have its name.
pub const PUBLIC: &str = "public";

/// The catalogs had every change up to here when the first statement without a barrier began.
static SINCE: PerTransaction<Option<Position>> = PerTransaction::new(None);

/// The roles that such statements have run as.
static ROLES: PerTransaction<Vec<Oid>> = PerTransaction::cleared_by(Vec::new(), Vec::clear);

/// For each role, the claims on its rights and on those of all that it is a member of.
static CLAIMS: Memo<Rc<[Claim]>> = Memo::new();

pub fn watch_catalog() {
    #[pg_guard]
    unsafe extern "C-unwind" fn changed(_argument: Datum, _cache: c_int, _hash: u32) {
        CLAIMS.clear();
    }
    for cache in [SysCacheIdentifier::AUTHMEMROLEMEM, SysCacheIdentifier::AUTHOID] {
        // SAFETY: the callback touches nothing of PostgreSQL's, and the postmaster is still starting.
        unsafe { pg_sys::CacheRegisterSyscacheCallback(cache as _, Some(changed), Datum::null()) };
    }
}

/// Whether, in this transaction's mode, any statement of its client's may come without a barrier.
pub fn are_always_claimed() -> bool {
    !is_each_statement_synchronized()
        && (!barriers::is_synchronized() || isolation::is_optimistic())
}

/// PostgreSQL is about to check rights of the current user, and no barrier stands for that.
pub fn note_unsynchronized_use() {
    if SINCE.get().is_none() {
        SINCE.set(Some(position::announced()));
        // SAFETY: a transaction is running.
        unsafe { pg_sys::AcceptInvalidationMessages() };
    }
    // SAFETY: a plain global.
    let user = unsafe { pg_sys::GetUserId() };
    ROLES.with(|all| all.extend((!all.contains(&user)).then_some(user)));
}

/// Like [`note_unsynchronized_use`], for a use at some earlier moment of the transaction.
pub fn note_use_since_start() {
    let start = super::start::position();
    SINCE.with(|since| *since = Some(since.map_or(start, |it| it.min(start))));
}

/// What a transaction with this snapshot must claim, and from when.
pub(super) fn claims(snapshot: Position) -> Option<(Position, Vec<Claim>)> {
    // It may have begun in a lane, and its first statement looked its names up before it was noted.
    let since = are_always_claimed().then_some(snapshot).into_iter().chain(SINCE.get()).min()?;
    Some((since, claims_for(ROLES.with(|all| all.clone()), snapshot::used())))
}

/// The claims of a transaction of this session that has also acted as `roles`, and has used `relations`.
pub fn claims_for(roles: Vec<Oid>, relations: impl IntoIterator<Item = Oid>) -> Vec<Claim> {
    // A view, like any rule, goes by the rights of its owner.
    let with_rules = relations.into_iter().filter_map(Class::of).filter(|it| it.0.relhasrules);
    // SAFETY: plain globals.
    let own = unsafe { [pg_sys::GetAuthenticatedUserId(), pg_sys::GetUserId()] };
    let mut claims = Vec::new();
    for role in own.into_iter().chain(roles).chain(with_rules.map(|it| it.0.relowner)) {
        for claim in CLAIMS.get(role, || claims_of(role)).iter() {
            claims.extend((!claims.contains(claim)).then_some(*claim));
        }
    }
    claims
}

/// A membership that has gone since leaves no gap: its revoke claimed the member, which is still among these.
fn claims_of(role: Oid) -> Rc<[Claim]> {
    let (mut roles, mut visited) = (vec![role], 0);
    while let Some(&member) = roles.get(visited) {
        visited += 1;
        for granted in compat::roles_granted_to(member) {
            roles.extend((!roles.contains(&granted)).then_some(granted));
        }
    }
    // SAFETY: a transaction is running, and each result is null or a C string.
    let names = roles.into_iter().map(|it| unsafe { pg_sys::GetUserNameFromId(it, true) });
    let names = names.filter(|it| !it.is_null()).map(|it| word(it)).chain([PUBLIC]);
    names.map(|name| Claim::shared(keys::rights(name))).collect()
}

/// Raises `40001` if those claims would lose. The transaction is about to do something that no verdict undoes.
pub fn check_now() {
    let Some(since) = SINCE.get() else { return };
    // A login in doubt is told so at once, although no verdict may come on its member.
    link::ask(&Ask::Sessions(SessionAsk::MayCommit(std::process::id().cast_signed())));
    if super::has_rival_after(since, claims_for(ROLES.with(|all| all.clone()), snapshot::used())) {
        let code = pgrx::PgSqlErrorCode::ERRCODE_T_R_SERIALIZATION_FAILURE;
        fail(code, "could not serialize access due to a concurrent change of rights");
    }
}
