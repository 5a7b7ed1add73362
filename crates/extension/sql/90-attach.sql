-- All that we change in PostgreSQL's own catalogs. Each change adds the statement that takes it back
-- to interlock.undo. This script runs again after pg_upgrade, which carries none of it.

-- PostgreSQL has no hook in nextval, none that sees the arguments of a built-in function, and calls
-- such a function by its OID whatever pg_proc says. So the functions that must reach the whole group
-- keep their names and get our code under OIDs that no release uses. Defaults and dumps read as
-- before. src/sequences/identity.rs and src/capture/convoy/mod.rs know the first five numbers.
DO $$
DECLARE
    it record;
    old oid[];
    new oid[];
BEGIN
    FOR it IN
        SELECT oid, prosrc, proparallel, 'interlock_' || regexp_replace(proname, '^pg_', '') AS symbol,
            CASE WHEN proname ~ 'notify|advisory' THEN 'r' ELSE 'u' END::"char" AS parallel,
            9900 + row_number() OVER (ORDER BY proname ~ '^pg_', oid) AS number
        FROM pg_proc
        WHERE oid < 9900
            AND proname ~ '^((next|curr|set|last)val$|pg_notify$|pg_terminate_backend$|pg_(try_)?advisory_)'
    LOOP
        UPDATE pg_proc
        SET probin = 'interlock', prosrc = it.symbol, proparallel = it.parallel,
            prolang = (SELECT oid FROM pg_language WHERE lanname = 'c')
        WHERE oid = it.oid;
        INSERT INTO interlock.undo VALUES (1, format(
            'UPDATE pg_proc SET probin = NULL, prosrc = %L, proparallel = %L,
                 prolang = (SELECT oid FROM pg_language WHERE lanname = ''internal'')
             WHERE oid = %s', it.prosrc, it.proparallel, it.oid));
        old := old || it.oid;
        new := new || it.number::oid;
    END LOOP;
    INSERT INTO interlock.undo VALUES (2, format('SELECT interlock.renumber(%L, %L)', new, old));
    -- The gateway calls two of our own functions by OID. The others must not pass for a user's, as
    -- they would in a database that was adopted or upgraded.
    FOR it IN
        SELECT oid, CASE proname WHEN 'open_session' THEN 16001 WHEN 'adopt' THEN 16002
            ELSE 16002 + row_number() OVER (ORDER BY proname, oid) END AS number
        FROM pg_proc
        WHERE pronamespace = 'interlock'::regnamespace AND probin = 'interlock'
            AND (oid >= 16384 OR proname IN ('open_session', 'adopt'))
    LOOP
        old := old || it.oid;
        new := new || it.number::oid;
    END LOOP;
    PERFORM interlock.renumber(old, new);
END
$$;

-- pg_stat_activity gets a row for each role that was altered lately; see src/session/terminate.rs.
-- The view's columns differ between versions, so those that are not named here are filled with null.
DO $$
DECLARE
    columns text;
    original text := 'CREATE OR REPLACE VIEW pg_catalog.pg_stat_activity AS '
        || rtrim(pg_get_viewdef('pg_stat_activity'::regclass), ';');
BEGIN
    SELECT string_agg(format('(%s)::%s', coalesce(value, 'NULL'), atttypid::regtype), ', ' ORDER BY attnum)
    INTO columns
    FROM pg_attribute LEFT JOIN (VALUES
        ('datid', 'd.oid'), ('datname', 'd.datname'), ('usesysid', 'r.oid'), ('usename', 'r.rolname'),
        ('pid', '-(r.oid::int8 & 2147483647)'), ('backend_type', quote_literal('client backend')),
        ('application_name', quote_literal('interlock: its sessions on all members'))
    ) AS known (name, value) ON name = attname
    WHERE attrelid = 'pg_stat_activity'::regclass AND attnum > 0;
    EXECUTE format(
        '%s UNION ALL SELECT %s FROM pg_authid r, pg_database d
         WHERE r.oid IN (SELECT unnest(interlock.altered_roles())) AND d.datname = current_database()',
        original, columns);
    INSERT INTO interlock.undo VALUES (3, original);
END
$$;

-- The extension that all of our objects are put into.
-- pg_dump leaves out an extension with a built-in OID, and all that belongs to it. A dump of a
-- group then restores into plain PostgreSQL, or into another group.
-- Its version is the format version that the database is in.
INSERT INTO pg_extension (oid, extname, extowner, extnamespace, extrelocatable, extversion)
VALUES (16000, 'interlock', 10, 'pg_catalog'::regnamespace, false, '1');
