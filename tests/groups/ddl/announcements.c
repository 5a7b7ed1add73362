/* Holds up the next commit of a change to the catalogs, at a moment at which SQL cannot. */
#include "postgres.h"

#include <unistd.h>

#include "fmgr.h"
#include "storage/sinval.h"
#include "utils/resowner.h"

PG_MODULE_MAGIC;

void _PG_init(void);

static bool changes_catalogs;

/* If the data directory has this file, renames it, and waits until the test removes it. */
static void hold_if(const char *order) {
    if (changes_catalogs && rename(order, "held") == 0) {
        while (access("held", F_OK) == 0) {
            pg_usleep(1000);
        }
    }
}

static void released(ResourceReleasePhase phase, bool is_commit, bool is_top, void *argument) {
    SharedInvalidationMessage *messages;
    bool has_init_file;
    if (is_commit && is_top && phase == RESOURCE_RELEASE_BEFORE_LOCKS) {
        changes_catalogs = xactGetCommittedInvalidationMessages(&messages, &has_init_file) > 0;
        hold_if("hold-before-invalidations");
    } else if (is_commit && is_top && phase == RESOURCE_RELEASE_AFTER_LOCKS) {
        hold_if("hold-after-locks");
    }
}

void _PG_init(void) {
    RegisterResourceReleaseCallback(released, NULL);
}
