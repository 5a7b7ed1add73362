-- What the oracle keeps in the database. A superuser runs it.
CREATE SCHEMA IF NOT EXISTS oracle;
GRANT USAGE ON SCHEMA oracle TO PUBLIC;
CREATE EXTENSION IF NOT EXISTS amcheck SCHEMA oracle;

CREATE OR REPLACE VIEW oracle.relation AS
SELECT c.oid, relkind, relispopulated, relispartition
FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace
WHERE nspname !~ '^(pg_|information_schema$|interlock$|oracle$)';

-- For each table, a query for its rows as text.
--
-- A reg* or aclitem value whose object has been dropped shows as its OID, which is each member's own. So in
-- the columns that can hold one, numbers of five digits or more are left out.
CREATE OR REPLACE VIEW oracle.reading (source, query) AS
WITH RECURSIVE holds_oid (type) AS (
    SELECT oid FROM pg_type WHERE typname ~ '^(reg|aclitem$)' AND typnamespace = 'pg_catalog'::regnamespace
  UNION
    SELECT outer_type FROM holds_oid JOIN (
        SELECT oid, typelem FROM pg_type UNION ALL SELECT oid, typbasetype FROM pg_type
        UNION ALL SELECT reltype, atttypid FROM pg_attribute JOIN pg_class c ON c.oid = attrelid
        WHERE c.oid >= 16384
    ) wraps (outer_type, inner_type) ON inner_type = type
)
SELECT r.oid::regclass, format(
    'SELECT ROW(%s)::text FROM ONLY %s',
    (SELECT string_agg(format(CASE WHEN atttypid IN (TABLE holds_oid)
                              THEN 'regexp_replace(%I::text COLLATE "C", ''\d{5,}'', ''dropped'', ''g'')' ELSE '%I' END,
                              attname), ', ' ORDER BY attnum)
     FROM pg_attribute WHERE attrelid = r.oid AND attnum > 0 AND NOT attisdropped),
    r.oid::regclass)
FROM oracle.relation r WHERE relkind IN ('r', 'm') AND relispopulated;

-- The definitions that hold an expression or a value, which a replay could read differently.
CREATE OR REPLACE VIEW oracle.definition (fact) AS
SELECT concat_ws(' ', 'relation', c.oid::regclass, relowner::regrole, relacl, c.relispopulated,
                 pg_get_expr(relpartbound, c.oid), CASE WHEN c.relkind IN ('v', 'm') THEN pg_get_viewdef(c.oid) END,
                 CASE WHEN c.relkind IN ('i', 'I') THEN pg_get_indexdef(c.oid) END)
FROM pg_class c JOIN oracle.relation USING (oid)
UNION ALL
SELECT concat_ws(' ', 'column', attrelid::regclass, attname, format_type(atttypid, atttypmod), attnotnull,
                 attcollation::regcollation, attstorage, attcompression, pg_get_expr(adbin, adrelid))
FROM pg_attribute JOIN oracle.relation r ON r.oid = attrelid
LEFT JOIN pg_attrdef ON (adrelid, adnum) = (attrelid, attnum) WHERE attnum > 0 AND NOT attisdropped
UNION ALL
SELECT concat_ws(' ', 'constraint', conrelid::regclass, contypid::regtype, conname, pg_get_constraintdef(oid))
FROM pg_constraint WHERE oid >= 16384 AND (contypid <> 0 OR conrelid IN (SELECT oid FROM oracle.relation))
UNION ALL
SELECT concat_ws(' ', 'policy', polrelid::regclass, polname, pg_get_expr(polqual, polrelid)) FROM pg_policy
UNION ALL
SELECT concat_ws(' ', 'enum', enumtypid::regtype, array_agg(enumlabel ORDER BY enumsortorder)) FROM pg_enum GROUP BY enumtypid
UNION ALL
SELECT concat_ws(' ', 'domain', oid::regtype, pg_get_expr(typdefaultbin, 0)) FROM pg_type WHERE typtype = 'd'
UNION ALL
SELECT concat_ws(' ', 'function', oid::regprocedure, proowner::regrole, proconfig, md5(prosrc))
FROM pg_proc WHERE oid >= 16384 AND probin IS NULL
UNION ALL
SELECT concat_ws(' ', 'role', rolname, rolvaliduntil, md5(rolpassword)) FROM pg_authid
UNION ALL
SELECT concat_ws(' ', 'settings', setrole::regrole, setdatabase <> 0, setconfig) FROM pg_db_role_setting;

-- A line of ASCII for each row, and for each definition if asked, whatever the caller's role and settings.
CREATE OR REPLACE FUNCTION oracle.contents(with_definitions bool) RETURNS SETOF text
LANGUAGE plpgsql SECURITY DEFINER
SET search_path = pg_catalog, pg_temp SET timezone = UTC SET datestyle = 'ISO, MDY' SET intervalstyle = postgres
SET extra_float_digits = 1 SET bytea_output = hex SET quote_all_identifiers = off
SET standard_conforming_strings = on SET max_parallel_workers_per_gather = 0
SET enable_seqscan = on SET enable_indexscan = on SET enable_hashjoin = on SET enable_nestloop = on
AS $$
DECLARE
    reading record;
BEGIN
    FOR reading IN TABLE oracle.reading LOOP
        BEGIN
            RETURN QUERY EXECUTE format(
                'SELECT encode(convert_to(concat_ws('' '', %L, left(r, 200), md5(r)), ''UTF8''), ''escape'') FROM (%s) t (r)',
                reading.source, reading.query);
        -- Planning runs the functions in the table's indexes.
        EXCEPTION WHEN data_exception OR syntax_error_or_access_rule_violation OR plpgsql_error THEN
            RETURN NEXT reading.source || ' cannot be read';
        END;
    END LOOP;
    IF with_definitions THEN
        RETURN QUERY SELECT encode(convert_to(fact, 'UTF8'), 'escape') FROM oracle.definition;
    END IF;
END $$;
