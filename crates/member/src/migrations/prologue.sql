-- Users' event triggers must not run as the member.
SET LOCAL session_replication_role = replica;

-- Default privileges are not meant for our objects, and are set aside until the epilogue.
UPDATE pg_default_acl SET defaclrole = 0 WHERE defaclrole = current_user::regrole;

CREATE TEMPORARY VIEW object AS
SELECT classid, objid FROM pg_depend
WHERE refclassid = 'pg_namespace'::regclass AND refobjid = 'interlock'::regnamespace;

CREATE TABLE pg_temp.former_object AS TABLE pg_temp.object;

CREATE TEMPORARY VIEW made AS TABLE pg_temp.object EXCEPT TABLE pg_temp.former_object;
