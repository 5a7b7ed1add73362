-- A plain PostgreSQL that is started on a backup would remove the extension, and leave nextval and others calling
-- our library. It refuses to if the extension is a part of another object, and names that one in its error and its
-- hint. This view is in turn a part of the extension, so neither can go before `interlock eject` has parted them.
CREATE VIEW interlock.run_the_command_interlock_eject AS SELECT;

INSERT INTO pg_depend
SELECT tableoid, oid, 0, 'pg_class'::regclass, 'interlock.run_the_command_interlock_eject'::regclass, 0, 'i'
FROM pg_extension WHERE extname = 'interlock';
