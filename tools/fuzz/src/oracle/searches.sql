-- For each index that amcheck cannot read: its name, and a query that looks up some of its table's
-- own values, and counts what it finds.
SELECT indexrelid::regclass, format(
    'SELECT count(*) FROM (SELECT %1$s AS wanted FROM ONLY %2$s ORDER BY ctid DESC LIMIT 40) w, '
    'LATERAL (SELECT FROM ONLY %2$s WHERE (%1$s) %3$s OPERATOR(%4$s.%5$s) wanted AND %6$s OFFSET 0) found',
    pg_get_indexdef(indexrelid, 1, false), indrelid::regclass,
    'COLLATE ' || nullif(indcollation[0], 0)::regcollation,
    oprnamespace::regnamespace, oprname, coalesce(pg_get_expr(indpred, indrelid), 'true'))
FROM pg_index JOIN oracle.relation r ON r.oid = indrelid JOIN pg_opclass c ON c.oid = indclass[0], LATERAL (
    SELECT oprnamespace, oprname FROM pg_amop JOIN pg_operator o ON o.oid = amopopr
    WHERE (amopfamily, amoplefttype, amoprighttype) = (opcfamily, opcintype, opcintype)
        AND oprname IN ('=', '&&', '~=', '@>')
    ORDER BY oprname LIMIT 1) o
WHERE indisvalid AND relkind <> 'p' AND relispopulated AND opcmethod <> (SELECT oid FROM pg_am WHERE amname = 'btree')
    -- In plain PostgreSQL too, these operator classes ignore that such a collation has equal spellings.
    AND NOT (indcollation[0] IN (SELECT oid FROM pg_collation WHERE NOT collisdeterministic)
             AND ((SELECT amname FROM pg_am WHERE oid = opcmethod), opcname) IN (
                 ('spgist', 'text_ops'), ('hash', 'name_ops'), ('gin', 'gin_trgm_ops'), ('gist', 'gist_trgm_ops')))
