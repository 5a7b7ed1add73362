-- A database that passed through format 6 or 7 lost the rights on these two, which only refuse, and one
-- that skipped those kept them. Now none has any, and an older log's GRANT ... ON ALL gives none.
UPDATE pg_proc SET proacl = ARRAY[makeaclitem(proowner, proowner, 'EXECUTE', false)]
WHERE probin = 'interlock' AND prosrc IN ('interlock_take_over_locks', 'interlock_watch');

DELETE FROM pg_shdepend USING pg_proc p, pg_database d
WHERE (dbid, classid, objid, deptype) = (d.oid, p.tableoid, p.oid, 'a') AND datname = current_database()
  AND probin = 'interlock' AND prosrc IN ('interlock_take_over_locks', 'interlock_watch');

DELETE FROM pg_seclabel USING pg_proc p
WHERE (classoid, objoid, provider) = (p.tableoid, p.oid, 'interlock')
  AND probin = 'interlock' AND prosrc IN ('interlock_take_over_locks', 'interlock_watch');

INSERT INTO pg_seclabel SELECT oid, tableoid, 0, 'interlock', '9' FROM pg_proc
WHERE probin = 'interlock' AND prosrc IN ('interlock_take_over_locks', 'interlock_watch')
  AND (tableoid, oid) NOT IN (TABLE pg_temp.made);
