//! Prepares a statement in PostgreSQL's plan cache, and runs it.

use std::ffi::CString;
use std::io::Write;
use std::ptr::null_mut;
use std::time::Duration;

use interlock_link::lane::{Locking, Reason, Run};
use interlock_writeset::Position;
use pgrx::pg_sys::{self, CachedPlanSource, CmdType, NodeTag, Oid, PlannedStmt};

use super::attempt::{Stop, require};
use super::draws::{self, Supply};
use super::snapshots::Snapshot;
use super::wire::{self, Receiver, Signature};
use super::{admission, connection, disk, executor};
use crate::data::last_change;
use crate::pg::backend::{cells, now, pointers};
use crate::pg::compat;

/// A plan that is thought to cost more is not even tried. That is some thousand pages, or 100,000 rows.
const COST_MAX: f64 = 4000.0;

/// PostgreSQL plans a statement anew for its first five runs, and once more for all later ones.
const COLD_RUNS: u32 = 7;

/// How long a statement that was not admitted is refused without another look.
const REFUSAL_PERIOD: Duration = Duration::from_secs(1);

pub struct Statement {
    text: CString,
    declared_types: Vec<Oid>,
    prepared: Option<Prepared>,
    refused_until: Option<Duration>,
}

struct Prepared {
    source: Source,
    signature: Signature,
    /// The last schema change before it was parsed. After another, its names may mean something else.
    schema: Position,
    runs: u32,
    /// Whether it inserts the same number of rows each time.
    is_regular: bool,
    /// If so, the sequence of each value that it draws.
    draws: Vec<Oid>,
}

struct Source(*mut CachedPlanSource);

impl Drop for Source {
    fn drop(&mut self) {
        // SAFETY: it was saved, and is not running.
        unsafe { pg_sys::DropCachedPlan(self.0) };
    }
}

impl Statement {
    pub fn new(text: &[u8], types: Vec<u32>) -> Self {
        let (text, declared_types) =
            (CString::new(text).unwrap_or_default(), types.into_iter().map(Oid::from).collect());
        Self { text, declared_types, prepared: None, refused_until: None }
    }

    pub fn check_not_refused(&mut self, locking: Locking) -> Result<(), Stop> {
        self.prepared.take_if(|it| it.schema != last_change::of_schema());
        self.refused_until.take_if(|until| now() > *until);
        require(
            self.refused_until.is_none() && admission::admits_session(locking),
            Reason::NotAdmitted,
        )
    }

    pub fn is_warm(&self) -> bool {
        self.prepared.as_ref().is_some_and(|it| it.runs >= COLD_RUNS)
    }

    /// Notes how a run has ended. One that lacks a value asks for all that it is known to need.
    pub fn learn_from(
        &mut self,
        mut outcome: Result<(), Stop>,
        supply: &Supply,
    ) -> Result<(), Stop> {
        match (&mut outcome, &mut self.prepared) {
            (Ok(()), Some(prepared)) => {
                prepared.runs = prepared.runs.saturating_add(1);
                prepared.draws.clear();
                prepared.draws.extend(supply.used().filter(|_| prepared.is_regular));
            }
            (Err(Stop::NeedsValues(wish)), Some(prepared)) => {
                let used = supply.used().filter(|&it| it == wish.sequence).count();
                let needed = prepared.draws.iter().filter(|&&it| it == wish.sequence).count();
                // Its first row may fail, and then PostgreSQL would draw no more.
                if used > 0 && needed > used {
                    wish.count = (needed - used) as u64;
                }
            }
            (Err(Stop::FallBack(Reason::NotAdmitted)), _) => {
                self.refused_until = Some(now() + REFUSAL_PERIOD);
            }
            _ => {}
        }
        outcome
    }

    /// Runs it within an attempt, and puts its replies into `messages`. `conclude` has the last word
    /// before the statement counts as executed.
    pub fn run(
        &mut self,
        run: Run,
        snapshot: &Snapshot,
        messages: &mut Vec<u8>,
        conclude: impl FnOnce() -> Result<(), Stop>,
    ) -> Result<(), Stop> {
        messages.clear();
        // SAFETY: its snapshot has been pushed.
        self.with_prepared(snapshot, |it| unsafe { it.run(run, messages, conclude) })
    }

    /// Puts its description into `messages`, within an attempt.
    pub fn describe(&mut self, snapshot: &Snapshot, messages: &mut Vec<u8>) -> Result<(), Stop> {
        messages.clear();
        self.with_prepared(snapshot, |it| {
            // SAFETY: the source is saved, and a snapshot has been pushed. This locks its tables, and checks it.
            unsafe { pg_sys::CachedPlanGetTargetList(it.source.0, null_mut()) };
            it.signature.put_description(messages);
            Ok(())
        })
    }

    fn with_prepared(
        &mut self,
        snapshot: &Snapshot,
        work: impl FnOnce(&mut Prepared) -> Result<(), Stop>,
    ) -> Result<(), Stop> {
        // SAFETY: the snapshot is kept, and the rollback cleans up after a statement that stops.
        unsafe {
            pg_sys::AcceptInvalidationMessages();
            executor::with_snapshot(snapshot.data(), || {
                let prepared = match &mut self.prepared {
                    Some(prepared) => prepared,
                    none => none.insert(Prepared::new(&self.text, &self.declared_types)?),
                };
                work(prepared)
            })
        }
    }
}

impl Prepared {
    /// Takes the steps by which PostgreSQL serves a Parse.
    fn new(text: &CString, declared: &[Oid]) -> Result<Self, Stop> {
        // A literal such as 'now' leaves no trace in the plan.
        require(!interlock_link::may_read_the_clock(text.as_bytes()), Reason::NotAdmitted)?;
        // SAFETY: a transaction is running, with an active snapshot.
        unsafe {
            // Whatever is later than the snapshot may not have reached the caches.
            let schema = last_change::of_schema().min(crate::data::position::of_statement());
            let text = text.as_ptr();
            let [tree] = cells(pg_sys::pg_parse_query(text)) else {
                return Err(Reason::NotAdmitted.into());
            };
            let tree = tree.ptr_value.cast::<pg_sys::RawStmt>();
            let source =
                pg_sys::CreateCachedPlan(tree, text, pg_sys::CreateCommandTag((*tree).stmt));
            let mut types = pg_sys::palloc(size_of_val(declared)).cast::<Oid>();
            types.copy_from_nonoverlapping(declared.as_ptr(), declared.len());
            let mut count = declared.len() as i32;
            let queries = pg_sys::pg_analyze_and_rewrite_varparams(
                tree,
                text,
                &mut types,
                &mut count,
                null_mut(),
            );
            let is_as_written = |it: *mut pg_sys::Query| {
                (*it).utilityStmt.is_null()
                    && (*it).querySource == pg_sys::QuerySource::QSRC_ORIGINAL
            };
            let is_plain = pointers(queries).map(is_as_written).eq([true]);
            require(is_plain && !connection::take_has_notified(), Reason::NotAdmitted)?;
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
            let signature = Signature::of(source).ok_or(Reason::NotAdmitted)?;
            pg_sys::SaveCachedPlan(source);
            let source = Source(source);
            Ok(Self { source, signature, schema, runs: 0, is_regular: false, draws: Vec::new() })
        }
    }

    /// Takes the steps by which PostgreSQL serves a Bind and an Execute.
    unsafe fn run(
        &mut self,
        run: Run,
        out: &mut Vec<u8>,
        conclude: impl FnOnce() -> Result<(), Stop>,
    ) -> Result<(), Stop> {
        let (source, parameters) =
            (self.source.0, self.signature.bind(run.bind).ok_or(Reason::Error)?);
        self.signature.put_preamble(out, run.describes);
        // SAFETY: the caller has pushed the snapshot. The receiver outlives the executor's run.
        unsafe {
            let owner = pg_sys::CurrentResourceOwner;
            let plan = pg_sys::GetCachedPlan(source, parameters, owner, null_mut());
            let planned: *mut PlannedStmt =
                pointers((*plan).stmt_list).next().ok_or(Reason::Error)?;
            require(
                (*(*planned).planTree).total_cost <= COST_MAX && (*planned).jitFlags == 0,
                Reason::Slow,
            )?;
            self.is_regular = inserts_listed_rows(&*planned);
            draws::note_relations(cells((*planned).relationOids).iter().map(|it| it.oid_value));
            // That spares it a start which would only end at its first draw.
            self.draws.iter().try_for_each(|&it| draws::require_value(it).map(drop))?;

            let mut receiver = Receiver::new(&mut self.signature, out);
            let (text, snapshot, none) = ((*source).query_string, executor::snapshot(), null_mut());
            let query = pg_sys::CreateQueryDesc(
                planned,
                text,
                snapshot,
                none,
                receiver.as_ptr(),
                parameters,
                null_mut(),
                0,
            );
            pg_sys::ExecutorStart(query, 0);
            disk::without_waiting(|| {
                compat::run_to_end(query);
                pg_sys::ExecutorFinish(query);
            });
            require(!connection::take_has_notified(), Reason::NotAdmitted)?;
            require(!executor::has_deferred_any(), Reason::NotAdmitted)?;
            conclude()?;
            put_completion(out, (*query).operation, (*(*query).estate).es_processed);
            pg_sys::ExecutorEnd(query);
            pg_sys::FreeQueryDesc(query);
            pg_sys::ReleaseCachedPlan(plan, owner);
            Ok(())
        }
    }
}

/// Whether it is an `INSERT ... VALUES`.
unsafe fn inserts_listed_rows(planned: &PlannedStmt) -> bool {
    // SAFETY: the plan of an insert has its source below its root.
    planned.commandType == CmdType::CMD_INSERT
        && unsafe {
            let rows = (*planned.planTree).lefttree;
            let is_one = (*rows).type_ == NodeTag::T_Result
                && (*rows.cast::<pg_sys::Result>()).resconstantqual.is_null();
            (is_one || (*rows).type_ == NodeTag::T_ValuesScan)
                && (*rows).lefttree.is_null()
                && (*rows).qual.is_null()
        }
}

fn put_completion(out: &mut Vec<u8>, operation: CmdType::Type, count: u64) {
    let tag = match operation {
        CmdType::CMD_SELECT => "SELECT",
        CmdType::CMD_INSERT => "INSERT 0",
        CmdType::CMD_UPDATE => "UPDATE",
        _ => "DELETE",
    };
    wire::put_message(out, b'C', |out| write!(out, "{tag} {count}\0").expect("a vector takes it"));
}
