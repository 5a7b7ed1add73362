-- One row for each object that members must agree on: its name, and a digest of its definition.
-- OIDs differ between members, so everything is said by name.
WITH namespace AS (
    SELECT oid, nspname, nspowner, nspacl FROM pg_namespace
    WHERE nspname !~ '^pg_' AND nspname NOT IN ('information_schema', 'interlock')
), relation AS (
    SELECT c.* FROM pg_class c JOIN namespace n ON n.oid = relnamespace
), definition (object, body) AS (
    SELECT 'schema ' || quote_ident(nspname), concat_ws(' ', nspowner::regrole, nspacl)
    FROM namespace
  UNION ALL
    SELECT 'definition of ' || oid::regclass,
           concat_ws(' ', relkind, relpersistence, relowner::regrole, relacl, reloptions,
                     relrowsecurity, relforcerowsecurity, relispopulated,
                     pg_get_expr(relpartbound, oid), pg_get_partkeydef(oid))
    FROM relation WHERE relkind NOT IN ('i', 'I')
  UNION ALL
    SELECT 'definition of ' || attrelid::regclass,
           concat_ws(' ', rank() OVER (PARTITION BY attrelid ORDER BY attnum), attname,
                     format_type(atttypid, atttypmod), attcollation::regcollation, attnotnull,
                     attidentity, attgenerated, attacl, pg_get_expr(adbin, adrelid))
    FROM pg_attribute JOIN relation r ON r.oid = attrelid
    LEFT JOIN pg_attrdef ON (adrelid, adnum) = (attrelid, attnum)
    WHERE attnum > 0 AND NOT attisdropped AND relkind NOT IN ('i', 'I')
  UNION ALL
    SELECT 'definition of ' || inhrelid::regclass, concat_ws(' ', inhseqno, inhparent::regclass)
    FROM pg_inherits JOIN relation r ON r.oid = inhrelid WHERE relkind NOT IN ('i', 'I')
  UNION ALL
    -- An index that is being built concurrently appears on each member in its own time.
    SELECT 'index ' || indexrelid::regclass, pg_get_indexdef(indexrelid)
    FROM pg_index JOIN relation r ON r.oid = indrelid WHERE indisvalid
  UNION ALL
    SELECT 'constraint ' || quote_ident(conname), concat_ws(' ', conrelid::regclass,
           contypid::regtype, pg_get_constraintdef(c.oid))
    FROM pg_constraint c JOIN namespace n ON n.oid = connamespace
  UNION ALL
    SELECT 'definition of ' || ev_class::regclass, pg_get_ruledef(w.oid)
    FROM pg_rewrite w JOIN relation r ON r.oid = ev_class
  UNION ALL
    SELECT 'definition of ' || tgrelid::regclass, concat_ws(' ', tgenabled, pg_get_triggerdef(t.oid))
    FROM pg_trigger t JOIN relation r ON r.oid = tgrelid WHERE NOT tgisinternal
  UNION ALL
    SELECT 'definition of ' || polrelid::regclass,
           concat_ws(' ', polname, polcmd, polpermissive, polroles::regrole[],
                     pg_get_expr(polqual, polrelid), pg_get_expr(polwithcheck, polrelid))
    FROM pg_policy JOIN relation r ON r.oid = polrelid
  UNION ALL
    SELECT 'function ' || p.oid::regprocedure, concat_ws(' ', proowner::regrole, proacl,
           CASE WHEN prokind <> 'a' THEN pg_get_functiondef(p.oid) END)
    FROM pg_proc p JOIN namespace n ON n.oid = pronamespace
  UNION ALL
    SELECT 'type ' || t.oid::regtype, concat_ws(' ', typtype, typowner::regrole, typacl,
           typnotnull, format_type(typbasetype, typtypmod),
           ARRAY(SELECT enumlabel FROM pg_enum WHERE enumtypid = t.oid ORDER BY enumsortorder))
    FROM pg_type t JOIN namespace n ON n.oid = typnamespace
    WHERE typrelid = 0 AND typcategory <> 'A'
  UNION ALL
    SELECT 'extension ' || quote_ident(extname), extversion FROM pg_extension
  UNION ALL
    SELECT 'role ' || quote_ident(rolname), concat_ws(' ', rolsuper, rolinherit, rolcreaterole,
           rolcreatedb, rolcanlogin, rolbypassrls, rolconnlimit, rolvaliduntil, rolpassword IS NULL)
    FROM pg_authid
  UNION ALL
    SELECT 'role ' || member::regrole, concat_ws(' ', roleid::regrole, admin_option)
    FROM pg_auth_members
)
SELECT object, md5(string_agg(body, E'\n' ORDER BY body COLLATE "C")) FROM definition GROUP BY object
