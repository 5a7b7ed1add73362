//! Plans a statement through PostgreSQL's plan cache, and runs it up to the point of writing.

use std::ffi::CString;
use std::ptr::null_mut;
use std::rc::Rc;

use interlock_link::lane::{Done, Reason, Run, SnapshotId, Timestamp};
use interlock_writeset::{Claim, Position};
use pgrx::pg_sys::ffi::pg_guard_ffi_boundary;
use pgrx::pg_sys::{self, CmdType, Oid};

use super::{admission, require, wire, write};
use crate::capture::rows::Encoder;
use crate::data::table::LockKeys;
use crate::pg::backend::{cells, pointers};
use crate::pg::compat;
use crate::pg::sys::unguarded::standard_ExecutorStart;
use crate::tuning::executors;

/// A longer reply comes from an ordinary backend, which need not hold all of it at once.
const REPLY_BYTES_MAX: usize = 32 << 10;

/// What a statement has produced.
#[derive(Default)]
pub struct Output {
    pub messages: Vec<u8>,
    pub changes: Vec<u8>,
    pub claims: Vec<(Rc<str>, Vec<Claim>)>,
    /// The OIDs of the tables that its transaction has written.
    pub written: Vec<[u8; 4]>,
    pub encoder: Encoder,
}

impl Output {
    pub fn restart(&mut self, written: &[u8]) {
        self.messages.clear();
        self.changes.clear();
        self.claims.clear();
        written.as_chunks().0.clone_into(&mut self.written);
    }

    pub fn done(&mut self, snapshot: SnapshotId, position: Position, began: Timestamp) -> Done<'_> {
        let Self { messages, changes, claims, written, .. } = self;
        let claims = claims.iter_mut().map(|it| (&*it.0, std::mem::take(&mut it.1))).collect();
        Done {
            snapshot,
            position,
            began,
            messages,
            changes,
            claims,
            written: written.as_flattened(),
        }
    }
}

pub struct Statement {
    text: CString,
    types: Vec<Oid>,
    source: Option<*mut pg_sys::CachedPlanSource>,
    /// The generation of the plan that was last admitted. Any change to its tables brings another.
    admitted: Option<i32>,
}

impl Drop for Statement {
    fn drop(&mut self) {
        // SAFETY: it was saved, and is not running.
        self.source.inspect(|&it| unsafe { pg_sys::DropCachedPlan(it) });
    }
}

impl Statement {
    pub fn new(text: &[u8], types: Vec<u32>) -> Self {
        let types = types.into_iter().map(Oid::from).collect();
        Self { text: CString::new(text).unwrap_or_default(), types, source: None, admitted: None }
    }

    fn prepare(&mut self) -> Result<*mut pg_sys::CachedPlanSource, Reason> {
        // A literal such as 'now' leaves no trace in the plan.
        require(!interlock_link::may_read_the_clock(self.text.as_bytes()), Reason::NotAdmitted)?;
        // SAFETY: these are the steps by which PostgreSQL serves a Parse.
        unsafe {
            let text = self.text.as_ptr();
            let [tree] = cells(pg_sys::pg_parse_query(text)) else {
                return Err(Reason::NotAdmitted);
            };
            let tree = tree.ptr_value.cast::<pg_sys::RawStmt>();
            let source =
                pg_sys::CreateCachedPlan(tree, text, pg_sys::CreateCommandTag((*tree).stmt));
            let mut types = pg_sys::palloc(size_of_val(&self.types[..])).cast::<Oid>();
            types.copy_from_nonoverlapping(self.types.as_ptr(), self.types.len());
            let mut count = self.types.len() as i32;
            let queries = pg_sys::pg_analyze_and_rewrite_varparams(
                tree,
                text,
                &mut types,
                &mut count,
                null_mut(),
            );
            let inferred = std::slice::from_raw_parts(types, count as usize);
            require(inferred.iter().copied().all(admission::is_plain_type), Reason::NotAdmitted)?;
            pg_sys::CompleteCachedPlan(
                source,
                queries,
                null_mut(),
                types,
                count,
                None,
                null_mut(),
                0,
                true,
            );
            pg_sys::SaveCachedPlan(source);
            self.types = inferred.to_vec();
            Ok(*self.source.insert(source))
        }
    }

    /// # Safety
    /// The snapshot is registered, and the running subtransaction will be rolled back.
    pub unsafe fn run(
        &mut self,
        mut run: Run,
        snapshot: pg_sys::Snapshot,
        output: &mut Output,
    ) -> Result<(), Reason> {
        // SAFETY: these are the steps by which PostgreSQL serves a Bind and an Execute.
        unsafe {
            pg_sys::AcceptInvalidationMessages();
            pg_sys::PushActiveSnapshot(snapshot);
            let source = self.source.map_or_else(|| self.prepare(), Ok)?;
            // Planning may call a user's function, so what is known not to fit is not planned.
            let is_admitted = || self.admitted == Some((*source).generation);
            let may_fit =
                is_admitted() || !(*source).is_valid || admission::is_repeatable(&*source);
            require(may_fit, Reason::NotAdmitted)?;
            let parameters =
                wire::take_parameters(&mut run.bind, &self.types).ok_or(Reason::Error)?;
            let plan =
                pg_sys::GetCachedPlan(source, parameters, pg_sys::CurrentResourceOwner, null_mut());
            require(is_admitted() || admission::is_repeatable(&*source), Reason::NotAdmitted)?;
            let planned = pointers((*plan).stmt_list).next().ok_or(Reason::NotAdmitted)?;
            let query = &mut *pg_sys::CreateQueryDesc(
                planned,
                self.text.as_ptr(),
                snapshot,
                null_mut(),
                pg_sys::None_Receiver,
                parameters,
                null_mut(),
                0,
            );
            pg_guard_ffi_boundary(|| {
                executors::start(query, 0, |it| standard_ExecutorStart(it, 0))
            });
            require(is_admitted() || admission::is_simple(query), Reason::NotAdmitted)?;
            self.admitted = Some((*source).generation);
            claim_tables(&*planned, output)?;
            (*query.estate).es_direction = pg_sys::ScanDirection::ForwardScanDirection;
            answer(query, source, run, output)?;
            pg_sys::standard_ExecutorFinish(query);
            if !pg_guard_ffi_boundary(|| executors::park(query)) {
                pg_sys::standard_ExecutorEnd(query);
            }
            Ok(())
        }
    }
}

/// Claims the table locks that the plan takes.
unsafe fn claim_tables(planned: &pg_sys::PlannedStmt, output: &mut Output) -> Result<(), Reason> {
    // SAFETY: the caller passes a plan of PostgreSQL's.
    let entries = unsafe { pointers::<pg_sys::RangeTblEntry>(planned.rtable).map(|it| &*it) };
    for entry in entries.filter(|it| it.rtekind == pg_sys::RTEKind::RTE_RELATION) {
        require(!output.written.contains(&entry.relid.to_u32().to_le_bytes()), Reason::OwnWrites)?;
        let keys = LockKeys::of(entry.relid).ok_or(Reason::NotAdmitted)?;
        let claim = Claim::shared(keys.shared_by(entry.rellockmode as u32));
        output.claims.push((keys.name, vec![claim]));
    }
    Ok(())
}

/// Runs a query that has started. `run.bind` holds only the formats of the result by now.
unsafe fn answer(
    query: &pg_sys::QueryDesc,
    source: *mut pg_sys::CachedPlanSource,
    mut run: Run,
    output: &mut Output,
) -> Result<(), Reason> {
    // SAFETY: the caller passes a simple query of that source.
    unsafe {
        let is_read = query.operation == CmdType::CMD_SELECT;
        let has_rows = is_read || (*query.plannedstmt).hasReturning;
        let columns = if has_rows { compat::attributes(query.tupDesc) } else { &[] };
        require(
            columns.iter().all(|it| admission::is_plain_type(it.atttypid)),
            Reason::NotAdmitted,
        )?;
        let formats = wire::take_formats(&mut run.bind, columns.len()).ok_or(Reason::Error)?;
        require(run.bind.is_empty(), Reason::Error)?;
        let out = &mut output.messages;
        wire::put_message(out, b'2', |_| {});
        if run.describes && has_rows {
            wire::put_description(
                out,
                query,
                pg_sys::CachedPlanGetTargetList(source, null_mut()),
                &formats,
            );
        } else if run.describes {
            wire::put_message(out, b'n', |_| {});
        }
        let mut count = 0;
        while is_read && let Some(row) = next_row(query.planstate) {
            let filter = (*query.estate).es_junkFilter;
            let row = if filter.is_null() { row } else { pg_sys::ExecFilterJunk(filter, row) };
            wire::put_row(out, row, &formats);
            require(out.len() <= REPLY_BYTES_MAX, Reason::Slow)?;
            count += 1;
        }
        if !is_read {
            count = write::buffer(&*query.planstate.cast(), &formats, output)?;
        }
        let tag = match query.operation {
            CmdType::CMD_SELECT => "SELECT",
            CmdType::CMD_INSERT => "INSERT 0",
            CmdType::CMD_UPDATE => "UPDATE",
            _ => "DELETE",
        };
        wire::put_message(&mut output.messages, b'C', |out| {
            out.extend(format!("{tag} {count}\0").bytes())
        });
        Ok(())
    }
}

/// # Safety
/// The node belongs to a query that has started.
pub unsafe fn next_row(node: *mut pg_sys::PlanState) -> Option<*mut pg_sys::TupleTableSlot> {
    // SAFETY: as the caller promises.
    unsafe {
        let next = (*node).ExecProcNode?;
        let row = pg_guard_ffi_boundary(|| next(node));
        (u32::from(row.as_ref()?.tts_flags) & pg_sys::TTS_FLAG_EMPTY == 0).then_some(row)
    }
}
