-- What the scripts have made in our schema joins the extension, so that pg_dump leaves it out.
DO $$
DECLARE
    made record;
BEGIN
    FOR made IN
        SELECT (pg_identify_object(classid, objid, 0)).* FROM (
            SELECT classid, objid FROM pg_depend
            WHERE refclassid = 'pg_namespace'::regclass AND refobjid = 'interlock'::regnamespace
            EXCEPT TABLE pg_temp.former_object
            EXCEPT SELECT classid, objid FROM pg_depend WHERE deptype = 'e'
        ) _
    LOOP
        EXECUTE format('ALTER EXTENSION interlock ADD %s %s', made.type, made.identity);
    END LOOP;
END
$$;

DROP TABLE pg_temp.former_object;
