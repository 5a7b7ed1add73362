-- Removes all of Interlock from a database, in one transaction. Sequences need nothing: each holds the
-- last value that was leased to any member.
SELECT interlock.detach();

DROP EXTENSION interlock {behavior};

DO $$
BEGIN
    -- Without pg_cron, a user's table may have that name.
    IF EXISTS (SELECT FROM pg_depend WHERE classid = 'pg_class'::regclass
               AND objid = to_regclass('cron.interlock_firing') AND deptype = 'e') THEN
        ALTER EXTENSION pg_cron DROP TABLE cron.interlock_firing;
        DROP TABLE cron.interlock_firing;
    END IF;
END
$$;

UPDATE pg_proc
SET proconfig = nullif(ARRAY(SELECT it FROM unnest(proconfig) it WHERE it !~* '^interlock\.'), '{}')
WHERE proconfig::text ~* 'interlock\.';

