-- A plain PostgreSQL that is started on a backup would remove the extension, and leave nextval and others calling
-- our library. It refuses to if the extension is a part of another object, and names that one in its error and its
-- hint. This constraint is in turn a part of the extension, so neither can go before `interlock eject` has parted them.
-- pg_dump warns of such a circle, unless it passes through an object that it does not read.
CREATE DOMAIN interlock.leaving AS boolean CONSTRAINT run_the_command_interlock_eject CHECK (true);

INSERT INTO pg_depend
SELECT link.*, 0, 'i'
FROM pg_extension e, pg_constraint c, LATERAL (
    VALUES (e.tableoid, e.oid, 0, c.tableoid, c.oid), (c.tableoid, c.oid, 0, 'pg_type'::regclass::oid, c.contypid)
) link
WHERE e.extname = 'interlock' AND c.contypid = 'interlock.leaving'::regtype;
