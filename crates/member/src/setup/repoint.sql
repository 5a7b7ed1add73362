-- The extension gives the sequence functions new OIDs. Expressions that were stored before that,
-- such as every serial column's default, hold the old ones, and would draw values that no other
-- member knows of. A stored tree is text in which nothing that a user wrote has a bare space.
CREATE CAST (text AS pg_node_tree) WITHOUT FUNCTION;

DO $$
DECLARE
    stored record;
    moved record;
BEGIN
    FOR stored IN
        SELECT attrelid::regclass AS catalog, attname FROM pg_attribute JOIN pg_class c ON c.oid = attrelid
        WHERE atttypid = 'pg_node_tree'::regtype AND relkind = 'r'
        AND relnamespace = 'pg_catalog'::regnamespace
    LOOP
        FOR moved IN
            SELECT '{FUNCEXPR :funcid ' || old || ' ' AS old,
                   '{FUNCEXPR :funcid ' || name::regprocedure::oid || ' ' AS new
            FROM (VALUES (1574, 'nextval(regclass)'), (1575, 'currval(regclass)'),
                         (1576, 'setval(regclass, int8)'), (1765, 'setval(regclass, int8, bool)'),
                         (2559, 'lastval()')) functions (old, name)
        LOOP
            EXECUTE format('UPDATE %1$s SET %2$I = replace(%2$I, $1, $2)::pg_node_tree '
                           'WHERE strpos(%2$I, $1) > 0', stored.catalog, stored.attname)
            USING moved.old, moved.new;
        END LOOP;
    END LOOP;
END
$$;

DROP CAST (text AS pg_node_tree);

