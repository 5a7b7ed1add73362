/* Leaves its draw to a library that it is linked with. */
#include "postgres.h"

#include "fmgr.h"

PG_MODULE_MAGIC;

extern int64 help(void);

PG_FUNCTION_INFO_V1(helped);
Datum helped(PG_FUNCTION_ARGS) { PG_RETURN_INT64(help()); }
