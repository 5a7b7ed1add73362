-- Gives the functions that we have replaced their own code and OIDs again. References follow in 98-existing.sql.
CREATE TABLE pg_temp.original AS SELECT convert_from(decode('{originals}', 'hex'), 'UTF8')::json AS objects;

WITH moved AS (
    UPDATE pg_proc p
    SET (oid, prosrc, procost, proisstrict, provolatile, proparallel, prolang, probin)
        = (o.oid, o.prosrc, o.procost, o.proisstrict, o.provolatile, o.proparallel, 12, NULL)
    FROM pg_proc ours, pg_temp.original, json_to_recordset(objects->'functions')
        AS o (oid oid, signature text, prosrc text, procost real, proisstrict bool, provolatile "char", proparallel "char")
    WHERE p.oid = ours.oid AND ours.probin = 'interlock' AND ours.oid::regprocedure::text = o.signature
    RETURNING ours.oid AS old, p.oid AS new
), described AS (
    UPDATE pg_description SET objoid = new FROM moved WHERE classoid = 'pg_proc'::regclass AND objoid = old
)
-- PostgreSQL records no dependency on its own functions.
DELETE FROM pg_depend USING moved WHERE refclassid = 'pg_proc'::regclass AND refobjid = old;

