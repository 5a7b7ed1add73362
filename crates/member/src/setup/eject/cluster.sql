-- Removes Interlock from the catalogs that all databases share. It can be run again.
UPDATE pg_db_role_setting SET setconfig = ARRAY(SELECT it FROM unnest(setconfig) it WHERE it !~* '^interlock\.');

DELETE FROM pg_db_role_setting WHERE setconfig = '{}';

-- The member's role is one more role in a database that was adopted, and otherwise the one that
-- initdb made, which cannot be dropped.
DO $$
BEGIN
    IF to_regrole('interlock_system')::oid <> 10 THEN
        EXECUTE format('REASSIGN OWNED BY interlock_system TO %s', 10::regrole);
        DROP OWNED BY interlock_system;
        DROP ROLE interlock_system;
    ELSIF to_regrole('interlock_system') IS NOT NULL AND to_regrole('postgres') IS NULL THEN
        -- ALTER ROLE does not rename the role of its own session.
        UPDATE pg_authid SET rolname = 'postgres' WHERE oid = 10;
    END IF;
END
$$;
