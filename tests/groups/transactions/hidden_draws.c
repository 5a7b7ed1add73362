/* Draws from a sequence without a function of its own that calls nextval. */
#include "postgres.h"

#include "access/table.h"
#include "catalog/namespace.h"
#include "commands/async.h"
#include "commands/copy.h"
#include "commands/sequence.h"
#include "executor/executor.h"
#include "rewrite/rewriteHandler.h"

PG_MODULE_MAGIC;

static ExecutorEnd_hook_type next;

static void audit(QueryDesc *query) {
    if (strstr(query->sourceText, "'audited'")) nextval_internal(RelnameGetRelid("numbers"), true);
    if (strstr(query->sourceText, "'announced'")) Async_Notify("audit", "");
    (next ? next : standard_ExecutorEnd)(query);
}

void _PG_init(void) {
    next = ExecutorEnd_hook;
    ExecutorEnd_hook = audit;
}

int64 help(void) { return nextval_internal(RelnameGetRelid("numbers"), true); }

static int give_row(void *row, int least, int most) {
    memcpy(row, "0\n", 2);
    return 2;
}

/* The default of a table's first column, by itself or as COPY of the second, "n", would fill it in. */
PG_FUNCTION_INFO_V1(first_default);
Datum first_default(PG_FUNCTION_ARGS) {
    Relation table = table_open(PG_GETARG_OID(0), RowExclusiveLock);
    ExprContext *context = CreateStandaloneExprContext();
    Datum values[2];
    bool nulls[2];
    if (PG_GETARG_BOOL(1)) {
        CopyFromState copy = BeginCopyFrom(NULL, table, NULL, NULL, false, give_row, list_make1(makeString("n")), NIL);
        NextCopyFrom(copy, context, values, nulls);
        EndCopyFrom(copy);
    } else {
        values[0] = ExecEvalExpr(ExecInitExpr((Expr *)build_column_default(table, 1), NULL), context, nulls);
    }
    table_close(table, NoLock);
    return values[0];
}
