-- For each constraint: its name, and a query for the rows that violate it.
WITH relation AS (
    SELECT c.oid, relkind, relispartition, format('%s%s', CASE WHEN relkind <> 'p' THEN 'ONLY ' END, c.oid::regclass) AS source
    FROM oracle.relation c WHERE relkind IN ('r', 'p', 'm') AND relispopulated
), stored AS (
    SELECT * FROM relation WHERE relkind <> 'p'
), operator AS (
    SELECT o.oid, format('OPERATOR(%s.%s)', oprnamespace::regnamespace, oprname) AS name FROM pg_operator o
), stored_column AS (
    SELECT a.*, source FROM pg_attribute a JOIN stored r ON r.oid = attrelid WHERE attnum > 0 AND NOT attisdropped
), domain_chain (domain, ancestor) AS (
    WITH RECURSIVE chain (domain, ancestor) AS (
        SELECT oid, oid FROM pg_type WHERE typtype = 'd'
        UNION ALL SELECT domain, typbasetype FROM chain JOIN pg_type t ON t.oid = ancestor WHERE typtype = 'd')
    TABLE chain
)
-- A unique index is an exclusion constraint whose operators are its equalities.
SELECT format('%s %s', CASE WHEN indisunique THEN 'unique' ELSE 'exclusion' END, indexrelid::regclass),
       format('WITH keys AS MATERIALIZED (SELECT ctid AS place, ROW(t.*) AS whole, %s FROM %s t WHERE %s) '
              'SELECT a.whole, b.whole FROM keys a, keys b WHERE a.place < b.place AND %s',
              k.keys, source, coalesce(pg_get_expr(indpred, indrelid), 'true'), k.clash)
FROM pg_index JOIN stored r ON r.oid = indrelid, LATERAL (
    SELECT string_agg(format('(%s) %s AS k%s', pg_get_indexdef(indexrelid, n, false),
                             'COLLATE ' || nullif(indcollation[n - 1], 0)::regcollation, n), ', '),
           string_agg(format('(a.k%1$s %2$s b.k%1$s OR %3$L AND num_nulls(a.k%1$s, b.k%1$s) = 2)',
                             n, o.name, indnullsnotdistinct), ' AND ')
    FROM generate_series(1, indnkeyatts) n JOIN operator o ON o.oid = coalesce(
        (SELECT conexclop[n] FROM pg_constraint WHERE conindid = indexrelid AND contype = 'x'),
        (SELECT amopopr FROM pg_opclass c JOIN pg_amop ON amopfamily = opcfamily
         WHERE c.oid = indclass[n - 1] AND (amoplefttype, amoprighttype, amopstrategy) = (opcintype, opcintype, 3)))
) k (keys, clash)
WHERE (indisunique OR indisexclusion) AND indisvalid
UNION ALL
SELECT format('foreign key %s of %s', conname, conrelid::regclass),
       format('SELECT ROW(f.*) FROM %s f WHERE num_nulls(%s) < %s AND NOT EXISTS (SELECT FROM %s p WHERE %s OFFSET 0)',
              f.source, k.keys, CASE confmatchtype WHEN 'f' THEN cardinality(conkey) ELSE 1 END, p.source, k.match)
FROM pg_constraint JOIN relation f ON f.oid = conrelid JOIN relation p ON p.oid = confrelid, LATERAL (
    SELECT string_agg(format('f.%I', fa.attname), ', '),
           string_agg(format('p.%I %s f.%I %s', pa.attname, o.name, fa.attname,
                             'COLLATE ' || nullif(pa.attcollation, 0)::regcollation), ' AND ')
    FROM unnest(conkey, confkey, conpfeqop) u (fk, pk, equals) JOIN operator o ON o.oid = equals
    JOIN pg_attribute fa ON (fa.attrelid, fa.attnum) = (conrelid, fk)
    JOIN pg_attribute pa ON (pa.attrelid, pa.attnum) = (confrelid, pk)
) k (keys, match)
WHERE contype = 'f' AND convalidated AND conparentid = 0
UNION ALL
SELECT format('check %s of %s', conname, conrelid::regclass),
       format('SELECT ROW(t.*) FROM %s t WHERE NOT (%s)', source, pg_get_expr(conbin, conrelid))
FROM pg_constraint JOIN stored r ON r.oid = conrelid WHERE contype = 'c' AND convalidated
UNION ALL
SELECT format('not-null columns of %s', attrelid::regclass),
       format('SELECT ROW(t.*) FROM %s t WHERE num_nulls(%s) > 0', source, string_agg(quote_ident(attname), ', '))
FROM stored_column WHERE attnotnull GROUP BY attrelid, source
UNION ALL
-- The bounds show functions inlined, so a comment adds the keys as they were written.
SELECT format('bounds of %s', oid::regclass),
       format('SELECT ROW(t.*) FROM %s t WHERE NOT (%s) /* %s */', source, bounds,
              (SELECT string_agg(pg_get_partkeydef(relid), ', ') FROM pg_partition_ancestors(oid)))
FROM stored, pg_get_partition_constraintdef(oid) bounds WHERE relispartition AND bounds IS NOT NULL
UNION ALL
-- PostgreSQL lets a null of a domain's type past its constraints, as from an empty subquery.
SELECT format('domain check %s on %s.%I', conname, attrelid::regclass, attname),
       format('SELECT value FROM (SELECT %I AS value FROM %s) t WHERE num_nulls(value) = 0 AND NOT (%s)',
              attname, source, pg_get_expr(conbin, 0))
FROM stored_column JOIN domain_chain ON domain = atttypid JOIN pg_constraint ON contypid = ancestor
WHERE convalidated
UNION ALL
SELECT format('generated column %s.%I', attrelid::regclass, attname),
       format('SELECT ROW(t.*) FROM %s t WHERE NOT ROW(%I)::record *= ROW((%s)::%s)::record',
              source, attname, pg_get_expr(adbin, adrelid), format_type(atttypid, atttypmod))
FROM stored_column JOIN pg_attrdef ON (adrelid, adnum) = (attrelid, attnum) WHERE attgenerated <> ''
