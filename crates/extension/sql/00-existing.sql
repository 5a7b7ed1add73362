-- The scripts in this directory run once, in name order, under `postgres --single -j`. That mode
-- ends a command at a semicolon followed by an empty line, so no function body may hold one.
-- They make the objects of format 5. Every later change is a script in ../migrations.

-- A database that existed before may have default privileges, which are not meant for our objects.
-- They are set aside until 98-existing.sql, which also sees to the functions that we replace.
UPDATE pg_default_acl SET defaclrole = 0 WHERE defaclrole = 10;

CREATE TABLE pg_temp.former_function AS
SELECT oid AS old, proname, proargtypes, proacl FROM pg_proc
WHERE pronamespace = 'pg_catalog'::regnamespace;

