-- One row of JSON for each object that the grammar can pick. It takes no lock on a user's table.
WITH RECURSIVE space AS (
    SELECT oid, nspname, nspowner FROM pg_namespace
    WHERE nspname !~ '^(pg_|information_schema$|interlock$|oracle$)'
), relation AS (
    SELECT c.*, format('%I.%I', nspname, relname) AS name, nspname = 'fixed' AS is_fixed
    FROM pg_class c JOIN space n ON n.oid = relnamespace
    WHERE c.oid NOT IN (SELECT objid FROM pg_depend WHERE deptype = 'e' AND classid = 'pg_class'::regclass)
), own_type AS (
    SELECT t.*, t.oid IN (SELECT objid FROM pg_depend WHERE deptype = 'e') AS is_contrib
    FROM pg_type t JOIN space n ON n.oid = typnamespace
    WHERE (typelem = 0 OR typtype = 'd')
        AND (typrelid = 0 OR typrelid IN (SELECT oid FROM relation WHERE relkind = 'c'))
), unwrapped (oid, base) AS (
    SELECT oid, oid FROM pg_type WHERE typtype <> 'd'
        AND (oid IN (SELECT atttypid FROM pg_attribute WHERE attrelid IN (SELECT oid FROM relation))
             OR oid IN (SELECT oid FROM own_type UNION ALL SELECT typbasetype FROM own_type))
  UNION ALL
    SELECT d.oid, u.base FROM unwrapped u JOIN own_type d ON d.typbasetype = u.oid
), typed AS (
    -- The tags that choose a rule for a value: the type under any domains, and then its families.
    SELECT u.oid, format_type(coalesce(e.oid, b.oid), NULL) AS base, ARRAY[
        b.typname::text,
        CASE coalesce(e.typtype, b.typtype) WHEN 'e' THEN 'enum' WHEN 'c' THEN 'composite'
            WHEN 'r' THEN 'range' END || CASE WHEN e.oid IS NULL THEN '' ELSE '_array' END,
        CASE WHEN b.typname IN ('int2', 'int4', 'int8') THEN 'integer'
            WHEN b.typname IN ('text', 'varchar', 'bpchar', 'name', 'citext') THEN 'string'
            WHEN e.oid IS NOT NULL THEN 'array' END,
        CASE WHEN b.typcategory <> 'G' AND b.typname NOT IN ('json', 'xml', 'aclitem', 'jsonpath')
            THEN 'ordered' END,
        'any'] AS tags
    FROM unwrapped u JOIN pg_type b ON b.oid = u.base
    LEFT JOIN pg_type e ON e.oid = b.typelem AND b.typcategory = 'A'
), object (place, name, tags, owner, attributes) AS (
    SELECT 0, name, ARRAY[
        CASE relkind WHEN 'v' THEN 'view' WHEN 'm' THEN 'matview' WHEN 'S' THEN 'sequence' ELSE 'table' END,
        CASE WHEN relkind = 'p' THEN 'partitioned' END,
        (SELECT CASE partstrat WHEN 'l' THEN 'by_list' WHEN 'r' THEN 'by_range' ELSE 'by_hash' END
         FROM pg_partitioned_table WHERE partrelid = r.oid),
        CASE WHEN relispartition THEN 'partition' WHEN parent IS NOT NULL THEN 'child' END,
        CASE WHEN relrowsecurity THEN 'secured' END,
        CASE WHEN is_fixed THEN 'fixed' END],
        CASE WHEN NOT is_fixed THEN relowner END, json_build_object('parent', parent)
    FROM relation r
    LEFT JOIN LATERAL (SELECT min(inhparent::regclass::text) FROM pg_inherits WHERE inhrelid = r.oid) i (parent) ON true
    WHERE relkind IN ('r', 'p', 'v', 'm', 'S')
  UNION ALL
    SELECT attnum, quote_ident(attname), ARRAY[
        CASE WHEN relkind = 'c' THEN 'field' ELSE 'column' END,
        CASE WHEN attgenerated = '' AND attidentity <> 'a' THEN 'writable' END,
        CASE WHEN attgenerated <> '' THEN 'generated' WHEN attidentity <> '' THEN 'identity' END,
        CASE WHEN attinhcount = 0 THEN 'local' END,
        CASE WHEN attname ~ '^lie_' THEN 'loose' END,
        CASE WHEN attlen = -1 THEN 'toastable' END,
        CASE WHEN attcollation <> 0 THEN 'collatable' END,
        CASE WHEN EXISTS (SELECT FROM pg_partitioned_table WHERE partrelid = r.oid AND partattrs[0] = attnum)
            THEN 'partition_key' END,
        CASE WHEN EXISTS (SELECT FROM pg_index WHERE indrelid = r.oid AND indisunique AND indimmediate
                          AND indnkeyatts = 1 AND indkey[0] = attnum AND indpred IS NULL) THEN 'unique' END,
        CASE WHEN EXISTS (SELECT FROM pg_constraint WHERE contype = 'f' AND (conrelid = r.oid AND attnum = ANY (conkey)
                          OR confrelid = r.oid AND attnum = ANY (confkey))) THEN 'linked' END,
        CASE WHEN k.confrelid IS NOT NULL THEN 'reference' END,
        CASE WHEN attnotnull THEN 'required' END] || t.tags,
        relowner, json_build_object('parent', r.name, 'type', format_type(atttypid, atttypmod), 'base', base,
            'target', k.confrelid::regclass::text, 'key', k.key)
    FROM pg_attribute JOIN relation r ON r.oid = attrelid JOIN typed t ON t.oid = atttypid
    LEFT JOIN LATERAL (
        SELECT confrelid, (SELECT quote_ident(f.attname) FROM pg_attribute f
                           WHERE (f.attrelid, f.attnum) = (confrelid, confkey[1])) AS key
        FROM pg_constraint WHERE conrelid = r.oid AND contype = 'f' AND conkey[1] = attnum LIMIT 1) k ON true
    WHERE attnum > 0 AND NOT attisdropped AND relkind IN ('r', 'p', 'v', 'm', 'c')
  UNION ALL
    SELECT 0, i.name, ARRAY['index', (SELECT amname::text FROM pg_am WHERE oid = i.relam),
        CASE WHEN indisunique THEN 'unique' END, CASE WHEN indpred IS NOT NULL THEN 'partial' END,
        CASE WHEN i.relispartition OR indisexclusion OR i.oid IN (SELECT conindid FROM pg_constraint) THEN 'needed' END],
        CASE WHEN NOT i.is_fixed THEN i.relowner END,
        json_build_object('parent', indrelid::regclass::text, 'bare', quote_ident(i.relname))
    FROM pg_index JOIN relation i ON i.oid = indexrelid
  UNION ALL
    SELECT 0, quote_ident(conname), ARRAY['constraint',
        CASE WHEN contype IN ('p', 'u') AND NOT condeferrable THEN 'arbiter' WHEN contype = 'f' THEN 'foreign' END,
        CASE WHEN contype <> 'f' AND condeferrable THEN 'deferrable' END,
        CASE WHEN NOT convalidated THEN 'unvalidated' END, CASE WHEN conislocal THEN 'local' END],
        NULL, json_build_object('parent', CASE WHEN conrelid = 0 THEN contypid::regtype::text ELSE conrelid::regclass::text END)
    FROM pg_constraint JOIN space n ON n.oid = connamespace WHERE contype <> 't'
  UNION ALL
    SELECT 0, quote_ident(part), ARRAY[kind], relowner, json_build_object('parent', name)
    FROM (SELECT 'trigger', tgname, tgrelid FROM pg_trigger WHERE NOT tgisinternal
          UNION ALL SELECT 'policy', polname, polrelid FROM pg_policy
          UNION ALL SELECT 'rule', rulename, ev_class FROM pg_rewrite WHERE ev_type <> '1') p (kind, part, owner)
    JOIN relation r ON r.oid = owner
  UNION ALL
    SELECT 0, format_type(o.oid, NULL), ARRAY[CASE WHEN is_contrib THEN 'contrib' WHEN typname ~ '^lie_' THEN 'loose_type' ELSE 'type' END,
        CASE WHEN typtype = 'd' THEN 'domain' END] || t.tags,
        typowner, json_build_object('type', format_type(o.oid, NULL), 'base', base)
    FROM own_type o JOIN typed t ON t.oid = o.oid
    WHERE typtype <> 'm' AND (NOT is_contrib OR typname IN ('citext', 'hstore', 'ltree', 'cube', 'seg', 'isbn13'))
  UNION ALL
    SELECT 0, quote_literal(enumlabel), '{label}', NULL, json_build_object('parent', format_type(enumtypid, NULL))
    FROM pg_enum
  UNION ALL
    -- A function's name begins with what it is good for.
    SELECT 0, format('%I.%I', nspname, proname), ARRAY['function', split_part(proname, '_', 1)], proowner, '{}'
    FROM pg_proc JOIN space n ON n.oid = pronamespace WHERE proname ~ '^(pure|lie|volatile|fire|procedure)_'
  UNION ALL
    SELECT 0, format('%I.%I', nspname, name), ARRAY[kind], owner, '{}'
    FROM (SELECT 'collation', collname, collnamespace, collowner FROM pg_collation
          UNION ALL SELECT 'statistics', stxname, stxnamespace, stxowner FROM pg_statistic_ext
          UNION ALL SELECT 'configuration', cfgname, cfgnamespace, cfgowner FROM pg_ts_config
         ) o (kind, name, space, owner)
    JOIN space n ON n.oid = space
  UNION ALL
    SELECT 0, quote_ident(nspname), '{schema}', nspowner, '{}' FROM space WHERE nspname NOT IN ('public', 'fixed')
  UNION ALL
    SELECT 0, quote_ident(extname), ARRAY['extension', extname::text], extowner, '{}'
    FROM pg_extension WHERE extname NOT IN ('plpgsql', 'amcheck', 'interlock')
  UNION ALL
    SELECT 0, quote_ident(rolname), ARRAY['role', CASE WHEN rolname ~ '^guest' THEN 'guest' END], oid, '{}'
    FROM pg_roles WHERE rolname ~ '^(guest|app$|clerk$|partner$)'
)
SELECT json_strip_nulls(json_build_object(
    'name', name, 'tags', array_remove(tags, NULL), 'attributes', attributes,
    'owners', ARRAY(SELECT login FROM unnest('{app,clerk,partner}'::name[]) login WHERE pg_has_role(login, owner, 'USAGE'))))
FROM object WHERE name IS NOT NULL ORDER BY place, name, attributes->>'parent'
