-- Describes the table $1[1] as JSON, in the shape of interlock_feed::table::Table.
WITH line AS (
    SELECT level, c.oid, relnamespace, relname, relkind, relreplident
    FROM (SELECT $1[1], 0 UNION SELECT relid::oid, number - 1
          FROM pg_partition_ancestors($1[1]) WITH ORDINALITY _(relid, number)) _(relid, level)
    JOIN pg_class c ON c.oid = relid
), published AS (
    SELECT target.level, json_build_object(
        'name', pubname,
        'level', target.level,
        'actions', array_remove(ARRAY[
            CASE WHEN pubinsert THEN 'Insert' END, CASE WHEN pubupdate THEN 'Update' END,
            CASE WHEN pubdelete THEN 'Delete' END, CASE WHEN pubtruncate THEN 'Truncate' END], NULL),
        -- A generated column is sent only if it is listed, which PostgreSQL allows from 18 on.
        'columns', coalesce(prattrs::int2[], CASE to_json(p)->>'pubgencols' WHEN 's' THEN ARRAY(
            SELECT attnum FROM pg_attribute
            WHERE attrelid = target.oid AND attnum > 0 AND NOT attisdropped AND attgenerated <> 'v') END),
        -- A filter may use only built-in types, collations and functions, so it outlives its table.
        'filter', CASE WHEN prqual IS NOT NULL AND NOT target.relnamespace = ANY (schemas) THEN (
            SELECT format('SELECT (%s) IS TRUE FROM (SELECT %s) _', pg_get_expr(prqual, prrelid), string_agg(
                format('$1[%s]::%s %s AS %I', place, format_type(atttypid, atttypmod),
                       'COLLATE ' || nullif(attcollation, 0)::regcollation, attname), ', '))
            FROM (SELECT *, row_number() OVER (ORDER BY attnum) AS place FROM pg_attribute
                  WHERE attrelid = prrelid AND attnum > 0 AND NOT attisdropped) _
            WHERE strpos(prqual::text, format(':varattno %s ', attnum)) > 0) END) AS publication
    FROM pg_publication p
    CROSS JOIN LATERAL (
        SELECT ARRAY(SELECT pnnspid FROM pg_publication_namespace WHERE pnpubid = p.oid)) _(schemas)
    CROSS JOIN LATERAL (
        SELECT max(level) FROM line
        WHERE puballtables OR relnamespace = ANY (schemas)
           OR EXISTS (SELECT FROM pg_publication_rel WHERE (prrelid, prpubid) = (line.oid, p.oid))) top(level)
    JOIN line target ON target.level = top.level * pubviaroot::int AND (pubviaroot OR target.relkind = 'r')
    LEFT JOIN pg_publication_rel ON (prrelid, prpubid) = (target.oid, p.oid)
), described AS (
    SELECT level, json_build_object(
        'oid', line.oid::int8,
        'schema', (SELECT nspname FROM pg_namespace n WHERE n.oid = relnamespace),
        'name', relname,
        'identity', ascii(relreplident::text),
        'columns', ARRAY(
            SELECT json_build_object(
                'name', attname,
                'number', attnum,
                'type_oid', atttypid::int8,
                'type_modifier', atttypmod,
                -- One with very many nodes is left out. Printing it could overflow the stack, and so fail the commit.
                'default', (SELECT pg_get_expr(adbin, 0) FROM pg_attrdef
                            WHERE (adrelid, adnum) = (attrelid, attnum) AND attgenerated = ''
                              AND cardinality(string_to_array(adbin::text, '{')) < 1000),
                'is_identity', relreplident = 'f' OR is_chosen IS TRUE OR relreplident = 'd' AND is_primary IS TRUE,
                'is_primary', is_primary IS TRUE,
                'is_required', attnotnull,
                'is_generated', attgenerated <> '')
            FROM pg_attribute, LATERAL (
                SELECT bool_or(indisprimary), bool_or(indisreplident) FROM pg_index
                WHERE indrelid = attrelid AND indimmediate AND attnum = ANY (indkey[:indnkeyatts - 1])
            ) _(is_primary, is_chosen)
            WHERE attrelid = line.oid AND attnum > 0 AND NOT attisdropped ORDER BY attnum)) AS relation
    FROM line WHERE level <= (SELECT coalesce(max(level), 0) FROM published)
)
SELECT json_build_object(
    'relation', (SELECT relation FROM described WHERE level = 0),
    'ancestors', ARRAY(SELECT relation FROM described WHERE level > 0 ORDER BY level),
    'publications', ARRAY(SELECT publication FROM published))
