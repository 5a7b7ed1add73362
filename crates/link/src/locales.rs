//! The query by which a member and its extension learn which locales the database depends on.

use std::ffi::CStr;

/// Lists what the database needs of this machine's C library and ICU: a sort order, or the case and
/// the classes of characters. And of its time zone data: the rules of each zone that a key names.
///
/// | Column | Meaning |
/// |---|---|
/// | `name` | Says which of those, and of which locale, in words that are the same on every member |
/// | `fingerprint` | The library's version, and a hash of its answers |
/// | `is_stale` | PostgreSQL has noted another version of the library for this collation |
/// | `collation_oid` | The collation |
///
/// Rows are read as JSON because their columns differ between major versions. Characters count
/// only if a key may depend on them, or each new version of Unicode would set members apart.
pub const LOCALES_IN_USE_SQL: &CStr = cr#"
    WITH keys (collations, classes, expressions, tree, predicate, relation) AS (
        SELECT indcollation::oid[], indclass::oid[], concat(indexprs, indpred),
               indexprs, indpred, indrelid
        FROM pg_index WHERE indexrelid >= 16384
        UNION ALL
        SELECT partcollation::oid[], partclass::oid[], partexprs::text, partexprs, NULL, partrelid
        FROM pg_partitioned_table
    ), characters (count) AS (
        SELECT EXISTS (SELECT FROM keys WHERE expressions ~ ':inputcollid [1-9]'
                                           OR 0 <> ANY (collations) AND 16384 <= ANY (classes))
            OR EXISTS (SELECT FROM pg_type WHERE typname = 'citext')
    ), used (oid, whose, provider, lc_collate, lc_ctype, locale, rules, noted, actual) AS (
        SELECT 100::oid, 'the database''s ', datlocprovider, datcollate, datctype,
               coalesce(it ->> 'datlocale', it ->> 'daticulocale'), it ->> 'daticurules',
               datcollversion, pg_database_collation_actual_version(oid)
        FROM pg_database d, to_jsonb(d) it WHERE datname = current_database()
        UNION ALL
        SELECT oid, '', collprovider, collcollate, collctype,
               coalesce(it ->> 'colllocale', it ->> 'colliculocale'), it ->> 'collicurules',
               collversion, pg_collation_actual_version(oid)
        FROM pg_collation c, to_jsonb(c) it
        WHERE oid <> 100 AND oid = ANY (ARRAY(
            SELECT refobjid FROM pg_depend WHERE refclassid = 'pg_collation'::regclass
            UNION SELECT unnest(collations) FROM keys))
    )
    SELECT format('%s of %s%s locale "%s"', aspect, whose,
                  CASE provider WHEN 'c' THEN 'libc' WHEN 'i' THEN 'ICU' ELSE 'builtin' END,
                  concat_ws(', ', locale, lc, rules)) AS name,
           concat_ws('/', actual, interlock.locale_hash(oid, of_characters)) AS fingerprint,
           coalesce(noted <> actual, false) AS is_stale,
           oid AS collation_oid
    FROM used, characters, LATERAL (
        VALUES ('the sort order', false, CASE provider WHEN 'c' THEN lc_collate END),
               ('the case and the classes of characters', true, lc_ctype)) _ (aspect, of_characters, lc)
    WHERE (provider <> 'c' OR lc NOT IN ('C', 'POSIX'))
      AND CASE WHEN of_characters THEN characters.count ELSE provider <> 'b' END
    UNION
    SELECT format('the rules of time zone "%s"', lower(zone[1])), fingerprint, false, 0::oid
    FROM (SELECT * FROM keys WHERE expressions ~ ':funcid (1159|2069|2037) ' OFFSET 0) zoned,
         regexp_matches(concat(pg_get_expr(tree, relation), pg_get_expr(predicate, relation)),
                        $$'([^']+)'::text$$, 'g') zone,
         interlock.zone_hash(zone[1]) fingerprint
    WHERE fingerprint <> ''"#;
