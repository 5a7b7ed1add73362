-- Takes back park.sql.
WITH revived AS (
    UPDATE pg_proc
    SET prolang = (SELECT oid FROM pg_language WHERE lanname = 'c'), probin = 'interlock', prosrc = substr(prosrc, 4)
    WHERE pronamespace = 'interlock'::regnamespace AND starts_with(prosrc, '-- interlock_')
    RETURNING oid
)
DELETE FROM pg_depend USING revived
WHERE classid = 'pg_proc'::regclass AND objid = revived.oid AND refclassid = 'pg_language'::regclass;

{attach}

DO $$
DECLARE
    commands text[] := ARRAY(SELECT statement FROM interlock.undo WHERE step = 0);
    command text;
BEGIN
    DELETE FROM interlock.undo WHERE step = 0;
    FOREACH command IN ARRAY commands LOOP
        EXECUTE command;
    END LOOP;
END
$$;

