-- Removes the rest of Interlock from a database. Sequences need nothing: each holds its ceiling.
DO $$
DECLARE
    command text;
BEGIN
    FOR command IN
        SELECT format('CREATE OR REPLACE VIEW pg_catalog.%I AS %s', key, value)
        FROM pg_temp.original, json_each_text(objects->'views') JOIN pg_views ON viewname = key
        WHERE schemaname = 'pg_catalog' AND definition ~ '\minterlock\.'
      UNION ALL
        -- The spare copies of an unfinished REINDEX CONCURRENTLY; see the extension's data/table/stage.rs.
        SELECT format('DROP INDEX %s', oid::regclass) FROM pg_class WHERE relkind = 'i' AND relreplident = 'S'
    LOOP
        EXECUTE command;
    END LOOP;
    -- Without pg_cron, a user's table may have that name.
    IF EXISTS (SELECT FROM pg_depend WHERE classid = 'pg_class'::regclass
               AND objid = to_regclass('cron.interlock_firing') AND deptype = 'e') THEN
        ALTER EXTENSION pg_cron DROP TABLE cron.interlock_firing;
        DROP TABLE cron.interlock_firing;
    END IF;
END
$$;

DROP TABLE pg_temp.original;

-- Not DROP TRIGGER, because there may be more tables than room for locks.
WITH dropped AS (DELETE FROM pg_trigger WHERE tgfoid = 'interlock.capture'::regproc RETURNING oid)
DELETE FROM pg_depend USING dropped WHERE classid = 'pg_trigger'::regclass AND objid = dropped.oid;

-- Other unfinished indexes lose their stage, and stay invalid, as PostgreSQL would leave them.
UPDATE pg_class c
SET relhastriggers = relhastriggers AND EXISTS (SELECT FROM pg_trigger WHERE tgrelid = c.oid),
    relreplident = CASE WHEN relkind = 'i' THEN 'n' ELSE relreplident END
WHERE oid >= 16384;

-- See the extension's migrations/10-eject.sql.
DELETE FROM pg_depend USING pg_extension e
WHERE (classid, objid, deptype) = (e.tableoid, e.oid, 'i') AND extname = 'interlock';

DROP EXTENSION interlock {behavior};

UPDATE pg_proc
SET proconfig = nullif(ARRAY(SELECT it FROM unnest(proconfig) it WHERE it !~* '^interlock\.'), '{}')
WHERE proconfig::text ~* 'interlock\.';

