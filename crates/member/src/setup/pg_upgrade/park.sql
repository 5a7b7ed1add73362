-- Makes the schema interlock one that pg_upgrade carries, and that needs no library.
SELECT interlock.detach();

-- What no dump holds waits in the table that detach() has just emptied: the extension's version and
-- its members, and the settings of ALTER ROLE ALL, such as the address rules.
INSERT INTO interlock.undo
SELECT 0, format('UPDATE pg_extension SET extversion = %L WHERE extname = ''interlock''', extversion)
FROM pg_extension WHERE extname = 'interlock'
UNION ALL
SELECT 0, format('ALTER EXTENSION interlock ADD %s %s', type, identity)
FROM pg_depend, pg_identify_object(classid, objid, 0)
WHERE refclassid = 'pg_extension'::regclass AND refobjid = 16000 AND deptype = 'e'
    -- An array or row type joins along with what it is made from.
    AND NOT EXISTS (
        SELECT FROM pg_depend part
        WHERE (part.classid, part.objid, part.deptype) = (pg_depend.classid, pg_depend.objid, 'i'))
UNION ALL
SELECT 0, format('INSERT INTO pg_db_role_setting SELECT 0, 0, %L WHERE NOT EXISTS (
        SELECT FROM pg_db_role_setting WHERE setdatabase = 0 AND setrole = 0)', setconfig)
FROM pg_db_role_setting WHERE setdatabase = 0 AND setrole = 0;

-- pg_dump would leave out the privileges that an object had when it joined the extension.
WITH released AS (
    DELETE FROM pg_depend WHERE refclassid = 'pg_extension'::regclass AND refobjid = 16000
    RETURNING classid, objid
)
DELETE FROM pg_init_privs USING released WHERE (classoid, objoid) = (classid, objid);

DELETE FROM pg_extension WHERE oid = 16000;

-- PostgreSQL loads the library of a function in C to create it, but does not read one in PL/pgSQL.
UPDATE pg_proc
SET prolang = (SELECT oid FROM pg_language WHERE lanname = 'plpgsql'), probin = NULL, prosrc = '-- ' || prosrc
WHERE pronamespace = 'interlock'::regnamespace AND probin = 'interlock';

