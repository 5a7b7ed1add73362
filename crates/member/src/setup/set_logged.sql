-- Lists the commands that make an adopted database's unlogged relations logged. Each is a
-- transaction of its own, because there may be more tables than room for locks. They name
-- relations by OID, because each must fit on a line and a name may hold a line break.
SELECT command FROM (
    -- PostgreSQL lets no logged table refer to an unlogged one, and references may form a cycle.
    -- So a table's foreign keys pass for constraint triggers while it is converted.
    SELECT 1, format('UPDATE pg_constraint SET contype = ''t'' WHERE conrelid = %1$s AND contype = ''f''; '
                     'DO $$BEGIN EXECUTE format(''ALTER TABLE ONLY %%s SET LOGGED'', %1$s::regclass); END$$; '
                     'UPDATE pg_constraint SET contype = ''f'' WHERE conrelid = %1$s AND confrelid <> 0',
                     oid)
    FROM pg_class WHERE relpersistence = 'u' AND relkind = 'r'
  UNION ALL
    SELECT 2, format('DO $$BEGIN EXECUTE format(''ALTER SEQUENCE %%s SET LOGGED'', %s::regclass); END$$', oid)
    FROM pg_class WHERE relpersistence = 'u' AND relkind = 'S'
  UNION ALL
    -- Partitioned tables and indexes have no files, and SET LOGGED leaves them as they are.
    SELECT 3, 'UPDATE pg_class SET relpersistence = ''p'' WHERE relpersistence = ''u'' AND relkind IN (''p'', ''I'')'
) commands (step, command) ORDER BY step;

