/* Cancels or stops a statement at a moment that no client can hit at will. */
#include "postgres.h"

#include <fcntl.h>
#include <unistd.h>

#include "catalog/objectaccess.h"
#include "catalog/pg_class.h"
#include "fmgr.h"
#include "miscadmin.h"
#include "utils/inval.h"
#include "utils/memutils.h"
#include "utils/relmapper.h"

PG_MODULE_MAGIC;

#if PG_VERSION_NUM >= 160000
#define RelationMapOidToFilenode RelationMapOidToFilenumber
#endif

static Oid old_file;

static void on_invalidation(Datum argument, Oid relation) {
    if (old_file && relation == RelationRelationId && RelationMapOidToFilenode(relation, false) != old_file) {
        old_file = InvalidOid;
        QueryCancelPending = InterruptPending = true;
        CHECK_FOR_INTERRUPTS();
    }
}

/* The cancel comes once, as this backend's caches first learn of a new file for pg_class. */
PG_FUNCTION_INFO_V1(cancel_at_the_swap);
Datum cancel_at_the_swap(PG_FUNCTION_ARGS) {
    old_file = RelationMapOidToFilenode(RelationRelationId, false);
    CacheRegisterRelcacheCallback(on_invalidation, 0);
    PG_RETURN_VOID();
}

static Oid gated_table;
static object_access_hook_type next_hook;

static void on_access(ObjectAccessType kind, Oid catalog, Oid object, int part, void *argument) {
    if (next_hook) next_hook(kind, catalog, object, part, argument);
    if (kind != OAT_POST_ALTER || object != gated_table) return;
    elog(LOG, "waiting at the swap");
    while (access("gate", F_OK) == 0) pg_usleep(5000);
}

/* This backend's rewrites of the table wait, with its lock, while the data directory has a file named "gate". */
PG_FUNCTION_INFO_V1(wait_at_the_swap);
Datum wait_at_the_swap(PG_FUNCTION_ARGS) {
    gated_table = PG_GETARG_OID(0);
    next_hook = object_access_hook;
    object_access_hook = on_access;
    PG_RETURN_VOID();
}

static void linger(void *argument) {
    close(creat("lingering", 0600));
    while (!QueryCancelPending && !ProcDiePending) pg_usleep(1000);
    unlink("lingering");
}

/* The statement waits for a cancel when it is past heeding one. The data directory has a file named "lingering" meanwhile. */
PG_FUNCTION_INFO_V1(linger_at_the_end);
Datum linger_at_the_end(PG_FUNCTION_ARGS) {
    MemoryContextCallback *callback = MemoryContextAllocZero(PortalContext, sizeof *callback);
    callback->func = linger;
    MemoryContextRegisterResetCallback(PortalContext, callback);
    PG_RETURN_VOID();
}
