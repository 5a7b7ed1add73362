-- PostgreSQL's own functions and views, as JSON in hexadecimal. It runs in template0, which nobody has changed.
SELECT encode(convert_to(json_build_object(
    'functions', (SELECT json_agg(it) FROM (
        SELECT oid, oid::regprocedure::text AS signature, prosrc, procost, proisstrict, provolatile, proparallel
        FROM pg_proc WHERE pronamespace = 'pg_catalog'::regnamespace AND prolang = 12) it),
    'views', (SELECT json_object_agg(viewname, definition) FROM pg_views WHERE schemaname = 'pg_catalog')
)::text, 'UTF8'), 'hex');
