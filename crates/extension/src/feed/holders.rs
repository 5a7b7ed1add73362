//! Who is using a slot, and whether that session is still there.
//!
//! A holder keeps a local lock on its token, or its gateway keeps the token, so its own member knows. The others go by whether they
//! hear from that member. A wrong guess does no harm: a reader whose slot has been taken stops.

use std::ffi::CString;
use std::time::Duration;

use interlock_changes::slot::Holder;
use interlock_writeset::MemberId;
use pgrx::pg_sys::{self, LOCKTAG};

use super::taken;
use crate::pg::backend::random;
use crate::pg::settings::{MEMBER_ID, is_client};
use crate::pg::{catalog, link};
use crate::session::local_ids::pids;
use interlock_link::{Answer, Ask, SessionAsk};

/// Set in the token of an SQL function's call.
const CALL_BIT: u64 = 1;

pub fn is_call(holder: Holder) -> bool {
    holder.token & CALL_BIT != 0
}

pub fn this_member() -> MemberId {
    MemberId(MEMBER_ID.get() as _)
}

/// A new holder, which lasts as long as this backend. A client's is pooled, so there it lasts as long
/// as the transaction.
pub fn new(pid: i32) -> Holder {
    let token = random() & !CALL_BIT | if is_client() { CALL_BIT } else { 0 };
    let holder = Holder { member: this_member(), pid, token };
    // SAFETY: the tag is copied.
    unsafe { pg_sys::LockAcquire(&tag(holder), pg_sys::ExclusiveLock as _, !is_client(), false) };
    holder
}

/// Ends a holder that the member's own backend has made.
pub fn end(holder: Holder) {
    // SAFETY: as above.
    unsafe { pg_sys::LockRelease(&tag(holder), pg_sys::ExclusiveLock as _, true) };
}

pub fn is_own(holder: Holder) -> bool {
    holder.member == this_member()
        && (crate::pg::compat::is_lock_held(&tag(holder), pg_sys::ExclusiveLock as _)
            || taken::is_holder(holder))
}

/// A holder on another member counts as gone once that member has been silent for `silence_max`.
pub fn is_alive(holder: Holder, silence_max: Duration) -> bool {
    if holder.member != this_member() {
        let sql = format!(
            "SELECT id FROM interlock.members WHERE id = {}
             AND coalesce(silent_for, clock_timestamp() - pg_postmaster_start_time()) < '{} s'",
            holder.member,
            silence_max.as_secs()
        );
        return !catalog::query(&CString::new(sql).expect("it holds no NUL"), &[]).is_empty();
    }
    let (tag, mode) = (tag(holder), pg_sys::ShareLock as _);
    // SAFETY: the tag is copied, and the lock is released only if it was taken.
    let is_free = unsafe {
        pg_sys::LockAcquire(&tag, mode, false, true)
            != pg_sys::LockAcquireResult::LOCKACQUIRE_NOT_AVAIL
            && pg_sys::LockRelease(&tag, mode, false)
    };
    !is_free || is_own(holder) || is_kept_by_gateway(holder)
}

/// The gateway keeps a token before its lock ends, so this must be asked second. A client does not wait for itself.
fn is_kept_by_gateway(holder: Holder) -> bool {
    is_call(holder)
        && pids::own().is_none_or(|own| own.get() != holder.pid)
        && link::ask(&Ask::Sessions(SessionAsk::KeepsSlot(holder.token))) == Answer::KeepsSlot(true)
}

/// SQL cannot take a lock of this type.
fn tag(holder: Holder) -> LOCKTAG {
    LOCKTAG {
        locktag_field2: (holder.token >> 32) as u32,
        locktag_field3: holder.token as u32,
        locktag_type: pg_sys::LockTagType::LOCKTAG_USERLOCK as _,
        locktag_lockmethodid: pg_sys::USER_LOCKMETHOD as _,
        ..LOCKTAG::default()
    }
}
