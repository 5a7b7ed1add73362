-- For each table: its name, and a query for the start and a digest of each row.
--
-- A reg* value whose object has been dropped shows as its OID, which is each member's own. So in
-- the columns that can hold one, numbers of five digits or more are not compared.
WITH RECURSIVE holds_oid (type) AS (
    SELECT oid FROM pg_type WHERE typname ~ '^reg' AND typnamespace = 'pg_catalog'::regnamespace
  UNION
    SELECT outer_type FROM holds_oid JOIN (
        SELECT oid, typelem FROM pg_type UNION ALL SELECT oid, typbasetype FROM pg_type
        UNION ALL SELECT reltype, atttypid FROM pg_attribute JOIN pg_class c ON c.oid = attrelid
    ) wraps (outer_type, inner_type) ON inner_type = type
)
SELECT c.oid::regclass, format(
    'SELECT left(r, 200), md5(r) FROM (SELECT ROW(%s)::text FROM ONLY %s) t (r)',
    (SELECT string_agg(format(CASE WHEN atttypid IN (TABLE holds_oid)
                              THEN 'regexp_replace(%I::text, ''\d{5,}'', ''dropped'', ''g'')' ELSE '%I' END,
                              attname), ', ' ORDER BY attnum)
     FROM pg_attribute WHERE attrelid = c.oid AND attnum > 0 AND NOT attisdropped),
    c.oid::regclass)
FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace
WHERE relkind IN ('r', 'm') AND relispopulated AND nspname !~ '^(pg_|information_schema$|interlock$)'
