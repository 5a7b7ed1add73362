-- What in an ejected database needs the operator's attention, a line for each finding.
SELECT format('index %s was not finished; REINDEX it or drop it', indexrelid::regclass)
FROM pg_index JOIN pg_class ON oid = indexrelid WHERE NOT indisvalid AND relkind = 'i'
UNION ALL
SELECT format('partition %s is half detached; run ALTER TABLE %s DETACH PARTITION %1$s FINALIZE',
              inhrelid::regclass, inhparent::regclass)
FROM pg_inherits WHERE inhdetachpending
UNION ALL
SELECT format('function %s mentions the schema or the settings of Interlock, which are gone', oid::regprocedure)
FROM pg_proc WHERE oid >= 16384 AND prosrc ~* '\minterlock\.'
UNION ALL
SELECT 'at READ COMMITTED, the second writer of a row now waits and commits, where the group gave it 40001'
UNION ALL
SELECT format('%s runs at %s by default',
              CASE setrole WHEN 0 THEN 'a role without a level of its own' ELSE 'role ' || setrole::regrole END,
              upper(split_part(it, '=', 2)))
FROM pg_db_role_setting JOIN pg_database d ON d.oid = setdatabase, unnest(setconfig) it
WHERE datname = current_database() AND it ~* '^default_transaction_isolation='
UNION ALL
SELECT 'once it is preloaded, pg_cron runs its jobs here too; set cron.use_background_workers = on, or deactivate them'
FROM pg_extension WHERE extname = 'pg_cron'
UNION ALL
SELECT 'PostgreSQL cannot drop the role that initdb made, so interlock_system stays; you may rename it'
FROM pg_authid WHERE rolname = 'interlock_system';
