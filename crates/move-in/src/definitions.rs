//! Finds the old server's objects that the group lacks, or has in another form.

use std::collections::HashMap;

use anyhow::Result;
use tokio_postgres::Client;

/// A name and a form for each object. Expressions are left out, since a dump and a restore can change their text.
const OBJECTS: &str = "
    WITH namespace AS (
        SELECT oid FROM pg_namespace WHERE nspname !~ '^pg_' AND nspname NOT IN ('information_schema', 'interlock')),
    of_extension AS (SELECT classid, objid FROM pg_depend WHERE deptype = 'e'),
    relation AS (
        SELECT * FROM pg_class WHERE relnamespace IN (TABLE namespace)
        AND ('pg_class'::regclass::oid, oid) NOT IN (TABLE of_extension)),
    object(class, id, part, form) AS (
        SELECT tableoid, oid, 0, '' FROM pg_extension WHERE extname <> 'interlock'
        UNION ALL SELECT 'pg_class'::regclass, oid, 0, relrowsecurity::text FROM relation
            WHERE relkind NOT IN ('i', 'I', 'c')
        UNION ALL SELECT 'pg_class'::regclass, indexrelid, 0, concat_ws(' ', indisunique, indnatts, indpred IS NULL)
            FROM pg_index WHERE indisvalid AND indrelid IN (SELECT oid FROM relation)
        UNION ALL SELECT 'pg_class'::regclass, attrelid, attnum,
                concat_ws(' ', format_type(atttypid, atttypmod), attnotnull, atthasdef)
            FROM pg_attribute WHERE attnum > 0 AND NOT attisdropped
            AND attrelid IN (SELECT oid FROM relation WHERE relkind NOT IN ('i', 'I', 'S'))
        UNION ALL SELECT tableoid, oid, 0, concat_ws(' ', contype, confupdtype, confdeltype) FROM pg_constraint
            WHERE contype <> 'n' AND coninhcount = 0 AND conparentid = 0 AND conrelid IN (SELECT oid FROM relation)
        UNION ALL SELECT tableoid, oid, 0, tgfoid::regprocedure::text FROM pg_trigger
            WHERE NOT tgisinternal AND tgrelid IN (SELECT oid FROM relation)
        UNION ALL SELECT tableoid, oid, 0, polcmd::text FROM pg_policy WHERE polrelid IN (SELECT oid FROM relation)
        UNION ALL SELECT tableoid, oid, 0, prosrc FROM pg_proc WHERE pronamespace IN (TABLE namespace)
            AND NOT EXISTS (SELECT FROM pg_depend WHERE (classid, objid, deptype) = (pg_proc.tableoid, oid, 'i'))
        UNION ALL SELECT tableoid, oid, 0,
                ARRAY(SELECT enumlabel FROM pg_enum WHERE enumtypid = t.oid ORDER BY enumsortorder)::text
            FROM pg_type t WHERE typtype IN ('d', 'e', 'r') AND typnamespace IN (TABLE namespace))
    SELECT 'the ' || it.type || ' ' || it.identity, form
    FROM object, pg_identify_object(class, id, part) it WHERE (class, id) NOT IN (TABLE of_extension)
    UNION ALL
    (SELECT DISTINCT ON (rolname, name) format('the setting %s of the role %I', name, rolname), setting
     FROM pg_db_role_setting JOIN pg_roles r ON r.oid = setrole, unnest(setconfig) setting, split_part(setting, '=', 1) name
     WHERE setdatabase IN (0, (SELECT oid FROM pg_database WHERE datname = current_database())) AND rolname::text = ANY ($1)
     ORDER BY rolname, name, setdatabase DESC)
    ORDER BY 1";

/// A phrase for each. The group may have more, and need not have every role.
pub async fn missing(old: &Client, group: &Client) -> Result<Vec<String>> {
    let roles = group.query_one("SELECT array_agg(rolname::text) FROM pg_roles", &[]).await?;
    let roles: Vec<&str> = roles.get(0);
    let (there, here) =
        (old.query(OBJECTS, &[&roles]).await?, group.query(OBJECTS, &[&roles]).await?);
    let here: HashMap<&str, &str> = here.iter().map(|it| (it.get(0), it.get(1))).collect();
    let phrase = |(name, form): (&str, &str)| match here.get(name) {
        None => Some(format!("{name}, which the group lacks")),
        Some(other) => (*other != form).then(|| format!("{name}, which differs in the group")),
    };
    Ok(there.iter().map(|it| (it.get(0), it.get(1))).filter_map(phrase).collect())
}
