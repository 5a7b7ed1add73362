-- Values that name a built-in function which the extension has replaced under another OID. They would
-- name nothing from now on. To change them could break the constraints and the order that they are in.
CREATE FUNCTION pg_temp.in_column(oid, int2) RETURNS bool
AS 'interlock', 'interlock_column_names_replaced' LANGUAGE c STRICT;

CREATE FUNCTION pg_temp.in_constant(text) RETURNS bool
AS 'interlock', 'interlock_constant_names_replaced' LANGUAGE c STRICT;

WITH RECURSIVE part (whole, part) AS (
    SELECT oid, typelem FROM pg_type WHERE typelem <> 0
    UNION ALL SELECT oid, typbasetype FROM pg_type WHERE typbasetype <> 0
    UNION ALL SELECT reltype, atttypid FROM pg_class c JOIN pg_attribute ON attrelid = c.oid
              WHERE attnum > 0 AND reltype <> 0
    UNION ALL SELECT unnest(ARRAY[rngtypid, rngmultitypid]), rngsubtype FROM pg_range
), holder (type) AS (
    VALUES ('regproc'::regtype::oid), ('regprocedure'::regtype)
    UNION SELECT whole FROM holder JOIN part ON part = type
), candidate AS MATERIALIZED (
    SELECT attrelid, attnum FROM pg_attribute JOIN pg_class c ON c.oid = attrelid
    WHERE atttypid IN (TABLE holder) AND attnum > 0 AND NOT attisdropped
      AND attrelid >= 16384 AND relkind IN ('r', 'm') AND relpersistence = 'p'
), tree (catalog, object, tree) AS (
    SELECT tableoid, oid, adbin::text FROM pg_attrdef
    UNION ALL SELECT tableoid, oid, conbin::text FROM pg_constraint
    UNION ALL SELECT tableoid, oid, concat(ev_qual, ev_action) FROM pg_rewrite
    UNION ALL SELECT tableoid, oid, concat(proargdefaults, prosqlbody) FROM pg_proc
    UNION ALL SELECT tableoid, oid, concat(polqual, polwithcheck) FROM pg_policy
    UNION ALL SELECT tableoid, oid, tgqual::text FROM pg_trigger
    UNION ALL SELECT tableoid, oid, typdefaultbin::text FROM pg_type
    UNION ALL SELECT tableoid, oid, stxexprs::text FROM pg_statistic_ext
    UNION ALL SELECT tableoid, oid, relpartbound::text FROM pg_class
    UNION ALL SELECT 'pg_class'::regclass, indexrelid, concat(indexprs, indpred) FROM pg_index
    UNION ALL SELECT 'pg_class'::regclass, partrelid, partexprs::text FROM pg_partitioned_table
), constant AS MATERIALIZED (
    -- Nothing that a user wrote has a bare space there.
    SELECT catalog, object, found[1] AS node
    FROM tree, regexp_matches(tree COLLATE "C", '(\{CONST :consttype (\d+) [^}]*\})', 'g') found
    WHERE object >= 16384 AND found[2]::oid IN (TABLE holder)
)
SELECT format('!%s names a function that Interlock replaces, such as nextval, and would lose it; '
              'make it text until the group is founded', regexp_replace(what, '[\n\r]', ' ', 'g'))
FROM (
    SELECT pg_describe_object('pg_class'::regclass, attrelid, attnum) FROM candidate
    WHERE pg_temp.in_column(attrelid, attnum)
    UNION SELECT pg_describe_object(catalog, object, 0) FROM constant WHERE pg_temp.in_constant(node)
) _(what);
