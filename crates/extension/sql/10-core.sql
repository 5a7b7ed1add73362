CREATE SCHEMA interlock;

GRANT USAGE ON SCHEMA interlock TO PUBLIC;

-- One row, written in the same transaction as each batch. Shrinking the file would take a lock
-- that stalls the appliers. The digest names the commits up to the position.
CREATE TABLE interlock.applied (position int8 NOT NULL, digest int8 NOT NULL)
WITH (vacuum_truncate = false);

INSERT INTO interlock.applied VALUES (0, 0);

CREATE FUNCTION interlock.capture() RETURNS trigger
AS 'interlock', 'interlock_capture' LANGUAGE c;

CREATE FUNCTION interlock.recover() RETURNS int8
AS 'interlock', 'interlock_recover' LANGUAGE c;

CREATE FUNCTION interlock.apply(batch bytea) RETURNS void
AS 'interlock', 'interlock_apply' LANGUAGE c STRICT;

CREATE FUNCTION interlock.replay(fragment bytea) RETURNS void
AS 'interlock', 'interlock_replay' LANGUAGE c STRICT;

REVOKE ALL ON FUNCTION interlock.replay FROM PUBLIC;

CREATE FUNCTION interlock.flush() RETURNS int8
AS 'interlock', 'interlock_flush' LANGUAGE c;

CREATE FUNCTION interlock.take_over_locks(held bytea) RETURNS void
AS 'interlock', 'interlock_take_over_locks' LANGUAGE c STRICT;

REVOKE ALL ON FUNCTION interlock.take_over_locks FROM PUBLIC;

CREATE FUNCTION interlock.rivals(pid int4) RETURNS int4[]
AS 'interlock', 'interlock_rivals' LANGUAGE c STRICT;

REVOKE ALL ON FUNCTION interlock.rivals FROM PUBLIC;

CREATE FUNCTION interlock.enlist(relation oid) RETURNS void
AS 'interlock', 'interlock_enlist' LANGUAGE c STRICT;

CREATE FUNCTION interlock.digest(relation regclass) RETURNS text
AS 'interlock', 'interlock_digest' LANGUAGE c STRICT;

REVOKE ALL ON FUNCTION
    interlock.capture, interlock.recover, interlock.apply, interlock.flush, interlock.enlist,
    interlock.digest
FROM PUBLIC;

-- The position of the caller's snapshot.
CREATE FUNCTION interlock.position() RETURNS int8
AS 'interlock', 'interlock_position' LANGUAGE c STABLE;

