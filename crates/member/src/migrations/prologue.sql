-- Users' event triggers must not run as the member.
SET LOCAL session_replication_role = replica;

-- In a database that was imported, the owner of our objects is not the member's own role.
SELECT set_config('role', rolname, true) FROM pg_authid WHERE oid = 10;

CREATE TABLE pg_temp.former_object AS
SELECT classid, objid FROM pg_depend
WHERE refclassid = 'pg_namespace'::regclass AND refobjid = 'interlock'::regnamespace;
