/* Does what no hook of PostgreSQL's can see. */
#include "postgres.h"

#include "commands/sequence.h"
#include "fmgr.h"
#include "utils/fmgroids.h"
#include "utils/fmgrprotos.h"
#include "utils/builtins.h"

PG_MODULE_MAGIC;

/* A trigger that takes a payment each time it runs. */
PG_FUNCTION_INFO_V1(pay);
Datum pay(PG_FUNCTION_ARGS) {
    FILE *payments = fopen("payments", "a");
    fputs("5", payments);
    fclose(payments);
    return PointerGetDatum(NULL);
}

static PGFunction volatile kept;
void _PG_init(void) { kept = nextval_oid; }

/* Changes a sequence in one of eight ways, or else leaves it alone. */
PG_FUNCTION_INFO_V1(draw);
Datum draw(PG_FUNCTION_ARGS) {
    Datum sequence = PG_GETARG_DATUM(0), nine = Int64GetDatum(9);
    switch (PG_GETARG_INT32(1)) {
        case 1: PG_RETURN_INT64(nextval_internal(DatumGetObjectId(sequence), true));
        case 2: return DirectFunctionCall1(nextval_oid, sequence);
        case 3: return DirectFunctionCall2(setval_oid, sequence, nine);
        case 4: return DirectFunctionCall3(setval3_oid, sequence, nine, BoolGetDatum(true));
        case 5: return DirectFunctionCall1(kept, sequence);
        case 6: return OidFunctionCall1(F_NEXTVAL, sequence);
        case 7: return OidFunctionCall2(F_SETVAL_REGCLASS_INT8, sequence, nine);
        case 8: return OidFunctionCall3(F_SETVAL_REGCLASS_INT8_BOOL, sequence, nine, BoolGetDatum(true));
        default: return nine;
    }
}

/* Stands for adminpack's pg_file_write, which PostgreSQL no longer has from 17 on. */
PG_FUNCTION_INFO_V1(append_to_file);
Datum append_to_file(PG_FUNCTION_ARGS) {
    FILE *file = fopen(text_to_cstring(PG_GETARG_TEXT_PP(0)), "a");
    fputs(text_to_cstring(PG_GETARG_TEXT_PP(1)), file);
    fclose(file);
    PG_RETURN_VOID();
}
