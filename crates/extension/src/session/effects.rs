//! Keeps a transaction that may have acted outside the database from being run again.

use pgrx::pg_sys::{self, Oid, SysCacheIdentifier};

use super::libraries::file_of;
use crate::locks::unlocked::before_outside_effect;
use crate::pg::catalog::{self, C_LANGUAGE};
use crate::pg::settings::is_client;
use crate::pg::sys;

/// Nothing says what a volatile function in C does, so it counts as acting outside unless its library
/// is one of these, whose functions do no harm if they are run again.
const HARMLESS_LIBRARIES: &str = "_int amcheck autoinc bloom btree_gin btree_gist citext cube \
    dict_int dict_xsyn earthdistance fuzzystrmatch hstore insert_username interlock isn lo ltree \
    moddatetime pageinspect pg_buffercache pg_freespacemap pg_prewarm pg_stat_statements pg_trgm \
    pg_visibility pgcrypto pgrowlocks pgstattuple plpgsql postgis-3 postgis_topology-3 refint seg \
    sslinfo tablefunc tcn tsm_system_rows tsm_system_time unaccent uuid-ossp vector";

/// This function may be about to be called: by an expression, as a trigger, or to run a `DO` block.
pub fn before_call(function: Oid) {
    if function.to_u32() >= pg_sys::FirstNormalObjectId && is_client() && acts_outside(function) {
        before_outside_effect();
    }
}

fn acts_outside(function: Oid) -> bool {
    let Some(about) = catalog::function(function) else { return false };
    if about.provolatile as u8 != pg_sys::PROVOLATILE_VOLATILE {
        return false;
    }
    if about.prolang == C_LANGUAGE {
        return !is_support_function(about.prorettype)
            && !file_of(function).is_some_and(|it| is_harmless(&it));
    }
    catalog::row::<sys::FormData_pg_language>(SysCacheIdentifier::LANGOID, about.prolang)
        .is_some_and(|it| it.lanispl && !it.lanpltrusted)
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
