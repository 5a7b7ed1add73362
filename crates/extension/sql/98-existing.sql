-- The functions that have taken the place of PostgreSQL's get their rights, and all references to
-- them. Under its old OID one would be missing, or would do its work on one member only.
CREATE TABLE pg_temp.replaced AS
SELECT old, p.oid AS new, former.proacl
FROM pg_temp.former_function former JOIN pg_proc p USING (proname, proargtypes)
WHERE pronamespace = 'pg_catalog'::regnamespace AND p.oid <> old;

UPDATE pg_proc SET proacl = replaced.proacl FROM pg_temp.replaced
WHERE oid = new AND replaced.proacl IS NOT NULL;

UPDATE pg_shdepend SET objid = new FROM pg_temp.replaced, pg_database d
WHERE (dbid, classid, objid) = (d.oid, 'pg_proc'::regclass, old) AND datname = current_database();

UPDATE pg_cast SET castfunc = new FROM pg_temp.replaced WHERE castfunc = old;

-- A stored tree is text in which nothing that a user wrote has a bare space.
CREATE CAST (text AS pg_node_tree) WITHOUT FUNCTION;

DO $$
DECLARE
    stored record;
    moved record;
    any_old text := (SELECT format('funcid (%s) ', string_agg(old::text, '|')) FROM pg_temp.replaced);
BEGIN
    FOR stored IN
        SELECT attrelid::regclass AS catalog, attname, atttypid = 'regproc'::regtype AS is_function
        FROM pg_attribute JOIN pg_class c ON c.oid = attrelid
        WHERE atttypid IN ('pg_node_tree'::regtype, 'regproc'::regtype)
          AND attrelid < 10000 AND relkind = 'r'
    LOOP
        IF stored.is_function THEN
            EXECUTE format('UPDATE %1$s SET %2$I = new FROM pg_temp.replaced WHERE %2$I = old',
                           stored.catalog, stored.attname);
            CONTINUE;
        END IF;
        -- This covers :opfuncid too.
        FOR moved IN EXECUTE format(
            'SELECT DISTINCT old, new FROM %s, regexp_matches(%I COLLATE "C", $1, ''g'') found
             JOIN pg_temp.replaced ON old = found[1]::oid', stored.catalog, stored.attname) USING any_old
        LOOP
            EXECUTE format(
                'UPDATE %1$s SET %2$I = replace(%2$I, $1, $2)::pg_node_tree WHERE strpos(%2$I, $1) > 0',
                stored.catalog, stored.attname)
            USING format('funcid %s ', moved.old), format('funcid %s ', moved.new);
        END LOOP;
    END LOOP;
END
$$;

DROP CAST (text AS pg_node_tree);

DROP TABLE pg_temp.replaced, pg_temp.former_function;

UPDATE pg_default_acl SET defaclrole = 10 WHERE defaclrole = 0;

