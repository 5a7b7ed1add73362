-- Gives each role by name the level of isolation that it had in the group. A level that any setting names
-- counted first. Otherwise an optimistic role had REPEATABLE READ, unless the database had interlock.locking on.
DO $$
DECLARE
    command text;
BEGIN
    FOR command IN
        WITH setting AS (
            -- PostgreSQL prefers a role's setting to a database's, and either to the server's.
            SELECT setrole, 2 * (setrole <> 0)::int + (setdatabase <> 0)::int AS rank,
                   lower(split_part(it, '=', 1)) AS name, split_part(it, '=', 2) AS value
            FROM pg_db_role_setting, unnest(setconfig) it
            WHERE setdatabase IN (0, (SELECT oid FROM pg_database WHERE datname = current_database()))
          UNION ALL
            VALUES (0::oid, -1, 'interlock.optimistic', {optimistic}), (0, -1, 'interlock.locking', {locking})
        ), effective AS (
            -- The holder 0 stands for all roles that have no setting of their own.
            SELECT DISTINCT ON (holder, name) holder, name, value
            FROM (SELECT DISTINCT setrole FROM setting) _(holder) JOIN setting ON setrole IN (0, holder)
            ORDER BY holder, name, rank DESC
        ), unnamed AS (
            SELECT holder,
                   bool_and(CASE name WHEN 'interlock.optimistic' THEN value::bool
                                      WHEN 'interlock.locking' THEN NOT value::bool END) AS has_one_snapshot
            FROM effective GROUP BY holder HAVING bool_and(name <> 'default_transaction_isolation')
        )
        SELECT format('ALTER %s DATABASE %I SET default_transaction_isolation = %L',
                      CASE WHEN holder <> 0 THEN format('ROLE %s IN', holder::regrole) END, current_database(),
                      CASE WHEN has_one_snapshot THEN 'repeatable read' ELSE 'read committed' END)
        FROM unnamed
        WHERE has_one_snapshot <> (holder <> 0 AND EXISTS (SELECT FROM unnamed WHERE holder = 0 AND has_one_snapshot))
    LOOP
        EXECUTE command;
    END LOOP;
END
$$;

