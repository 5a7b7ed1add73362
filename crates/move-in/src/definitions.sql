-- A name and a form for each object. $1 are the group's roles, $2 its superusers, and $3 says whether both sides have
-- one major version. Otherwise they print expressions differently, and those are left out.
WITH namespace AS (
    SELECT oid FROM pg_namespace WHERE nspname !~ '^pg_' AND nspname NOT IN ('information_schema', 'interlock')),
of_extension AS (SELECT classid, objid FROM pg_depend WHERE deptype = 'e'),
relation AS (
    SELECT * FROM pg_class WHERE relnamespace IN (TABLE namespace)
    AND ('pg_class'::regclass::oid, oid) NOT IN (TABLE of_extension)),
object(class, id, part, form, expression, owner, privileges) AS (
    SELECT tableoid, oid, 0, '', NULL::text, NULL::oid, NULL::aclitem[] FROM pg_extension WHERE extname <> 'interlock'
    UNION ALL
    SELECT 'pg_class'::regclass, oid, 0,
        concat_ws(' ', relrowsecurity, relforcerowsecurity,
                  (SELECT (seqincrement, seqmin, seqmax, seqcycle) FROM pg_sequence WHERE seqrelid = oid)),
        CASE WHEN relkind IN ('v', 'm') THEN pg_get_viewdef(oid) END, relowner, relacl
    FROM relation WHERE relkind NOT IN ('i', 'I', 'c')
    UNION ALL
    SELECT 'pg_class'::regclass, indexrelid, 0, concat_ws(' ', indisunique, indnatts, indpred IS NULL),
        substring(pg_get_indexdef(indexrelid) FROM ' USING .*'), NULL, NULL
    FROM pg_index WHERE indisvalid AND indrelid IN (SELECT oid FROM relation)
    UNION ALL
    SELECT 'pg_class'::regclass, attrelid, attnum,
        concat_ws(' ', format_type(atttypid, atttypmod), attnotnull, atthasdef,
                  (SELECT collname FROM pg_collation WHERE oid = attcollation)),
        (SELECT pg_get_expr(adbin, adrelid) FROM pg_attrdef WHERE (adrelid, adnum) = (attrelid, attnum)), relowner, attacl
    FROM pg_attribute JOIN relation ON oid = attrelid
    WHERE attnum > 0 AND NOT attisdropped AND relkind NOT IN ('i', 'I', 'S')
    UNION ALL
    SELECT tableoid, oid, 0, concat_ws(' ', contype, confupdtype, confdeltype), pg_get_constraintdef(oid), NULL, NULL
    FROM pg_constraint WHERE contype <> 'n' AND coninhcount = 0 AND conparentid = 0
        AND (conrelid IN (SELECT oid FROM relation)
             OR contypid <> 0 AND connamespace IN (TABLE namespace)
                AND ('pg_type'::regclass::oid, contypid) NOT IN (TABLE of_extension))
    UNION ALL
    SELECT tableoid, oid, 0, tgfoid::regprocedure::text, pg_get_triggerdef(oid), NULL, NULL
    FROM pg_trigger WHERE NOT tgisinternal AND tgrelid IN (SELECT oid FROM relation)
    UNION ALL
    SELECT tableoid, oid, 0, ev_type::text, pg_get_ruledef(oid), NULL, NULL
    FROM pg_rewrite WHERE rulename <> '_RETURN' AND ev_class IN (SELECT oid FROM relation)
    UNION ALL
    SELECT tableoid, oid, 0,
        concat_ws(' ', polcmd, polpermissive, ARRAY(SELECT it::regrole::text COLLATE "C" FROM unnest(polroles) it ORDER BY 1)),
        concat(pg_get_expr(polqual, polrelid), ' CHECK ', pg_get_expr(polwithcheck, polrelid)), NULL, NULL
    FROM pg_policy WHERE polrelid IN (SELECT oid FROM relation)
    UNION ALL
    SELECT tableoid, oid, 0, concat_ws(' ', prosecdef, provolatile, proconfig, prosrc),
        CASE WHEN prokind <> 'a' THEN pg_get_functiondef(oid) END, proowner, coalesce(proacl, acldefault('f', proowner))
    FROM pg_proc WHERE pronamespace IN (TABLE namespace)
        AND NOT EXISTS (SELECT FROM pg_depend WHERE (classid, objid, deptype) = (pg_proc.tableoid, oid, 'i'))
    UNION ALL
    SELECT tableoid, oid, 0, ARRAY(SELECT enumlabel FROM pg_enum WHERE enumtypid = t.oid ORDER BY enumsortorder)::text,
        NULL, NULL, NULL
    FROM pg_type t WHERE typtype IN ('d', 'e', 'r') AND typnamespace IN (TABLE namespace))
SELECT 'the ' || it.type || ' ' || it.identity,
    concat_ws(' ', form,
        -- A dump and a restore can add, drop and move casts and parentheses.
        CASE WHEN $3 THEN regexp_replace(expression,
            '::("[^"]*"|[[:alnum:]_.])+( varying| precision)?(\([0-9,]+\))?( with(out)? time zone)?(\[\])?|[()[:space:]]',
            '', 'g') END,
        -- A restore may give an object to a superuser.
        ARRAY(SELECT DISTINCT concat_ws(' ', grantee::regrole, privilege_type, is_grantable) COLLATE "C"
              FROM aclexplode(privileges)
              WHERE grantee <> owner AND pg_get_userbyid(grantee)::text <> ALL ($2) AND privilege_type <> 'MAINTAIN'
              ORDER BY 1))
FROM object, pg_identify_object(class, id, part) it WHERE (class, id) NOT IN (TABLE of_extension)
UNION ALL
(SELECT DISTINCT ON (rolname, name) format('the setting %s of the role %I', name, rolname), setting
 FROM pg_db_role_setting JOIN pg_roles r ON r.oid = setrole, unnest(setconfig) setting, split_part(setting, '=', 1) name
 WHERE setdatabase IN (0, (SELECT oid FROM pg_database WHERE datname = current_database())) AND rolname::text = ANY ($1)
 ORDER BY rolname, name, setdatabase DESC)
ORDER BY 1
