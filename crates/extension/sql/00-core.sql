-- The scripts in this directory run once, in name order, under `postgres --single -j`. That mode
-- ends a command at a semicolon followed by an empty line, so no function body may hold one.

CREATE SCHEMA interlock;

GRANT USAGE ON SCHEMA interlock TO PUBLIC;

-- One row, written in the same transaction as each batch. Shrinking the file would take a lock
-- that stalls the appliers.
CREATE TABLE interlock.applied (position int8 NOT NULL) WITH (vacuum_truncate = false);

INSERT INTO interlock.applied VALUES (0);

