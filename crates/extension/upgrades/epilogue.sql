-- Follows the script of each format in this directory, and puts its new objects into the extension.
DO $$
DECLARE
    member record;
BEGIN
    FOR member IN
        SELECT (pg_identify_object(classid, objid, 0)).* FROM pg_depend d
        WHERE refclassid = 'pg_namespace'::regclass AND refobjid = 'interlock'::regnamespace
            -- A superuser may have put objects or default privileges of their own there.
            AND classid IN ('pg_class'::regclass, 'pg_proc'::regclass, 'pg_type'::regclass)
            AND NOT EXISTS (
                SELECT FROM pg_shdepend JOIN pg_database ON pg_database.oid = dbid
                WHERE (classid, objid, deptype) = (d.classid, d.objid, 'o')
                    AND datname = current_database() AND pg_get_userbyid(refobjid) <> current_user)
            AND NOT EXISTS (
                SELECT FROM pg_depend WHERE (classid, objid, deptype) = (d.classid, d.objid, 'e'))
    LOOP
        EXECUTE format('ALTER EXTENSION interlock ADD %s %s', member.type, member.identity);
    END LOOP;
END
$$;
