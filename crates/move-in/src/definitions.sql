-- For each object: its name, a form that every version prints alike, the text of its expressions, and a probe. The probe
-- has the group read those expressions and print them again. $1 are the group's roles, and $2 its superusers.
WITH namespace AS (
    SELECT oid FROM pg_namespace
    WHERE nspname !~ '^pg_' AND nspname NOT IN ('information_schema', 'interlock', 'interlock_move')),
of_extension AS (SELECT classid, objid FROM pg_depend WHERE deptype = 'e'),
relation AS (
    SELECT * FROM pg_class WHERE relnamespace IN (TABLE namespace)
    AND ('pg_class'::regclass::oid, oid) NOT IN (TABLE of_extension)),
-- Each side has superusers of its own, and the old server has the role that reads it.
role AS (
    SELECT * FROM pg_roles WHERE rolname !~ '^pg_' AND NOT (rolsuper AND rolname::text <> ALL ($1))
    AND rolname::text <> ALL ($2) AND (rolname <> session_user OR rolname::text = ANY ($1))),
-- `query` has an object's expressions, and `replacement` creates or replaces it.
object(class, id, part, form, query, replacement, owner, privileges) AS (
    SELECT tableoid, oid, 0, '', NULL::text, NULL::text, NULL::oid, NULL::aclitem[]
    FROM pg_extension WHERE extname <> 'interlock'
    UNION ALL
    SELECT tableoid, oid, 0, '', NULL, NULL, CASE WHEN nspname <> 'public' THEN nspowner END, coalesce(nspacl, acldefault('n', nspowner))
    FROM pg_namespace WHERE oid IN (TABLE namespace)
    UNION ALL
    SELECT 'pg_class'::regclass, oid, 0,
        concat_ws(' ', relkind, reloftype::regtype, relrowsecurity, relforcerowsecurity, pg_get_partkeydef(oid), pg_get_expr(relpartbound, oid),
                  CASE WHEN relkind = 'v' THEN ARRAY(SELECT it COLLATE "C" FROM unnest(reloptions) it ORDER BY 1) END,
                  ARRAY(SELECT inhparent::regclass FROM pg_inherits WHERE inhrelid = oid ORDER BY inhseqno),
                  -- A dump gives a child its parent's order of columns.
                  ARRAY(SELECT attname FROM pg_attribute WHERE attrelid = oid AND attnum > 0 AND NOT attisdropped
                        AND oid NOT IN (SELECT inhrelid FROM pg_inherits) ORDER BY attnum),
                  (SELECT (seqtypid::regtype, seqstart, seqincrement, seqmin, seqmax, seqcache, seqcycle)
                   FROM pg_sequence WHERE seqrelid = oid),
                  (SELECT pg_describe_object(refclassid, refobjid, refobjsubid) FROM pg_depend
                   WHERE relkind = 'S' AND (classid, objid, deptype) = ('pg_class'::regclass::oid, oid, 'a') AND refobjsubid > 0),
                  (SELECT (srvname, ftoptions) FROM pg_foreign_table JOIN pg_foreign_server s ON s.oid = ftserver
                   WHERE ftrelid = relation.oid)),
        CASE WHEN relkind IN ('v', 'm') THEN pg_get_viewdef(oid) END, NULL, relowner,
        coalesce(relacl, acldefault(CASE relkind WHEN 'S' THEN 's' ELSE 'r' END::"char", relowner))
    FROM relation WHERE relkind NOT IN ('i', 'I', 'c')
    UNION ALL
    SELECT 'pg_class'::regclass, indexrelid, 0,
        concat_ws(' ', indrelid::regclass, indisunique, to_jsonb(i)->>'indnullsnotdistinct' = 'true' OR NULL, indoption,
                  ARRAY(SELECT (opcname, (SELECT amname FROM pg_am WHERE oid = opcmethod),
                                (SELECT collname FROM pg_collation WHERE oid = indcollation[n - 1]))
                        FROM unnest(indclass) WITH ORDINALITY _(class, n) JOIN pg_opclass ON oid = class ORDER BY n),
                  ARRAY(SELECT attname FROM unnest(indkey) WITH ORDINALITY _(key, n)
                        LEFT JOIN pg_attribute ON (attrelid, attnum) = (indrelid, key) ORDER BY n)),
        format('SELECT ROW(%s)::text, %s AS filter FROM %s', pg_get_expr(indexprs, indrelid),
               coalesce(pg_get_expr(indpred, indrelid), 'true'), indrelid::regclass), NULL, NULL, NULL
    FROM pg_index i WHERE indisvalid AND indrelid IN (SELECT oid FROM relation)
    UNION ALL
    SELECT 'pg_class'::regclass, attrelid, attnum,
        concat_ws(' ', format_type(atttypid, atttypmod), attnotnull,
                  -- From version 17 on, a partition's column has its parent's identity.
                  attidentity <> '' AND NOT relispartition, attgenerated, attfdwoptions,
                  (SELECT collname FROM pg_collation WHERE oid = attcollation)),
        (SELECT format('SELECT %s FROM %s', pg_get_expr(adbin, adrelid), adrelid::regclass)
         FROM pg_attrdef WHERE (adrelid, adnum) = (attrelid, attnum)), NULL, NULL, attacl
    FROM pg_attribute JOIN relation ON oid = attrelid
    WHERE attnum > 0 AND NOT attisdropped AND relkind NOT IN ('i', 'I', 'S')
    UNION ALL
    SELECT tableoid, oid, 0,
        -- An exclusion's expressions are its index's.
        CASE WHEN contype IN ('c', 'x')
             THEN concat_ws(' ', contype, convalidated, connoinherit, condeferrable, condeferred, conexclop::regoperator[])
             ELSE pg_get_constraintdef(oid) END,
        'SELECT ' || pg_get_expr(conbin, conrelid) || ' FROM ' || CASE contypid WHEN 0 THEN conrelid::regclass::text
            ELSE (SELECT format('(SELECT NULL::%s AS value) it', typbasetype::regtype) FROM pg_type WHERE oid = contypid) END,
        NULL, NULL, NULL
    FROM pg_constraint WHERE contype NOT IN ('n', 't') AND coninhcount = 0 AND conparentid = 0
        AND (conrelid IN (SELECT oid FROM relation)
             OR contypid <> 0 AND connamespace IN (TABLE namespace)
                AND ('pg_type'::regclass::oid, contypid) NOT IN (TABLE of_extension))
    UNION ALL
    -- One that is enabled for replicas must be disabled in the group during the move.
    SELECT tableoid, oid, 0, concat_ws(' ', tgenabled = 'O', regexp_replace(text, ' WHEN \(.*\) EXECUTE ', ' EXECUTE ')),
        'SELECT ' || substring(text FROM ' WHEN (\(.*\)) EXECUTE ') || format(' FROM %s old, %1$s new', tgrelid::regclass),
        NULL, NULL, NULL
    FROM pg_trigger, pg_get_triggerdef(oid) text WHERE NOT tgisinternal AND tgrelid IN (SELECT oid FROM relation)
        AND tgfoid IS DISTINCT FROM to_regproc('interlock_move.note_write')
    UNION ALL
    SELECT tableoid, oid, 0, (ev_enabled = 'O')::text, NULL,
        regexp_replace(pg_get_ruledef(oid), 'CREATE', 'CREATE OR REPLACE'), NULL, NULL
    FROM pg_rewrite WHERE rulename <> '_RETURN' AND ev_class IN (SELECT oid FROM relation)
    UNION ALL
    SELECT tableoid, oid, 0,
        concat_ws(' ', polcmd, polpermissive, ARRAY(SELECT it::regrole::text COLLATE "C" FROM unnest(polroles) it ORDER BY 1)),
        format('SELECT %s AS sees, %s AS writes FROM %s', coalesce(pg_get_expr(polqual, polrelid), 'NULL'),
               coalesce(pg_get_expr(polwithcheck, polrelid), 'NULL'), polrelid::regclass), NULL, NULL, NULL
    FROM pg_policy WHERE polrelid IN (SELECT oid FROM relation)
    UNION ALL
    SELECT tableoid, oid, 0,
        concat_ws(' ', prosecdef, provolatile, proparallel, proconfig, prosrc,
                  (SELECT (aggkind, aggtransfn, aggfinalfn, aggcombinefn, aggserialfn, aggdeserialfn, aggmtransfn, aggminvtransfn,
                           aggmfinalfn, aggsortop::regoperator, aggtranstype::regtype, agginitval, aggminitval)
                   FROM pg_aggregate WHERE aggfnoid = oid)),
        NULL, CASE WHEN prokind <> 'a' THEN pg_get_functiondef(oid) END, proowner, coalesce(proacl, acldefault('f', proowner))
    FROM pg_proc WHERE pronamespace IN (TABLE namespace)
        AND NOT EXISTS (SELECT FROM pg_depend WHERE (classid, objid, deptype) = (pg_proc.tableoid, oid, 'i'))
    UNION ALL
    SELECT tableoid, oid, 0,
        concat_ws(' ', typtype, format_type(typbasetype, typtypmod), typnotnull, typinput, typoutput,
                  (SELECT collname FROM pg_collation WHERE oid = typcollation),
                  (SELECT (rngsubtype::regtype, rngcanonical, rngsubdiff) FROM pg_range WHERE rngtypid = t.oid),
                  ARRAY(SELECT attname FROM pg_attribute WHERE attrelid = typrelid AND NOT attisdropped ORDER BY attnum),
                  ARRAY(SELECT enumlabel FROM pg_enum WHERE enumtypid = t.oid ORDER BY enumsortorder)),
        'SELECT ' || pg_get_expr(typdefaultbin, 0), NULL, typowner, coalesce(typacl, acldefault('T', typowner))
    FROM pg_type t WHERE typnamespace IN (TABLE namespace) AND typtype <> 'm'
        AND NOT EXISTS (SELECT FROM pg_depend WHERE (classid, objid, deptype) = (t.tableoid, t.oid, 'i'))
    UNION ALL
    SELECT tableoid, oid, 0, pg_get_statisticsobjdef(oid), NULL, NULL, stxowner, NULL FROM pg_statistic_ext
    WHERE stxnamespace IN (TABLE namespace)
    UNION ALL
    SELECT tableoid, oid, 0, '', NULL, NULL, defaclrole, defaclacl FROM pg_default_acl
    UNION ALL
    -- The rarer kinds, as far as they have not come with PostgreSQL.
    SELECT class, id, 0, form, NULL, NULL, owner, privileges FROM (
        SELECT tableoid, oid, (oprcode, oprcom::regoperator, oprnegate::regoperator, oprcanmerge, oprcanhash)::text, oprowner,
               NULL::aclitem[] FROM pg_operator
        UNION ALL SELECT tableoid, oid, (castfunc::regprocedure, castcontext, castmethod)::text, NULL, NULL FROM pg_cast
            WHERE NOT EXISTS (SELECT FROM pg_depend WHERE (classid, objid, deptype) = (pg_cast.tableoid, oid, 'i'))
        UNION ALL SELECT tableoid, oid, concat_ws(' ', collprovider, collisdeterministic, it->>'collicurules',
                coalesce(it->>'colllocale', it->>'colliculocale', collcollate)), collowner, NULL
            FROM pg_collation c, to_jsonb(c) it WHERE collnamespace IN (TABLE namespace)
        UNION ALL SELECT tableoid, oid, (conproc, condefault)::text, conowner, NULL FROM pg_conversion
        UNION ALL SELECT tableoid, oid, (opcintype::regtype, opcdefault)::text, opcowner, NULL FROM pg_opclass
        UNION ALL SELECT tableoid, oid, concat(
                ARRAY(SELECT (amopstrategy, amopopr::regoperator)::text COLLATE "C" FROM pg_amop WHERE amopfamily = f.oid ORDER BY 1),
                ARRAY(SELECT (amprocnum, amproc::regprocedure)::text COLLATE "C" FROM pg_amproc WHERE amprocfamily = f.oid ORDER BY 1)),
            opfowner, NULL FROM pg_opfamily f
        UNION ALL SELECT tableoid, oid, ARRAY(SELECT (maptokentype, mapdict::regdictionary) FROM pg_ts_config_map
                WHERE mapcfg = oid ORDER BY maptokentype, mapseqno)::text, cfgowner, NULL FROM pg_ts_config
        UNION ALL SELECT tableoid, oid, concat((SELECT tmplname FROM pg_ts_template WHERE oid = dicttemplate), dictinitoption),
            dictowner, NULL FROM pg_ts_dict
        UNION ALL SELECT tableoid, oid, (prsstart, prstoken)::text, NULL, NULL FROM pg_ts_parser
        UNION ALL SELECT tableoid, oid, (tmplinit, tmpllexize)::text, NULL, NULL FROM pg_ts_template
        UNION ALL SELECT tableoid, oid, (trffromsql, trftosql)::text, NULL, NULL FROM pg_transform
        UNION ALL SELECT tableoid, oid, amhandler::text, NULL, NULL FROM pg_am
        UNION ALL SELECT tableoid, oid, lanplcallfoid::regproc::text, lanowner, lanacl FROM pg_language
        UNION ALL SELECT tableoid, oid, (evtevent, evtfoid::regproc, evtenabled, evttags)::text, evtowner, NULL FROM pg_event_trigger
            WHERE evtfoid IS DISTINCT FROM to_regproc('interlock_move.note_schema_change')
        UNION ALL SELECT tableoid, oid, (fdwhandler::regproc, fdwoptions)::text, fdwowner, fdwacl FROM pg_foreign_data_wrapper
        UNION ALL SELECT tableoid, oid, concat(srvoptions,
                ARRAY(SELECT usename FROM pg_user_mappings WHERE srvid = oid ORDER BY 1)), srvowner,
            coalesce(srvacl, acldefault('S', srvowner)) FROM pg_foreign_server
    ) rare(class, id, form, owner, privileges) WHERE id >= 16384)
SELECT 'the ' || it.type || ' ' || it.identity,
    concat_ws(' ', form,
        -- Whoever has restored the dump owns what a superuser did.
        (SELECT 'of ' || rolname FROM role WHERE oid = owner),
        ARRAY(SELECT DISTINCT concat_ws(' ', grantee::regrole, privilege_type, is_grantable) COLLATE "C"
              FROM aclexplode(privileges)
              WHERE privilege_type <> 'MAINTAIN'
                AND (grantee = 0 OR grantee IN (SELECT oid FROM role)
                     OR pg_get_userbyid(grantee) ~ '^pg_' AND pg_get_userbyid(grantee) <> 'pg_database_owner')
              ORDER BY 1),
        (SELECT description FROM pg_description WHERE (classoid, objoid, objsubid) = (class, id, part)
         AND it.type <> 'extension' AND it.identity <> 'public')),
    coalesce(query, replacement),
    coalesce('CREATE TEMPORARY VIEW probe AS ' || query || '; SELECT pg_get_viewdef(''pg_temp.probe'')',
             replacement || format(
                 '; SELECT %s(objid) FROM pg_get_object_address(%L, %L, %L)',
                 CASE it.type WHEN 'rule' THEN 'pg_get_ruledef' ELSE 'pg_get_functiondef' END,
                 address.type, address.object_names, address.object_args))
FROM object CROSS JOIN pg_identify_object(class, id, part) it
    LEFT JOIN LATERAL (SELECT * FROM pg_identify_object_as_address(class, id, part) WHERE replacement IS NOT NULL) address ON true
WHERE (class, id) NOT IN (TABLE of_extension) AND it.schema IS DISTINCT FROM 'interlock'
UNION ALL
SELECT format('the role %I', rolname),
    concat((rolsuper, rolinherit, rolcreaterole, rolcreatedb, rolcanlogin, rolreplication, rolbypassrls, rolconnlimit, rolvaliduntil),
           -- Before version 16, a membership has neither of the last two options.
           ARRAY(SELECT (roleid::regrole, bool_or(admin_option), bool_or(coalesce((it->'inherit_option')::bool, rolinherit)),
                         bool_or(coalesce((it->'set_option')::bool, true)))::text COLLATE "C"
                 FROM pg_auth_members m, to_jsonb(m) it WHERE member = role.oid GROUP BY roleid ORDER BY 1)), NULL, NULL
FROM role
UNION ALL
(SELECT DISTINCT ON (rolname, name) format('the setting %s of the role %I', name, rolname), setting, NULL, NULL
 FROM pg_db_role_setting JOIN pg_roles r ON r.oid = setrole, unnest(setconfig) setting, split_part(setting, '=', 1) name
 WHERE setdatabase IN (0, (SELECT oid FROM pg_database WHERE datname = current_database())) AND rolname::text = ANY ($1)
   AND rolname <> 'interlock_system'
 ORDER BY rolname, name, setdatabase DESC)
