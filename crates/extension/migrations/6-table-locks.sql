-- By this the member has one backend hold the group's strong table locks.
CREATE FUNCTION interlock.hold_tables(orders bytea) RETURNS void
AS 'interlock', 'interlock_hold_tables' LANGUAGE c STRICT;

REVOKE ALL ON FUNCTION interlock.hold_tables FROM PUBLIC;
