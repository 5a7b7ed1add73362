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
                     relreplident, pg_get_expr(relpartbound, oid), pg_get_partkeydef(oid))
    FROM relation WHERE relkind NOT IN ('i', 'I')
  UNION ALL
    SELECT 'definition of ' || attrelid::regclass,
           concat_ws(' ', rank() OVER (PARTITION BY attrelid ORDER BY attnum), attname,
                     format_type(atttypid, atttypmod), attcollation::regcollation, attnotnull,
                     attidentity, attgenerated, attacl, attstorage, attcompression,
                     pg_get_expr(adbin, adrelid))
    FROM pg_attribute JOIN relation r ON r.oid = attrelid
    LEFT JOIN pg_attrdef ON (adrelid, adnum) = (attrelid, attnum)
    WHERE attnum > 0 AND NOT attisdropped AND relkind NOT IN ('i', 'I')
  UNION ALL
    SELECT 'definition of ' || inhrelid::regclass,
           concat_ws(' ', inhseqno, inhparent::regclass, inhdetachpending)
    FROM pg_inherits JOIN relation r ON r.oid = inhrelid WHERE relkind NOT IN ('i', 'I')
  UNION ALL
    -- An index that is being built concurrently appears on each member in its own time.
    SELECT 'index ' || indexrelid::regclass, concat_ws(' ', pg_get_indexdef(indexrelid),
           (SELECT inhparent::regclass FROM pg_inherits WHERE inhrelid = indexrelid))
    FROM pg_index JOIN relation r ON r.oid = indrelid WHERE indisvalid
  UNION ALL
    SELECT 'constraint ' || quote_ident(conname), concat_ws(' ', conrelid::regclass,
           contypid::regtype, conindid::regclass, pg_get_constraintdef(c.oid))
    FROM pg_constraint c JOIN namespace n ON n.oid = connamespace
  UNION ALL
    SELECT 'definition of ' || ev_class::regclass, concat_ws(' ', ev_enabled, pg_get_ruledef(w.oid))
    FROM pg_rewrite w JOIN relation r ON r.oid = ev_class
  UNION ALL
    SELECT 'definition of ' || tgrelid::regclass, concat_ws(' ', tgenabled, pg_get_triggerdef(t.oid))
    FROM pg_trigger t JOIN relation r ON r.oid = tgrelid WHERE NOT tgisinternal
  UNION ALL
    -- These capture rows and check constraints. Their names hold OIDs.
    SELECT 'definition of ' || tgrelid::regclass,
           concat_ws(' ', tgenabled, tgfoid::regproc, tgtype, tgdeferrable, tginitdeferred,
                     (SELECT conname FROM pg_constraint WHERE oid = tgconstraint))
    FROM pg_trigger JOIN relation r ON r.oid = tgrelid WHERE tgisinternal
  UNION ALL
    SELECT 'definition of ' || seqrelid::regclass, concat_ws(' ', seqtypid::regtype, seqstart,
           seqincrement, seqmin, seqmax, seqcache, seqcycle,
           (SELECT min(pg_describe_object(refclassid, refobjid, refobjsubid)) FROM pg_depend
            WHERE (classid, objid) = (r.tableoid, r.oid) AND deptype IN ('a', 'i')))
    FROM pg_sequence JOIN pg_class r ON r.oid = seqrelid JOIN namespace n ON n.oid = relnamespace
  UNION ALL
    SELECT 'definition of ' || polrelid::regclass,
           concat_ws(' ', polname, polcmd, polpermissive, polroles::regrole[],
                     pg_get_expr(polqual, polrelid), pg_get_expr(polwithcheck, polrelid))
    FROM pg_policy JOIN relation r ON r.oid = polrelid
  UNION ALL
    SELECT 'publication ' || quote_ident(pubname), concat_ws(' ', pubowner::regrole, puballtables, pubinsert,
           pubupdate, pubdelete, pubtruncate, pubviaroot,
           ARRAY(SELECT concat_ws(' ', prrelid::regclass, prattrs, pg_get_expr(prqual, prrelid))
                 FROM pg_publication_rel WHERE prpubid = p.oid ORDER BY 1),
           ARRAY(SELECT pnnspid::regnamespace::text FROM pg_publication_namespace WHERE pnpubid = p.oid ORDER BY 1))
    FROM pg_publication p
  UNION ALL
    SELECT 'function ' || p.oid::regprocedure, concat_ws(' ', proowner::regrole, proacl,
           CASE WHEN prokind <> 'a' THEN pg_get_functiondef(p.oid) END)
    FROM pg_proc p JOIN namespace n ON n.oid = pronamespace
  UNION ALL
    SELECT 'type ' || t.oid::regtype, concat_ws(' ', typtype, typowner::regrole, typacl,
           typnotnull, format_type(typbasetype, typtypmod), typcollation::regcollation,
           coalesce(pg_get_expr(typdefaultbin, 0), typdefault),
           (SELECT concat_ws(' ', rngsubtype::regtype, rngcollation::regcollation, rngsubdiff)
            FROM pg_range WHERE rngtypid = t.oid),
           ARRAY(SELECT enumlabel FROM pg_enum WHERE enumtypid = t.oid ORDER BY enumsortorder))
    FROM pg_type t JOIN namespace n ON n.oid = typnamespace
    WHERE typrelid = 0 AND typcategory <> 'A'
  UNION ALL
    SELECT 'extension ' || quote_ident(extname), extversion FROM pg_extension
  UNION ALL
    SELECT 'role ' || quote_ident(rolname), concat_ws(' ', rolsuper, rolinherit, rolcreaterole,
           rolcreatedb, rolcanlogin, rolbypassrls, rolconnlimit, rolvaliduntil, rolreplication,
           rolpassword)
    FROM pg_authid
  UNION ALL
    SELECT 'role ' || member::regrole, concat_ws(' ', roleid::regrole, admin_option,
           -- These two exist from PostgreSQL 16 on.
           to_jsonb(m) ->> 'inherit_option', to_jsonb(m) ->> 'set_option')
    FROM pg_auth_members m
  UNION ALL
    SELECT CASE setrole WHEN 0 THEN 'the database' ELSE 'role ' || setrole::regrole END,
           concat_ws(' ', setdatabase <> 0, setting)
    FROM pg_db_role_setting, unnest(setconfig) setting
  UNION ALL
    SELECT 'the database', concat_ws(' ', datdba::regrole, datacl, datconnlimit, datcollate, datctype)
    FROM pg_database WHERE datname = current_database()
  UNION ALL
    SELECT 'role ' || defaclrole::regrole,
           concat_ws(' ', defaclnamespace::regnamespace, defaclobjtype, defaclacl)
    FROM pg_default_acl
  UNION ALL
    SELECT 'parameter ' || parname, paracl::text FROM pg_parameter_acl
  UNION ALL
    -- What was granted or revoked on PostgreSQL's objects and on ours.
    SELECT 'function ' || oid::regprocedure, proacl::text FROM pg_proc
    WHERE proacl IS NOT NULL AND pronamespace::regnamespace::text IN ('pg_catalog', 'interlock')
  UNION ALL
    SELECT 'definition of ' || oid::regclass, relacl::text FROM pg_class
    WHERE relacl IS NOT NULL AND relnamespace::regnamespace::text IN ('pg_catalog', 'interlock')
  UNION ALL
    SELECT 'event trigger ' || quote_ident(evtname),
           concat_ws(' ', evtevent, evtowner::regrole, evtfoid::regproc, evtenabled, evttags)
    FROM pg_event_trigger
  UNION ALL
    SELECT 'function ' || p.oid::regprocedure, concat_ws(' ', aggkind, aggtransfn, aggfinalfn,
           aggcombinefn, aggmtransfn, aggminvtransfn, aggtranstype::regtype, agginitval)
    FROM pg_aggregate JOIN pg_proc p ON p.oid = aggfnoid JOIN namespace n ON n.oid = pronamespace
  UNION ALL
    SELECT 'operator ' || o.oid::regoperator, concat_ws(' ', oprowner::regrole, oprcode,
           oprcom::regoperator, oprnegate::regoperator, oprcanhash, oprcanmerge)
    FROM pg_operator o JOIN namespace n ON n.oid = oprnamespace
  UNION ALL
    SELECT 'type ' || castsource::regtype,
           concat_ws(' ', casttarget::regtype, castfunc::regprocedure, castcontext, castmethod)
    FROM pg_cast, pg_type s, pg_type t
    WHERE pg_cast.oid >= 16384 AND (s.oid, t.oid) = (castsource, casttarget)
      AND s.typnamespace::regnamespace::text || t.typnamespace::regnamespace !~ 'pg_temp'
  UNION ALL
    SELECT 'collation ' || c.oid::regcollation,
           (to_jsonb(c) - ARRAY['oid', 'collnamespace', 'collowner', 'collversion'])::text
    FROM pg_collation c JOIN namespace n ON n.oid = collnamespace
  UNION ALL
    SELECT 'text search configuration ' || mapcfg::regconfig,
           concat_ws(' ', maptokentype, mapseqno, mapdict::regdictionary)
    FROM pg_ts_config_map JOIN pg_ts_config c ON c.oid = mapcfg JOIN namespace n ON n.oid = cfgnamespace
  UNION ALL
    SELECT 'text search dictionary ' || d.oid::regdictionary, dictinitoption
    FROM pg_ts_dict d JOIN namespace n ON n.oid = dictnamespace WHERE dictinitoption IS NOT NULL
)
SELECT object, md5(string_agg(body, E'\n' ORDER BY body COLLATE "C")) FROM definition GROUP BY object
UNION ALL
-- Those that this member has yet to make valid by itself. The extension's `Stage` is kept in relreplident.
SELECT 'index ' || indexrelid::regclass, 'unfinished'
FROM pg_index JOIN relation r ON r.oid = indexrelid
WHERE NOT indisvalid AND indisready AND relkind = 'i' AND relreplident = 'n'
