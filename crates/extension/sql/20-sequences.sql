-- PostgreSQL has no hook in nextval, and calls a built-in function by its OID whatever pg_proc
-- says. So the sequence functions keep their names and get our code under OIDs that no release
-- uses. Defaults and dumps read as before. src/sequences/identity.rs and src/convoy/mod.rs know
-- these numbers too.
WITH moved(old, new, symbol) AS (
    VALUES (1574, 9901, 'nextval'), (1575, 9902, 'currval'), (1576, 9903, 'setval'),
           (1765, 9904, 'setval'), (2559, 9905, 'lastval')
), described AS (
    UPDATE pg_description SET objoid = new FROM moved
    WHERE classoid = 'pg_proc'::regclass AND objoid = old
)
UPDATE pg_proc
SET oid = new, probin = 'interlock', prosrc = 'interlock_' || symbol,
    prolang = (SELECT oid FROM pg_language WHERE lanname = 'c')
FROM moved WHERE oid = old;

-- A database that existed before may hold expressions that call them by their old OIDs, such as
-- every serial column's default. They would draw values that no other member knows of. A stored
-- tree is text in which nothing that a user wrote has a bare space.
CREATE CAST (text AS pg_node_tree) WITHOUT FUNCTION;

DO $$
DECLARE
    stored record;
BEGIN
    FOR stored IN
        SELECT attrelid::regclass AS catalog, attname, format(':funcid %s ', old) AS old,
               format(':funcid %s ', new) AS new
        FROM pg_attribute,
             (VALUES (1574, 9901), (1575, 9902), (1576, 9903), (1765, 9904), (2559, 9905)) moved(old, new)
        WHERE atttypid = 'pg_node_tree'::regtype AND attrelid < 10000
    LOOP
        EXECUTE format(
            'UPDATE %1$s SET %2$I = replace(%2$I, $1, $2)::pg_node_tree WHERE strpos(%2$I, $1) > 0',
            stored.catalog, stored.attname) USING stored.old, stored.new;
    END LOOP;
END
$$;

DROP CAST (text AS pg_node_tree);

