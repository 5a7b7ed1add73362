-- A line for the rows of each table, and for each column, index and label. It uses only PostgreSQL's
-- own functions, so that the build under test does not mark its own work.
SELECT format('%s: %s', oid::regclass, (xpath('//rows/text()', query_to_xml(format(
    $$SELECT count(*) || ' rows ' || md5(string_agg(t::text, '/' ORDER BY t::text)) AS rows FROM %s t$$,
    oid::regclass), true, true, '')))[1])
FROM pg_class WHERE relkind = 'r' AND relnamespace = 'public'::regnamespace
UNION ALL
SELECT format('%s.%s %s', table_name, column_name, udt_name) FROM information_schema.columns WHERE table_schema = 'public'
UNION ALL
SELECT indexdef FROM pg_indexes WHERE schemaname = 'public'
UNION ALL
SELECT enum_range(NULL::class)::text
ORDER BY 1;
