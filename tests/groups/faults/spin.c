/* A function that works for ever, and never looks for interrupts. */
#include "postgres.h"

#include <sched.h>

#include "fmgr.h"
#include "miscadmin.h"

PG_MODULE_MAGIC;

PG_FUNCTION_INFO_V1(spin);
Datum spin(PG_FUNCTION_ARGS) {
    HOLD_INTERRUPTS();
    elog(LOG, "spinning for ever");
    for (;;) sched_yield();
}
