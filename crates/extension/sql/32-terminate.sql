-- An idle session has no backend, and one on another member has none here. These let an operator
-- end them all the same. src/session/terminate.rs says how.
CREATE FUNCTION interlock.terminate_sessions(role regrole) RETURNS void
AS 'interlock', 'interlock_terminate_sessions' LANGUAGE c STRICT;

COMMENT ON FUNCTION interlock.terminate_sessions IS 'end the sessions of a role on every member';

CREATE FUNCTION interlock.altered_roles() RETURNS oid[]
AS 'interlock', 'interlock_altered_roles' LANGUAGE c STABLE PARALLEL RESTRICTED;

DELETE FROM pg_description
WHERE classoid = 'pg_proc'::regclass AND objoid = 'pg_terminate_backend(int, int8)'::regprocedure;

DELETE FROM pg_proc WHERE oid = 'pg_terminate_backend(int, int8)'::regprocedure;

CREATE FUNCTION pg_catalog.pg_terminate_backend(pid integer, timeout int8 DEFAULT 0) RETURNS boolean
AS 'interlock', 'interlock_terminate_backend' LANGUAGE c STRICT;

COMMENT ON FUNCTION pg_catalog.pg_terminate_backend(int, int8) IS 'terminate a server process';

-- The view's columns differ between versions, so those that are not named here are filled with null.
DO $$
DECLARE
    columns text;
BEGIN
    SELECT string_agg(format('(%s)::%s', coalesce(value, 'NULL'), atttypid::regtype), ', ' ORDER BY attnum)
    INTO columns
    FROM pg_attribute LEFT JOIN (VALUES
        ('datid', 'd.oid'), ('datname', 'd.datname'), ('usesysid', 'r.oid'), ('usename', 'r.rolname'),
        ('pid', '-(r.oid::int8 & 2147483647)'), ('backend_type', quote_literal('client backend')),
        ('application_name', quote_literal('interlock: its sessions on all members'))
    ) AS known (name, value) ON name = attname
    WHERE attrelid = 'pg_stat_activity'::regclass AND attnum > 0;
    EXECUTE format(
        'CREATE OR REPLACE VIEW pg_catalog.pg_stat_activity AS %s UNION ALL
         SELECT %s FROM pg_authid r, pg_database d
         WHERE r.oid IN (SELECT unnest(interlock.altered_roles())) AND d.datname = current_database()',
        rtrim(pg_get_viewdef('pg_stat_activity'::regclass), ';'), columns);
END
$$;
