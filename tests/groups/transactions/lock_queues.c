/* Takes locks at a moment of the test's choosing, which SQL cannot, or not without a fence. */
#include "postgres.h"

#include "access/relation.h"
#include "fmgr.h"
#include "miscadmin.h"
#include "storage/lmgr.h"

PG_MODULE_MAGIC;

PG_FUNCTION_INFO_V1(lock_table);
Datum lock_table(PG_FUNCTION_ARGS) {
    LockRelationOid(PG_GETARG_OID(0), AccessExclusiveLock);
    PG_RETURN_VOID();
}

/* Holds the extension lock until another backend has waited for it for a second and a half. */
PG_FUNCTION_INFO_V1(extend_slowly);
Datum extend_slowly(PG_FUNCTION_ARGS) {
    Relation table = relation_open(PG_GETARG_OID(0), RowExclusiveLock);
    LockRelationForExtension(table, ExclusiveLock);
    for (int waited_ms = 0; waited_ms < 1500;) {
        CHECK_FOR_INTERRUPTS();
        pg_usleep(10 * 1000);
        /* The count includes the holder. */
        waited_ms += RelationExtensionLockWaiterCount(table) > 1 ? 10 : 0;
    }
    UnlockRelationForExtension(table, ExclusiveLock);
    relation_close(table, NoLock);
    PG_RETURN_VOID();
}

PG_FUNCTION_INFO_V1(fill_lock_table);

/* Takes session locks until PostgreSQL has room for no more. */
Datum fill_lock_table(PG_FUNCTION_ARGS) {
    for (Oid object = 1;; object++) {
        LOCKTAG tag;
        SET_LOCKTAG_OBJECT(tag, InvalidOid, PG_GETARG_OID(0), object, 0);
        LockAcquire(&tag, AccessShareLock, true, false);
    }
}
