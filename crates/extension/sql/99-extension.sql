-- pg_dump leaves out an extension with a built-in OID, and all that belongs to it. A dump of a
-- group then restores into plain PostgreSQL, or into another group.
INSERT INTO pg_extension (oid, extname, extowner, extnamespace, extrelocatable, extversion)
VALUES (16000, 'interlock', 10, 'pg_catalog'::regnamespace, false, '1');

DO $$
DECLARE
    member record;
BEGIN
    FOR member IN
        SELECT (pg_identify_object(classid, objid, 0)).* FROM pg_depend
        WHERE refclassid = 'pg_namespace'::regclass AND refobjid = 'interlock'::regnamespace
    LOOP
        EXECUTE format('ALTER EXTENSION interlock ADD %s %s', member.type, member.identity);
    END LOOP;
    ALTER EXTENSION interlock ADD SCHEMA interlock;
END
$$;

