-- The clients of all members. src/session/clients.rs hides what the caller may not see.
CREATE FUNCTION interlock.list_clients(
    OUT member_id int8, OUT id int8, OUT role text, OUT database text, OUT application_name text,
    OUT pid int, OUT query text, OUT address text, OUT port int, OUT ssl bool, OUT state text,
    OUT waiting_for text, OUT wait_event text, OUT client_start timestamptz,
    OUT xact_start timestamptz, OUT query_start timestamptz, OUT state_change timestamptz
) RETURNS SETOF record
AS 'interlock', 'interlock_list_clients' LANGUAGE c;

CREATE VIEW interlock.clients AS
SELECT member_id, id, role::name, database::name, application_name, address::inet, port, ssl,
    state, waiting_for, wait_event, pid, client_start, xact_start, query_start, state_change,
    coalesce(member_id = current_setting('interlock.member_id')::int8 AND pid = pg_backend_pid(), false) AS is_me,
    query
FROM interlock.list_clients();

COMMENT ON VIEW interlock.clients IS 'the clients of all members, idle ones too';

GRANT SELECT ON interlock.clients TO PUBLIC;

CREATE FUNCTION interlock.cancel_clients(member_id int8, ids int8[]) RETURNS int8
AS 'interlock', 'interlock_cancel_clients' LANGUAGE c STRICT;

COMMENT ON FUNCTION interlock.cancel_clients IS 'cancel the statements of these clients of one member, and count the clients';

CREATE FUNCTION interlock.terminate_clients(member_id int8, ids int8[]) RETURNS int8
AS 'interlock', 'interlock_terminate_clients' LANGUAGE c STRICT;

COMMENT ON FUNCTION interlock.terminate_clients IS 'end the sessions of these clients of one member, and count them';

CREATE FUNCTION interlock.cancel_client(member_id int8, id int8) RETURNS bool
LANGUAGE sql RETURN interlock.cancel_clients(member_id, ARRAY[id]) > 0;

COMMENT ON FUNCTION interlock.cancel_client IS 'cancel the statement of a client of any member';

CREATE FUNCTION interlock.terminate_client(member_id int8, id int8) RETURNS bool
LANGUAGE sql RETURN interlock.terminate_clients(member_id, ARRAY[id]) > 0;

COMMENT ON FUNCTION interlock.terminate_client IS 'end the session of a client of any member';

-- SHOW would give the rules as they were when the backend started.
CREATE VIEW interlock.hba AS
SELECT line_number, line
FROM pg_db_role_setting, unnest(setconfig) setting,
    string_to_table(substr(setting, length('interlock.hba=') + 1), E'\n') WITH ORDINALITY AS lines (line, line_number)
WHERE setdatabase = 0 AND setrole = 0 AND starts_with(setting, 'interlock.hba=') AND line ~ '\S';

COMMENT ON VIEW interlock.hba IS 'the rules that say which roles may log in from which addresses';

