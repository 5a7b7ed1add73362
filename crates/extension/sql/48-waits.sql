-- By these the member finds who waits for whom in its PostgreSQL, and lets one of them pass.
CREATE FUNCTION interlock.waits() RETURNS int4[]
AS 'interlock', 'interlock_waits' LANGUAGE c STRICT;

CREATE FUNCTION interlock.let_pass(pid int4) RETURNS void
AS 'interlock', 'interlock_let_pass' LANGUAGE c STRICT;

REVOKE ALL ON FUNCTION interlock.waits, interlock.let_pass FROM PUBLIC;

