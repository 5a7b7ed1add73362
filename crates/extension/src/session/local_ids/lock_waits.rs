//! The rows of `interlock.lock_waits`: who waits for whom, in the group's lock table or in a member's PostgreSQL.

use std::ffi::CStr;

use interlock_link::{BackendWait, ClientScope, LockListing};
use interlock_writeset::MemberId;
use pgrx::pg_sys::{self, Oid};
use rustc_hash::FxHashSet;
use serde::Serialize;

use super::holders::{self, Holders, Served};
use super::list_group_locks;
use crate::pg::backend::now;

/// A waiter, and one of those in its way. Zero stands for a party that is no single client.
#[derive(Serialize)]
pub struct LockWait {
    member_id: MemberId,
    pid: i32,
    mode: String,
    table_name: Option<String>,
    blocking_member_id: MemberId,
    blocking_pid: i32,
}

pub fn list_lock_waits() -> Vec<LockWait> {
    let mut waits = in_group();
    // One that waits for the deputy has a stand-in in the group, which knows for whom.
    let listed: FxHashSet<_> = waits.iter().map(|it| it.pid).filter(|&pid| pid != 0).collect();
    waits.extend(in_members().into_iter().filter(|it| !listed.contains(&it.pid)));
    waits
}

fn in_group() -> Vec<LockWait> {
    let mut wanted = list_group_locks();
    wanted.retain(|it| !it.blocked_by.is_empty());
    if wanted.is_empty() {
        return Vec::new();
    }
    let (tables, mut waits) = (crate::locks::relations_by_key(), Vec::new());
    for LockListing { member, pid, lock, table, blocked_by } in wanted {
        let table_name = table.and_then(|key| tables.get(&key)).and_then(|&it| name_of(it));
        waits.extend(blocked_by.into_iter().map(|(blocking_member_id, blocking_pid)| LockWait {
            member_id: member,
            pid,
            mode: lock.mode.name().into(),
            table_name: table_name.clone(),
            blocking_member_id,
            blocking_pid,
        }));
    }
    waits
}

fn in_members() -> Vec<LockWait> {
    let (read_at, mut waits) = (now(), Vec::new());
    for (member, list) in holders::ask(ClientScope::LockWaits) {
        let holders = Holders::of(&list);
        let pid_of = |process| match holders.since(process, read_at) {
            _ if !super::are_hidden() => process,
            Served::Client(pid) => pid.get(),
            Served::Nobody | Served::Itself => 0,
        };
        for BackendWait { backend, mode, table, blockers } in list.lock_waits {
            waits.extend(blockers.into_iter().map(|blocker| LockWait {
                member_id: member,
                pid: pid_of(backend),
                mode: mode.clone(),
                table_name: table.clone(),
                blocking_member_id: member,
                blocking_pid: pid_of(blocker),
            }));
        }
    }
    waits
}

/// With its schema, and quoted where that is needed.
fn name_of(table: Oid) -> Option<String> {
    // SAFETY: a transaction is running, and any OID may be looked up.
    unsafe {
        let schema = pg_sys::get_namespace_name(pg_sys::get_rel_namespace(table));
        let name = pg_sys::get_rel_name(table);
        let name = (!name.is_null()).then(|| pg_sys::quote_qualified_identifier(schema, name))?;
        Some(CStr::from_ptr(name).to_string_lossy().into_owned())
    }
}
