-- The gateway calls these two by OID, so that it need not look them up first.
CREATE FUNCTION interlock.open_session(startup bytea) RETURNS void
AS 'interlock', 'interlock_open_session' LANGUAGE c STRICT;

CREATE FUNCTION interlock.adopt(state bytea) RETURNS void
AS 'interlock', 'interlock_adopt' LANGUAGE c STRICT;

WITH fixed (old, new) AS (
    VALUES ('interlock.open_session'::regproc, 16001), ('interlock.adopt'::regproc, 16002)
), moved AS (
    UPDATE pg_proc SET oid = new FROM fixed WHERE oid = old
)
UPDATE pg_depend SET objid = new FROM fixed WHERE classid = 'pg_proc'::regclass AND objid = old;

-- No hook sees the arguments of a built-in function, so ours take the place of those that must
-- reach the whole group.
DO $$
DECLARE
    old record;
BEGIN
    FOR old IN
        SELECT oid, proname, proisstrict, oid::regprocedure::text AS signature,
            prorettype::regtype AS result, obj_description(oid, 'pg_proc') AS comment
        FROM pg_proc
        WHERE pronamespace = 'pg_catalog'::regnamespace AND proname ~ '^pg_(notify$|(try_)?advisory_)'
          AND oid < 16384
    LOOP
        DELETE FROM pg_description WHERE classoid = 'pg_proc'::regclass AND objoid = old.oid;
        DELETE FROM pg_proc WHERE oid = old.oid;
        EXECUTE format(
            'CREATE FUNCTION pg_catalog.%s RETURNS %s AS %L, %L LANGUAGE c PARALLEL RESTRICTED %s',
            old.signature, old.result, 'interlock', replace(old.proname, 'pg_', 'interlock_'),
            CASE WHEN old.proisstrict THEN 'STRICT' END);
        EXECUTE format('COMMENT ON FUNCTION %s IS %L', old.signature, old.comment);
    END LOOP;
END
$$;

CREATE FUNCTION interlock.transaction_id() RETURNS text
AS 'interlock', 'interlock_transaction_id' LANGUAGE c;

COMMENT ON FUNCTION interlock.transaction_id IS 'name the running transaction, for interlock.outcome';

CREATE FUNCTION interlock.outcome(transaction_id text) RETURNS text
AS 'interlock', 'interlock_outcome' LANGUAGE c STRICT;

COMMENT ON FUNCTION interlock.outcome IS 'settle for good whether a named transaction committed';

