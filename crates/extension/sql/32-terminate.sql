-- An idle session has no backend, and one on another member has none here. These let an operator
-- end them all the same. src/session/terminate.rs says how.
CREATE FUNCTION interlock.terminate_sessions(role regrole) RETURNS void
AS 'interlock', 'interlock_terminate_sessions' LANGUAGE c STRICT;

COMMENT ON FUNCTION interlock.terminate_sessions IS 'end the sessions of a role on every member';

CREATE FUNCTION interlock.altered_roles() RETURNS oid[]
AS 'interlock', 'interlock_altered_roles' LANGUAGE c STABLE PARALLEL RESTRICTED;

