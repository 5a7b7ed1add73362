/* Draws from a sequence while it is being loaded. */
#include "postgres.h"

#include "catalog/namespace.h"
#include "commands/sequence.h"
#include "fmgr.h"

PG_MODULE_MAGIC;

void _PG_init(void) { nextval_internal(RelnameGetRelid("numbers"), true); }
