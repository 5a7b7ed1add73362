//! Accepts a `ctid` from outside a statement only if this transaction was given that address of that table.
//!
//! An address is *given* when it leaves the statement that read it: in a result, in a row that is written, or
//! as the argument of a user's function. `probes.rs` puts calls into a query that record and check addresses,
//! and this file runs them.

mod given;
mod origins;
pub(super) mod probes;

use std::ffi::CStr;

use pgrx::pg_sys::{self, Datum, DestReceiver, FunctionCallInfo, Oid, QueryDesc, TupleTableSlot};
use pgrx::{PgMemoryContexts, pg_getarg, pg_guard};
use rustc_hash::FxHashMap;

pub(super) use self::given::Address;
use self::given::{Given, StatementId};
use self::probes::{CARRIER, Probe};
use super::{Builtin, system_columns};
use crate::capture::transaction::statement;
use crate::data::table::{Version, place_of};
use crate::pg::backend::Local;
use crate::pg::catalog::{self, Class};
use crate::pg::error::refuse;
use crate::pg::lifetime::PerTransaction;
use crate::pg::tree::Tree;
use crate::pg::{rethrow, running};

static GIVEN: Local<Given> = Local::new(Given::new());

/// Sessions that share a snapshot are on one member, and may share addresses too.
static SHARES_SNAPSHOT: PerTransaction<bool> = PerTransaction::new(false);

pub(super) const WRAPPERS: &[(u32, Builtin)] = &[(CARRIER, run_probe)];

pub(super) fn note_shared_snapshot() {
    SHARES_SNAPSHOT.set(true);
}

/// Forgets the addresses of the rows that a procedure's transaction has written. An applier will store
/// those elsewhere.
pub fn before_commit() {
    if statement::is_in_procedure() {
        let mut given = GIVEN.with(|it| std::mem::replace(it, Given::new()));
        let mut families = FxHashMap::default();
        given.retain_recent(|table, address| {
            let family = families.entry(table).or_insert_with(|| catalog::family(table));
            !family.iter().any(|&it| has_version(it, address, Version::is_own))
        });
        GIVEN.set(given);
    }
}

pub(super) fn after_transaction(committed: bool) {
    // A procedure stays on its member, and may loop over addresses with a commit in each round.
    if !((committed || statement::is_committing_in_place()) && statement::is_in_procedure()) {
        GIVEN.with(Given::clear);
    }
}

/// Records or checks the addresses in its first argument, and returns that.
#[pg_guard]
unsafe extern "C-unwind" fn run_probe(call: FunctionCallInfo) -> Datum {
    // SAFETY: only `probes.rs` can call this function with arguments, and it is strict.
    unsafe {
        if (*call).nargs == 0 {
            return pg_sys::pg_trigger_depth(call);
        }
        let (value, site) = (pgrx::pg_getarg_datum_raw(call, 0), (*call).flinfo);
        // The planner makes calls of another form, for its estimates.
        let expression = Tree((*site).fn_expr).get().filter(|it| probes::is_probe(it));
        let is_due = (*site).fn_extra.is_null() && super::are_hidden();
        let Some(expression) = expression.filter(|_| is_due) else { return value };
        let statement = StatementId(pg_getarg(call, 1).expect("a probe has a statement"));
        let tables: Vec<Oid> = pg_getarg(call, 2).expect("a probe has tables");
        let probe: i32 = pg_getarg(call, 3).expect("a probe has a kind");
        for address in addresses_in(value, expression.funcresulttype) {
            if probe == Probe::Check as i32 {
                check(address, &tables, statement);
            } else {
                let lender = (probe == Probe::Lend as i32).then_some(statement);
                GIVEN.with(|it| tables.iter().for_each(|&table| it.add(table, address, lender)));
            }
        }
        // A long array is not gone through again for each row.
        if pg_sys::get_fn_expr_arg_stable(site, 0) {
            (*site).fn_extra = site.cast();
        }
        value
    }
}

fn check(address: Address, tables: &[Oid], statement: StatementId) {
    let owners = GIVEN.with(|it| it.tables_with(address, statement));
    let includes = |parent, child| catalog::family(parent).contains(&child);
    let is_related =
        |&owner: &Oid| tables.iter().any(|&it| includes(it, owner) || includes(owner, it));
    let is_given = SHARES_SNAPSHOT.get()
        || owners.iter().any(|it| tables.contains(it))
        || owners.iter().any(is_related)
        || may_be_of_trigger(address, tables)
        // SAFETY: it only reads a global. `REFRESH ... CONCURRENTLY` has just found these addresses itself.
        || unsafe { crate::pg::sys::MatViewIncrementalMaintenanceIsEnabled() };
    if !is_given {
        refuse_address(tables[0]);
    }
}

/// A plan is about to run. If it returns addresses to a function, the query that has called that may compare them
/// with its own constants and parameters. So those must have been given already.
pub fn check_caller(plan: &pg_sys::PlannedStmt) {
    let Some((_, table)) = system_columns::address_columns(plan).next() else { return };
    let is_due = |_: &_| super::are_hidden() && !SHARES_SNAPSHOT.get();
    // SAFETY: a running query is live.
    let Some(caller) = unsafe { running::outermost_query().as_ref() }.filter(is_due) else {
        return;
    };
    // SAFETY: so are its plan and its parameters, which are all there unless they have a hook.
    let mut brought = unsafe {
        let list = caller.params.as_ref().filter(|it| it.paramFetch.is_none());
        let parameters = list.into_iter().flat_map(|it| it.params.as_slice(it.numParams as usize));
        parameters
            .filter(|it| !it.isnull && is_address_type(it.ptype))
            .flat_map(|it| addresses_in(it.value, it.ptype))
            .chain(system_columns::constant_addresses(&*caller.plannedstmt))
    };
    if brought.any(|address| GIVEN.with(|it| it.tables_with(address, StatementId(0)).is_empty())) {
        refuse_address(table);
    }
}

fn refuse_address(table: Oid) {
    let name = Class::of(table).map(|it| it.name().relation).unwrap_or_default();
    refuse(
        format!("cannot find rows of table \"{name}\" by a ctid from outside this transaction"),
        "A row has another ctid on each member. Use its primary key, \
         or read its ctid in the same transaction.",
    );
}

pub(super) fn is_address_type(of_type: Oid) -> bool {
    [pg_sys::TIDOID, pg_sys::TIDARRAYOID].contains(&of_type)
}

/// A trigger has its row's address without a query. This transaction has written or locked that row,
/// unless it has no address yet.
fn may_be_of_trigger(address: Address, tables: &[Oid]) -> bool {
    let mut family = tables.iter().flat_map(|&it| catalog::family(it));
    let is_held = |it: &Version| it.is_own() || crate::row_locks::local::own_lock(it).is_some();
    running::is_in_trigger()
        && (address.block == pg_sys::InvalidBlockNumber
            || family.any(|it| has_version(it, address, is_held)))
}

/// Whether a table that this transaction writes has a version at `address` that passes `test`.
fn has_version(table: Oid, address: Address, test: fn(&Version) -> bool) -> bool {
    if !Class::of(table).is_some_and(|it| it.is(pg_sys::RELKIND_RELATION))
        || !catalog::holds_lock(table, pg_sys::RowExclusiveLock)
    {
        return false;
    }
    let table = catalog::open(table, pg_sys::RowExclusiveLock);
    let (relation, mut row, mut buffer) = (table.as_ptr(), pg_sys::HeapTupleData::default(), 0);
    pgrx::itemptr::item_pointer_set_all(&mut row.t_self, address.block, address.offset);
    // SAFETY: the table is open and has that page. The first pin keeps the version where it is.
    unsafe {
        let (main, any) = (pg_sys::ForkNumber::MAIN_FORKNUM, &raw mut pg_sys::SnapshotAnyData);
        if address.block >= pg_sys::RelationGetNumberOfBlocksInFork(relation, main)
            || !pg_sys::heap_fetch(relation, any, &mut row, &mut buffer, false)
        {
            return false;
        }
        let version = Version::pin(relation, place_of(row.t_self));
        pg_sys::ReleaseBuffer(buffer);
        let passes = test(&version);
        version.release();
        passes
    }
}

/// The addresses in a value. One of any type but `tid`, such as an array or JSON, is searched as text.
///
/// # Safety
/// `value` is of that type, and not null.
pub(super) unsafe fn addresses_in(value: Datum, of_type: Oid) -> Vec<Address> {
    // SAFETY: as the caller promises.
    unsafe {
        if of_type == pg_sys::TIDOID {
            let (block, offset) = pgrx::itemptr::item_pointer_get_both(*value.cast_mut_ptr());
            return vec![Address { block, offset }];
        }
        let mut output = Oid::INVALID;
        pg_sys::getTypeOutputInfo(of_type, &mut output, &mut false);
        PgMemoryContexts::new("addresses").switch_to(|_| {
            let text = CStr::from_ptr(pg_sys::OidOutputFunctionCall(output, value));
            text.to_string_lossy().split('(').skip(1).filter_map(Address::at_start_of).collect()
        })
    }
}

/// Stands between a query and its destination.
#[repr(C)]
struct Recorder {
    receiver: DestReceiver,
    destination: *mut DestReceiver,
    query: *mut QueryDesc,
}

/// Runs a query, and records the addresses in the rows that it returns. An error may jump over this frame.
///
/// # Safety
/// `query` has been started.
pub unsafe fn record_result(query: *mut QueryDesc, run: impl FnOnce()) {
    // SAFETY: as the caller promises. A query that has failed does not use its destination again.
    unsafe {
        if system_columns::address_columns(&*(*query).plannedstmt).next().is_none() {
            return run();
        }
        let destination = (*query).dest;
        let receiver = DestReceiver {
            rStartup: Some(start),
            receiveSlot: Some(receive),
            rShutdown: Some(stop),
            ..DestReceiver::default()
        };
        let mut recorder = Recorder { receiver, destination, query };
        (*query).dest = (&raw mut recorder).cast();
        run();
        (*query).dest = destination;
    }
}

unsafe extern "C-unwind" fn start(this: *mut DestReceiver, kind: i32, layout: pg_sys::TupleDesc) {
    // SAFETY: only a `Recorder` has this function.
    unsafe {
        let next = (*this.cast::<Recorder>()).destination;
        (*next).rStartup.inspect(|start| start(next, kind, layout));
    }
}

unsafe extern "C-unwind" fn stop(this: *mut DestReceiver) {
    // SAFETY: only a `Recorder` has this function.
    unsafe {
        let next = (*this.cast::<Recorder>()).destination;
        (*next).rShutdown.inspect(|stop| stop(next));
    }
}

unsafe extern "C-unwind" fn receive(row: *mut TupleTableSlot, this: *mut DestReceiver) -> bool {
    // SAFETY: only a `Recorder` has this function, and the row is one of its query's result.
    unsafe {
        let Recorder { destination, query, .. } = *this.cast();
        rethrow::hook(|| record_row(&*query, row));
        (*destination).receiveSlot.is_some_and(|receive| receive(row, destination))
    }
}

/// # Safety
/// `row` is one of the running query's result.
unsafe fn record_row(query: &QueryDesc, row: *mut TupleTableSlot) {
    if !super::are_hidden() {
        return;
    }
    // SAFETY: as the caller promises.
    unsafe {
        pg_sys::slot_getallattrs(row);
        for (column, table) in system_columns::address_columns(&*query.plannedstmt) {
            if !*(*row).tts_isnull.add(column) {
                let of_type = pg_sys::SPI_gettypeid((*row).tts_tupleDescriptor, column as i32 + 1);
                for address in addresses_in(*(*row).tts_values.add(column), of_type) {
                    GIVEN.with(|it| it.add(table, address, None));
                }
            }
        }
    }
}
