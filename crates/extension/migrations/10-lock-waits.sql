CREATE FUNCTION interlock.list_lock_waits() RETURNS json
AS 'interlock', 'interlock_list_lock_waits' LANGUAGE c;

-- A wait for a table's users shows in pg_locks as one for their transactions. This gives its table and its mode.
CREATE FUNCTION interlock.awaited_table(backend int) RETURNS json
AS 'interlock', 'interlock_awaited_table' LANGUAGE c STRICT;

-- A row for each waiter in the group and each of those in its way. A query shows to whoever may see it in pg_stat_activity.
CREATE VIEW interlock.lock_waits AS
WITH client AS MATERIALIZED (SELECT pid, state, query, query_start, xact_start FROM pg_stat_get_activity(NULL))
SELECT member_id, nullif(wait.pid, 0) AS pid, mode, table_name,
    waiter.query,
    clock_timestamp() - waiter.query_start AS query_age,
    blocking_member_id, nullif(blocking_pid, 0) AS blocking_pid,
    blocker.state AS blocking_state,
    blocker.query AS blocking_query,
    clock_timestamp() - blocker.xact_start AS blocking_transaction_age
FROM json_to_recordset(interlock.list_lock_waits())
    AS wait (member_id int8, pid int, mode text, table_name text, blocking_member_id int8, blocking_pid int)
LEFT JOIN client waiter ON waiter.pid = wait.pid
LEFT JOIN client blocker ON blocker.pid = blocking_pid;

GRANT SELECT ON interlock.lock_waits TO PUBLIC;
