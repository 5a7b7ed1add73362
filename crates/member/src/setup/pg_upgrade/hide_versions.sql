-- Recent minor releases keep a version for each attribute among its options. The pg_dump of a release
-- that knows nothing of that would copy it, and its server refuse it. check.rs has seen that no table
-- holds values with such a version. The options come back if the old server goes on after all.
INSERT INTO interlock.undo
SELECT 0, format(
    'UPDATE pg_attribute SET attoptions = %L WHERE attrelid = %s AND attnum = %s
         AND current_setting(''server_version_num'')::int / 10000 = %s',
    attoptions, attrelid, attnum, current_setting('server_version_num')::int / 10000)
FROM pg_attribute WHERE attrelid >= 15500 AND attoptions::text ~ 'pg_attver=';

UPDATE pg_attribute
SET attoptions = nullif(ARRAY(SELECT it FROM unnest(attoptions) it WHERE it !~ '^pg_attver='), '{}')
WHERE attrelid >= 15500 AND attoptions::text ~ 'pg_attver=';

