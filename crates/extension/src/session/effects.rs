//! Deals with code whose effects we cannot see. A transaction that may have acted outside the database
//! is not run again, and a backend that may have kept something in its memory serves no other client.

use interlock_link::Report;
use pgrx::pg_sys::{self, Oid, SysCacheIdentifier};

use super::libraries::file_of;
use crate::capture::convoy;
use crate::pg::backend::Local;
use crate::pg::catalog::{self, C_LANGUAGE};
use crate::pg::settings::is_client;
use crate::pg::{compiled, link, sys};

/// Nothing says what a volatile function in C does, so it counts as acting outside unless its library
/// is one of these, whose functions do no harm if they are run again.
const HARMLESS_LIBRARIES: &str = "_int amcheck autoinc bloom btree_gin btree_gist citext cube \
    dict_int dict_xsyn earthdistance fuzzystrmatch hstore insert_username interlock isn lo ltree \
    moddatetime pageinspect pg_buffercache pg_freespacemap pg_prewarm pg_stat_statements pg_trgm \
    pg_visibility pgcrypto pgrowlocks pgstattuple plpgsql postgis-3 postgis_topology-3 refint seg \
    sslinfo tablefunc tcn tsm_system_rows tsm_system_time unaccent uuid-ossp vector";

/// This function may be about to be called: by an expression, as a trigger, or to run a `DO` block.
pub fn before_call(function: Oid) {
    if function.to_u32() < pg_sys::FirstNormalObjectId || !is_client() {
        return;
    }
    let Some(about) = catalog::function(function) else { return };
    let acts_outside = acts_outside(&about);
    // It claims to be immutable, and sets a variable of its library.
    let is_isn_switch = about.pronargs == 1 && pgrx::name_data_to_str(&about.proname) == "isn_weak";
    if acts_outside || is_isn_switch || has_opaque_interpreter(about.prolang) {
        before_opaque_code();
    }
    if acts_outside {
        crate::locks::unlocked::before_outside_effect();
    }
}

/// Code is about to run that may keep anything in the backend's memory.
pub fn before_opaque_code() {
    static IS_PRIVATE: Local<bool> = Local::new(false);
    crate::locks::owed::forbid();
    convoy::refuse_at_once();
    if !IS_PRIVATE.get() {
        link::tell_gateway(&Report::Private);
        IS_PRIVATE.set(true);
    }
}

fn acts_outside(about: &pg_sys::FormData_pg_proc) -> bool {
    if about.provolatile as u8 != pg_sys::PROVOLATILE_VOLATILE {
        return false;
    }
    if about.prolang == C_LANGUAGE {
        return !is_support_function(about.prorettype)
            && !file_of(about.oid).is_some_and(|it| is_harmless(&it));
    }
    language(about.prolang).is_some_and(|it| it.lanispl && !it.lanpltrusted)
}

/// Every interpreter has global variables, except PL/pgSQL's, whose caches [`compiled`] sees to.
fn has_opaque_interpreter(oid: Oid) -> bool {
    language(oid).filter(|it| it.lanispl).is_some_and(|it| {
        pgrx::name_data_to_str(&it.lanname) != "plpgsql" || !compiled::is_watching()
    })
}

fn language(oid: Oid) -> Option<sys::FormData_pg_language> {
    catalog::row(SysCacheIdentifier::LANGOID, oid)
}

fn is_harmless(file: &str) -> bool {
    let library = file.strip_prefix("$libdir/").unwrap_or(file);
    HARMLESS_LIBRARIES.split(' ').any(|it| it == library)
}

/// Whether a function with this result only serves a plan or an index. Many are left volatile.
fn is_support_function(result: Oid) -> bool {
    use pg_sys::{INDEX_AM_HANDLEROID, INTERNALOID, TABLE_AM_HANDLEROID, TSM_HANDLEROID};
    [INTERNALOID, INDEX_AM_HANDLEROID, TABLE_AM_HANDLEROID, TSM_HANDLEROID].contains(&result)
}
