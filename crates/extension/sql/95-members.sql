-- Puts all of our objects into the extension. This runs only once: later the schema may hold others' too.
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
    ALTER EXTENSION interlock ADD EVENT TRIGGER interlock_detach;
END
$$;

