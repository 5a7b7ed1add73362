-- By this the member has plain statements ask for the tables that a LOCK TABLE wants, and finds who has them already.
CREATE FUNCTION interlock.watch(keys int8[]) RETURNS int8[]
AS 'interlock', 'interlock_watch' LANGUAGE c STRICT;

REVOKE ALL ON FUNCTION interlock.watch FROM PUBLIC;

