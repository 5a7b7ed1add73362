//! Decides which functions a statement may call in a lane. Any that is not listed here stops it.
//!
//! A lane runs all of a statement before its locks are asked for, and a backend may run it again with a
//! later snapshot. So a value that tells when it was computed must come before any row is read or locked.

use interlock_link::lane::Reason;
use pgrx::pg_sys::{self, CmdType, NodeTag, Oid};

use super::admission::relations_of;
use super::attempt::stop;
use crate::data::table::serial::NEXTVAL;
use crate::pg::backend::Local;
use crate::pg::catalog;
use crate::pg::tree::word;

/// These depend only on the settings that a lane shares with its clients, and on when the transaction
/// and the statement began.
const STABLE: &str = "\
    anytextcat array_to_json array_to_string concat concat_ws date date_add date_cmp_timestamptz \
    date_eq_timestamptz date_ge_timestamptz date_gt_timestamptz date_in date_le_timestamptz \
    date_lt_timestamptz date_ne_timestamptz date_out date_part date_subtract date_trunc extract \
    interval_in interval_out interval_pl_timestamptz json_agg json_agg_strict \
    json_agg_strict_transfn json_agg_transfn json_build_array json_build_object json_object_agg \
    json_object_agg_transfn json_to_record json_to_recordset jsonb_agg jsonb_agg_finalfn \
    jsonb_agg_strict jsonb_agg_strict_transfn jsonb_agg_transfn jsonb_build_array \
    jsonb_build_object jsonb_object_agg_finalfn jsonb_object_agg_transfn jsonb_to_record \
    jsonb_to_recordset make_timestamptz now row_to_json statement_timestamp textanycat time \
    time_in timestamp timestamp_cmp_timestamptz timestamp_eq_timestamptz \
    timestamp_ge_timestamptz timestamp_gt_timestamptz timestamp_in timestamp_le_timestamptz \
    timestamp_lt_timestamptz timestamp_ne_timestamptz timestamp_out timestamptz \
    timestamptz_cmp_date timestamptz_cmp_timestamp timestamptz_eq_date timestamptz_eq_timestamp \
    timestamptz_ge_date timestamptz_ge_timestamp timestamptz_gt_date timestamptz_gt_timestamp \
    timestamptz_in timestamptz_le_date timestamptz_le_timestamp timestamptz_lt_date \
    timestamptz_lt_timestamp timestamptz_mi_interval timestamptz_ne_date \
    timestamptz_ne_timestamp timestamptz_out timestamptz_pl_interval timetz timetz_in timezone \
    to_char to_date to_json to_jsonb to_number to_timestamp transaction_timestamp";

const RANDOM: &str = "gen_random_uuid uuidv4";
const CLOCKS: &str = "clock_timestamp timeofday uuidv7";

/// What a function's value may tell of the moment of its call. Each asks more of a query than the last.
#[derive(Clone, Copy, PartialEq, PartialOrd)]
enum Tells {
    Nothing,
    Order,
    Time,
}

/// The most that the running query's functions may tell.
static ADMITTED: Local<Tells> = Local::new(Tells::Nothing);

/// A statement is about to be parsed, bound or planned.
pub(super) fn before_statement() {
    ADMITTED.set(Tells::Nothing);
}

/// # Safety
/// The executor of this plan is about to be built.
pub(super) unsafe fn before_query(planned: &pg_sys::PlannedStmt) {
    // SAFETY: the plan of an insert has that at its root, and its source below.
    ADMITTED.set(unsafe {
        match (planned.commandType, relations_of(planned).count()) {
            (CmdType::CMD_SELECT, 0) => Tells::Time,
            (CmdType::CMD_INSERT, 1) if planned.subplans.is_null() => {
                let insert = &*planned.planTree.cast::<pg_sys::ModifyTable>();
                let source = &*insert.plan.lefttree;
                if pg_sys::contain_volatile_functions(insert.returningLists.cast()) {
                    Tells::Nothing
                } else if source.type_ == NodeTag::T_Result && source.lefttree.is_null() {
                    Tells::Time
                } else {
                    Tells::Order
                }
            }
            _ => Tells::Nothing,
        }
    });
}

/// A function that is not compiled into PostgreSQL is about to be called or inlined, for whatever reason.
pub fn before_call(function: Oid) {
    if function.to_u32() >= pg_sys::FirstNormalObjectId {
        stop(Reason::NotAdmitted);
    }
}

/// A function is being compiled into an expression, by the planner, the executor or a domain's check.
pub fn before_function(function: Oid) {
    if !what_it_tells(function).is_some_and(|it| it <= ADMITTED.get()) {
        stop(Reason::NotAdmitted);
    }
}

fn what_it_tells(function: Oid) -> Option<Tells> {
    if function == NEXTVAL {
        return Some(Tells::Order);
    }
    let is_builtin = function.to_u32() < pg_sys::FirstGenbkiObjectId;
    let found = is_builtin.then(|| catalog::function(function))??;
    let is_among = |names: &str| {
        let name = word(found.proname.data.as_ptr());
        names.split_whitespace().any(|it| it == name)
    };
    match found.provolatile as u8 {
        pg_sys::PROVOLATILE_IMMUTABLE => Some(Tells::Nothing),
        pg_sys::PROVOLATILE_STABLE => is_among(STABLE).then_some(Tells::Nothing),
        _ if is_among(RANDOM) => Some(Tells::Nothing),
        _ => is_among(CLOCKS).then_some(Tells::Time),
    }
}
