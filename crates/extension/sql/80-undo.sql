-- The means to take back what 90-attach.sql does to PostgreSQL's own catalogs. They are stored in
-- the database and need no library, so that any copy of it can become a plain one.

-- The statements that restore PostgreSQL's objects, to be run from the last to the first.
CREATE TABLE interlock.undo (step int4 NOT NULL, statement text NOT NULL);

-- Gives functions other OIDs, along with everything in the catalogs that refers to them.
CREATE FUNCTION interlock.renumber(old oid[], new oid[]) RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    place record;
    rewritten text := '%2$I';
    pattern text := format(':(op)?funcid (%s) ', array_to_string(old, '|'));
BEGIN
    FOR place IN
        SELECT fktable AS catalog, fkcols[1] AS name, 'true' AS condition
        FROM pg_get_catalog_foreign_keys() WHERE pktable = 'pg_proc'::regclass AND NOT is_array
        UNION ALL VALUES
            ('pg_proc'::regclass, 'oid', 'true'),
            ('pg_depend', 'objid', 'classid = $3'),
            ('pg_depend', 'refobjid', 'refclassid = $3'),
            ('pg_description', 'objoid', 'classoid = $3'),
            ('pg_init_privs', 'objoid', 'classoid = $3'),
            ('pg_seclabel', 'objoid', 'classoid = $3'),
            ('pg_shdepend', 'objid',
             'classid = $3 AND dbid = (SELECT oid FROM pg_database WHERE datname = current_database())')
    LOOP
        EXECUTE format(
            'UPDATE %1$s SET %2$I = $2[array_position($1, %2$I::oid)] WHERE %2$I::oid = ANY ($1) AND %3$s',
            place.catalog, place.name, place.condition) USING old, new, 'pg_proc'::regclass;
    END LOOP;
    -- Stored expressions call functions by OID, as every serial column's default does. A stored tree
    -- is text in which nothing that a user wrote has a bare space.
    FOR at IN 1 .. cardinality(old) LOOP
        rewritten := format('regexp_replace(%s, %L, %L, ''g'')',
            rewritten, format('(:(op)?funcid) %s ', old[at]), format('\1 %s ', new[at]));
    END LOOP;
    CREATE CAST (text AS pg_node_tree) WITHOUT FUNCTION;
    FOR place IN
        SELECT attrelid::regclass AS catalog, attname AS name FROM pg_attribute
        WHERE atttypid = 'pg_node_tree'::regtype AND attrelid < 10000
    LOOP
        EXECUTE format('UPDATE %1$s SET %2$I = ' || rewritten || '::pg_node_tree WHERE %2$I ~ $1',
            place.catalog, place.name) USING pattern;
    END LOOP;
    DROP CAST (text AS pg_node_tree);
END
$$;

-- Leaves nothing outside the schema interlock that needs our library.
CREATE FUNCTION interlock.detach() RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    command text;
BEGIN
    FOR command IN SELECT statement FROM interlock.undo ORDER BY step DESC LOOP
        EXECUTE command;
    END LOOP;
    DELETE FROM interlock.undo;
    -- Not DROP TRIGGER, because there may be more tables than room for locks.
    WITH dropped AS (
        DELETE FROM pg_trigger WHERE tgfoid = 'interlock.capture'::regproc RETURNING oid
    )
    DELETE FROM pg_depend USING dropped WHERE classid = 'pg_trigger'::regclass AND objid = dropped.oid;
    -- src/data/table/stage.rs marks the spare copies of an unfinished REINDEX CONCURRENTLY, and the
    -- stages of other unfinished indexes. Those are left invalid, as PostgreSQL would leave them.
    FOR command IN
        SELECT format('DROP INDEX %s', oid::regclass) FROM pg_class WHERE relkind = 'i' AND relreplident = 'S'
    LOOP
        EXECUTE command;
    END LOOP;
    -- Writing every row also makes all sessions forget the expressions that they have cached.
    UPDATE pg_class c
    SET relhastriggers = relhastriggers AND EXISTS (SELECT FROM pg_trigger WHERE tgrelid = c.oid),
        relreplident = CASE WHEN relkind = 'i' THEN 'n' ELSE relreplident END
    WHERE oid >= 16384;
END
$$;

-- Makes DROP EXTENSION interlock leave a working database, on a server that runs a copy of this one
-- without our library. The trigger cannot ask which extension is meant, so it reads the statement.
CREATE FUNCTION interlock.detach_before_drop() RETURNS event_trigger
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    IF current_query() ~* 'drop\s+extension[^;]*\minterlock\M'
        AND NOT EXISTS (SELECT FROM pg_settings WHERE name = 'interlock.member_id')
    THEN
        PERFORM interlock.detach();
    END IF;
END
$$;

REVOKE ALL ON FUNCTION interlock.renumber, interlock.detach, interlock.detach_before_drop FROM PUBLIC;

CREATE EVENT TRIGGER interlock_detach ON ddl_command_start WHEN TAG IN ('DROP EXTENSION')
EXECUTE FUNCTION interlock.detach_before_drop();

