-- What an existing database holds that a group cannot replicate, a line for each finding. A line
-- that starts with "!" is an obstacle: going on would let members differ.
SELECT finding FROM (
    SELECT format('!the encoding is %s; dump the database and restore it as UTF8',
                  getdatabaseencoding())
    WHERE getdatabaseencoding() <> 'UTF8'
  UNION ALL
    SELECT format('!table %s is unlogged, so a crash would empty it on one member; '
                  'ALTER it SET LOGGED or drop it', oid::regclass)
    FROM pg_class WHERE relkind = 'r' AND relpersistence = 'u'
  UNION ALL
    SELECT format('!subscription %I would write behind the group''s back; drop it', subname)
    FROM pg_subscription
  UNION ALL
    SELECT format('database %I is copied, but no client can reach it; drop it to save space', datname)
    FROM pg_database WHERE datname NOT IN (current_database(), 'postgres') AND NOT datistemplate
  UNION ALL
    SELECT format('%s large objects can be read, but not changed', count(*))
    FROM pg_largeobject_metadata HAVING count(*) > 0
  UNION ALL
    SELECT format('foreign table %s is not replicated', ftrelid::regclass) FROM pg_foreign_table
  UNION ALL
    SELECT format('publication %I cannot be subscribed to', pubname) FROM pg_publication
  UNION ALL
    SELECT format('event trigger %I fires only on the member that a change goes through', evtname)
    FROM pg_event_trigger
  UNION ALL
    SELECT format('role %I cannot log in until it has a SCRAM password', rolname)
    FROM pg_authid
    WHERE rolcanlogin AND rolname <> 'interlock_system' AND coalesce(rolpassword, '') !~ '^SCRAM'
  UNION ALL
    SELECT '!no role can log in; give one a password under password_encryption = scram-sha-256'
    WHERE NOT EXISTS (SELECT FROM pg_authid WHERE rolcanlogin AND rolpassword ~ '^SCRAM')
  UNION ALL
    SELECT format('extension %I must be installed on every member''s machine', extname)
    FROM pg_extension WHERE extname NOT IN ('plpgsql', 'interlock')
  UNION ALL
    SELECT format('collation %s sorts as the machine''s libraries say; keep them the same on '
                  'all members', datcollate)
    FROM pg_database WHERE datname = current_database() AND datcollate NOT IN ('C', 'POSIX')
) findings (finding);

