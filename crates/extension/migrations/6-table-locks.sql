-- By this the member has one backend hold the group's strong table locks.
CREATE FUNCTION interlock.hold_tables(orders bytea) RETURNS void
AS 'interlock', 'interlock_hold_tables' LANGUAGE c STRICT;

REVOKE ALL ON FUNCTION interlock.hold_tables FROM PUBLIC;

ALTER EXTENSION interlock DROP FUNCTION interlock.take_over_locks;
DROP FUNCTION interlock.take_over_locks;

-- The first builds of format 5 lacked this one.
DO $$ BEGIN
    IF pg_catalog.to_regproc('interlock.watch') IS NOT NULL THEN
        ALTER EXTENSION interlock DROP FUNCTION interlock.watch;
        DROP FUNCTION interlock.watch;
    END IF;
END $$;
