/* Cancels a statement at a moment that no client can hit at will. */
#include "postgres.h"

#include "catalog/pg_class.h"
#include "fmgr.h"
#include "miscadmin.h"
#include "utils/inval.h"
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
