-- One line for each object that a user made, free of OIDs, which differ between members.
WITH schemas AS (
    SELECT oid, nspname, nspowner, nspacl FROM pg_namespace
    WHERE nspname !~ '^(pg_|information_schema$|interlock$)'
), relations AS (
    SELECT * FROM pg_class WHERE relnamespace IN (SELECT oid FROM schemas)
)
SELECT concat_ws(' ', 'schema', nspname, nspowner::regrole, nspacl) FROM schemas
UNION ALL
SELECT concat_ws(' ', 'relation', oid::regclass, relkind, relowner::regrole, relacl, reloptions,
                 relrowsecurity, pg_get_expr(relpartbound, oid), pg_get_viewdef(oid))
FROM relations
UNION ALL
SELECT concat_ws(' ', 'column', attrelid::regclass, attname, format_type(atttypid, atttypmod),
                 attnotnull, attidentity, attgenerated, attacl, pg_get_expr(adbin, adrelid))
FROM pg_attribute LEFT JOIN pg_attrdef ON (adrelid, adnum) = (attrelid, attnum)
WHERE attrelid IN (SELECT oid FROM relations) AND attnum > 0 AND NOT attisdropped
UNION ALL
SELECT concat_ws(' ', pg_get_indexdef(indexrelid), indisvalid)
FROM pg_index WHERE indrelid IN (SELECT oid FROM relations)
UNION ALL
SELECT concat_ws(' ', 'constraint', conrelid::regclass, conname, pg_get_constraintdef(oid))
FROM pg_constraint WHERE connamespace IN (SELECT oid FROM schemas)
UNION ALL
SELECT concat_ws(' ', pg_get_triggerdef(oid), tgenabled)
FROM pg_trigger WHERE tgrelid IN (SELECT oid FROM relations) AND NOT tgisinternal
UNION ALL
SELECT concat_ws(' ', 'function', oid::regprocedure, proowner::regrole, proacl, md5(prosrc))
FROM pg_proc WHERE pronamespace IN (SELECT oid FROM schemas)
UNION ALL
SELECT concat_ws(' ', 'type', oid::regtype, typtype,
                 ARRAY(SELECT enumlabel FROM pg_enum WHERE enumtypid = t.oid ORDER BY enumsortorder))
FROM pg_type t WHERE typnamespace IN (SELECT oid FROM schemas) AND typtype IN ('d', 'e', 'r')
UNION ALL
SELECT concat_ws(' ', 'policy', polrelid::regclass, polname, pg_get_expr(polqual, polrelid))
FROM pg_policy
UNION ALL
SELECT concat_ws(' ', 'role', rolname, rolsuper, rolcanlogin, md5(rolpassword)) FROM pg_authid
ORDER BY 1
