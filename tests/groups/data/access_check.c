/* Denies all access to tables while a setting is on, through the hook that sepgsql uses. */
#include "postgres.h"

#include "executor/executor.h"
#include "fmgr.h"
#include "utils/guc.h"

PG_MODULE_MAGIC;

static bool denies;

static bool check(List *tables, bool raise) {
    if (denies && tables != NIL)
        ereport(ERROR, errcode(ERRCODE_INSUFFICIENT_PRIVILEGE), errmsg("denied by the library"));
    return true;
}

void _PG_init(void) {
    DefineCustomBoolVariable("access_check.denies", "Denies all access to tables.", NULL, &denies,
                             false, PGC_USERSET, 0, NULL, NULL, NULL);
    ExecutorCheckPerms_hook = check;
}
