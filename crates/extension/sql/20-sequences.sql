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

