-- Renames whatever a user has put into our schema under a name that the scripts take.
WITH taken AS (
    SELECT it[1] = 'FUNCTION' AS is_function, it[2]::name AS name
    FROM regexp_matches(:scripts, 'CREATE (?:OR REPLACE )?([A-Z]+) (?:interlock[.])?([a-z0-9_]+)', 'g') it
), functions AS (
    UPDATE pg_proc SET proname = proname || '_renamed_by_upgrade'
    WHERE pronamespace = 'interlock'::regnamespace AND probin IS DISTINCT FROM 'interlock'
      AND proname IN (SELECT name FROM taken WHERE is_function)
), relations AS (
    UPDATE pg_class SET relname = relname || '_renamed_by_upgrade'
    WHERE relnamespace = 'interlock'::regnamespace AND relname IN (SELECT name FROM taken WHERE NOT is_function)
    RETURNING oid, relname
), keys AS (
    UPDATE pg_constraint SET conname = relname FROM relations
    WHERE conindid = relations.oid AND contype IN ('p', 'u', 'x')
), types AS (
    SELECT oid, typarray FROM pg_type
    WHERE typnamespace = 'interlock'::regnamespace AND typname IN (SELECT name FROM taken WHERE NOT is_function)
)
UPDATE pg_type SET typname = typname || '_renamed_by_upgrade' FROM types WHERE pg_type.oid IN (types.oid, types.typarray);
