-- What an existing database holds that a group cannot replicate, a line for each finding. A line
-- that starts with "!" is an obstacle: going on would let members differ.
SELECT regexp_replace(finding, '[\n\r]', ' ', 'g') FROM (
    SELECT format('!the encoding is %s; dump the database and restore it as UTF8',
                  getdatabaseencoding())
    WHERE getdatabaseencoding() <> 'UTF8'
  UNION ALL
    SELECT format('!%s is unlogged, so a crash would reset it on one member; '
                  'ALTER it SET LOGGED or drop it', pg_describe_object(tableoid, oid, 0))
    FROM pg_class WHERE relkind IN ('r', 'S') AND relpersistence = 'u'
  UNION ALL
    SELECT format('!table %s has access method %I, and only the heap is replicated', c.oid::regclass, amname)
    FROM pg_class c JOIN pg_am m ON m.oid = relam
    WHERE relkind IN ('r', 'm') AND amhandler <> 'heap_tableam_handler'::regproc
  UNION ALL
    SELECT format('!event trigger %I would fire on every member; ALTER it ENABLE or DISABLE', evtname)
    FROM pg_event_trigger WHERE evtenabled IN ('A', 'R')
  UNION ALL
    SELECT format('!login trigger %I would fire for pooled backends, not for clients; drop it', evtname)
    FROM pg_event_trigger WHERE evtevent = 'login'
  UNION ALL
    SELECT format('!trigger %I on %s has a name that is kept for internal triggers; rename it',
                  tgname, tgrelid::regclass)
    FROM pg_trigger WHERE NOT tgisinternal AND tgname ~ '^(interlock_capture|RI_ConstraintTrigger)_'
  UNION ALL
    SELECT format('!the files of tablespace %I are missing; move its tables out on the server, and drop it', spcname)
    FROM pg_tablespace
    WHERE spcname !~ '^pg_' AND oid IN (SELECT reltablespace FROM pg_class)
  UNION ALL
    SELECT format('!the database has setting %s, which every member would need the files for; RESET it',
                  setting)
    FROM pg_db_role_setting LEFT JOIN pg_database d ON d.oid = setdatabase, unnest(setconfig) setting
    WHERE (datname = current_database() OR setdatabase = 0) AND setrole = 0
      AND setting ~* '^\w+_preload_libraries='
  UNION ALL
    SELECT format('!role %s has setting %s, which only the database may have; RESET it',
                  setrole::regrole, setting)
    FROM pg_db_role_setting, unnest(setconfig) setting
    WHERE setrole <> 0 AND setting ~* '^interlock\.locking='
  UNION ALL
    SELECT format('index %s was not finished; REINDEX it or drop it', oid::regclass)
    FROM pg_index JOIN pg_class ON oid = indexrelid
    WHERE NOT indisvalid AND relkind = 'i' AND relpersistence = 'p'
  UNION ALL
    -- A group's own backup is restored in spite of these. There an invalid index has a record of how
    -- far it got, and the rest came in with an older build.
    SELECT * FROM (
        SELECT format('!index %s is invalid, and members would finish it apart; REINDEX it or drop it', oid::regclass)
        FROM pg_index JOIN pg_class ON oid = indexrelid
        WHERE NOT indisvalid AND relkind = 'i' AND relpersistence = 'p'
      UNION ALL
        SELECT format('!%s was made in single-user mode, and would pass for built in; '
                      'dump the database and restore it', pg_describe_object(catalog, oid, 0))
        FROM (SELECT tableoid, oid, relnamespace FROM pg_class WHERE relkind <> 'i'
              UNION ALL SELECT tableoid, oid, pronamespace FROM pg_proc) _ (catalog, oid, schema)
        WHERE oid < 16384 AND schema::regnamespace::text !~ '^(pg_|information_schema$)'
      UNION ALL
        SELECT format('!range type %s has a subtype_diff that is not written in C; define it without',
                      rngtypid::regtype)
        FROM pg_range JOIN pg_proc p ON p.oid = rngsubdiff JOIN pg_language l ON l.oid = prolang
        WHERE lanname NOT IN ('internal', 'c')
      UNION ALL
        SELECT format('!function %s is built-in %s under another name, and would act on one member only; '
                      'write it in SQL', p.oid::regprocedure, prosrc)
        FROM pg_proc p JOIN pg_language l ON l.oid = prolang
        WHERE p.oid >= 16384 AND lanname = 'internal'
          AND prosrc ~ '^(nextval_oid|setval3?_oid|currval_oid|lastval|pg_notify|pg_(try_)?advisory_.*)$'
      UNION ALL
        SELECT format('!partitioned table %s is unlogged, and a group replicates no such table; '
                      'create it again without UNLOGGED, and move its partitions there', oid::regclass)
        FROM pg_class WHERE relkind = 'p' AND relpersistence = 'u'
      UNION ALL
        SELECT format('!foreign table %s would keep the writes of transactions that lose a conflict; drop it',
                      ftrelid::regclass)
        FROM pg_foreign_table
      UNION ALL
        SELECT '!the jobs of extension pg_cron are not imported; drop it, and schedule them again in the group'
        FROM pg_extension WHERE extname = 'pg_cron'
      UNION ALL
        SELECT DISTINCT format('!table %s does not enforce a constraint; '
                               'ALTER it ENABLE TRIGGER ALL', tgrelid::regclass)
        FROM pg_trigger WHERE tgisinternal AND tgenabled IN ('D', 'R')
      UNION ALL
        SELECT format('!role %s is a member of %s, which gives access to one member''s machine; REVOKE that',
                      member::regrole, roleid::regrole)
        FROM pg_auth_members
        WHERE roleid::regrole::text IN ('pg_execute_server_program', 'pg_read_server_files', 'pg_write_server_files')
      UNION ALL
        SELECT '!the database limits connections, which a group could never undo; '
               'ALTER it ALLOW_CONNECTIONS true CONNECTION LIMIT -1'
        FROM pg_database WHERE datname = current_database() AND (NOT datallowconn OR datconnlimit <> -1)
    ) _ WHERE NOT EXISTS (SELECT FROM pg_extension WHERE extname = 'interlock')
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

