-- What members must agree on, and pg_dump --schema-only does not show.
SELECT concat_ws(' ', 'role', rolname, rolsuper, rolinherit, rolcreaterole, rolcreatedb, rolcanlogin,
                 rolbypassrls, rolconnlimit, rolvaliduntil, md5(rolpassword), shobj_description(oid, 'pg_authid'))
FROM pg_authid
UNION ALL
SELECT concat_ws(' ', 'membership', member::regrole, roleid::regrole, admin_option) FROM pg_auth_members
UNION ALL
SELECT concat_ws(' ', 'settings', setrole::regrole, setdatabase <> 0, setconfig) FROM pg_db_role_setting
UNION ALL
SELECT concat_ws(' ', 'database', datdba::regrole, datacl) FROM pg_database WHERE datname = current_database()
UNION ALL
SELECT concat_ws(' ', 'extension', extname, extversion, extowner::regrole) FROM pg_extension
UNION ALL
SELECT concat_ws(' ', 'populated', oid::regclass, relispopulated) FROM pg_class WHERE relkind = 'm'
UNION ALL
SELECT pg_get_indexdef(indexrelid)
FROM pg_index JOIN pg_class c ON c.oid = indrelid JOIN pg_namespace n ON n.oid = relnamespace
WHERE nspname !~ '^pg_'
