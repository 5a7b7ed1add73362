/*
 * Sells the free seats from FIRST to LAST, each in two round trips, with libpq 14 or later.
 *
 *     cc -I"$(pg_config --includedir)" examples/two_round_trips.c -lpq -o sell
 *     ./sell URL BUYER FIRST LAST
 *
 * two_round_trips.py creates the tables. Any number of these may run at once, on any members.
 */
#include <libpq-fe.h>
#include <stdbool.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

static PGconn *connection;

static void fail(const char *message)
{
    fprintf(stderr, "error: %s", message);
    exit(1);
}

/* Adds a statement to the pipeline. Nothing is waited for. */
static void queue(const char *sql, int count, const char *first, const char *second)
{
    const char *values[] = {first, second};
    if (!PQsendQueryParams(connection, sql, count, NULL, values, NULL, NULL, 0))
        fail(PQerrorMessage(connection));
}

/*
 * Makes one round trip for all that is queued. Returns false after a conflict. If a statement
 * returned a row, its first value is left in `value`.
 */
static bool round_trip(char value[static 16])
{
    bool has_lost = false;
    if (!PQpipelineSync(connection))
        fail(PQerrorMessage(connection));
    for (bool is_done = false; !is_done;) {
        PGresult *result = PQgetResult(connection);
        if (PQstatus(connection) == CONNECTION_BAD)
            fail(PQerrorMessage(connection));
        if (!result) /* It ends the results of one statement. */
            continue;
        if (PQresultStatus(result) == PGRES_FATAL_ERROR) {
            const char *code = PQresultErrorField(result, PG_DIAG_SQLSTATE);
            if (!code || strcmp(code, "40001") != 0)
                fail(PQresultErrorMessage(result));
            has_lost = true;
        } else if (PQntuples(result) > 0) {
            snprintf(value, 16, "%s", PQgetvalue(result, 0, 0));
        }
        is_done = PQresultStatus(result) == PGRES_PIPELINE_SYNC;
        PQclear(result);
    }
    return !has_lost;
}

/* Returns false if it must be tried again. */
static bool try_to_sell(const char *seat, const char *buyer)
{
    char pence[16] = "";
    queue("BEGIN", 0, NULL, NULL);
    /* With interlock.locking on, or on plain PostgreSQL at READ COMMITTED, add FOR UPDATE. */
    queue("SELECT pence FROM seat WHERE id = $1 AND buyer IS NULL", 1, seat, NULL);
    if (!round_trip(pence))
        return false;

    if (*pence) {
        queue("UPDATE seat SET buyer = $1 WHERE id = $2", 2, buyer, seat);
        queue("INSERT INTO booking VALUES ($1, $2)", 2, seat, buyer);
        queue("INSERT INTO payment VALUES ($1, $2)", 2, buyer, pence);
    }
    queue("COMMIT", 0, NULL, NULL);
    return round_trip(pence);
}

int main(int count, char **arguments)
{
    if (count != 5)
        fail("usage: sell URL BUYER FIRST LAST\n");
    /* It retries, so it needs no locks. */
    const char *keywords[] = {"options", "dbname", NULL};
    const char *values[] = {"-c interlock.optimistic=on", arguments[1], NULL};
    connection = PQconnectdbParams(keywords, values, true);
    if (PQstatus(connection) != CONNECTION_OK || !PQenterPipelineMode(connection))
        fail(PQerrorMessage(connection));
    for (int number = atoi(arguments[3]); number <= atoi(arguments[4]); number++) {
        char seat[16], unused[16];
        snprintf(seat, sizeof seat, "%d", number);
        while (!try_to_sell(seat, arguments[2])) {
            /* A pipeline skips its COMMIT after an error. */
            if (PQtransactionStatus(connection) != PQTRANS_IDLE) {
                queue("ROLLBACK", 0, NULL, NULL);
                round_trip(unused);
            }
        }
    }
    PQfinish(connection);
    return 0;
}
