-- The group's replication slots. Only appliers write it, and pg_replication_slots shows it.
CREATE TABLE interlock.slots (name text NOT NULL, slot bytea NOT NULL)
WITH (vacuum_truncate = false);

-- What appliers have recorded for the slots. A row is a batch of commits under its last position, or a
-- numbered piece of a large commit under a negative id. Each member trims and vacuums its own.
CREATE TABLE interlock.feed (
    id int8 NOT NULL,
    number int4 NOT NULL,
    -- Of a batch: the id of its pieces, and how many bytes had been recorded before and after it.
    pieces int8,
    bytes_before int8,
    bytes_after int8,
    data bytea NOT NULL
) WITH (vacuum_truncate = false, toast_tuple_target = 8160);

-- LZ4 is an option of PostgreSQL's build.
UPDATE pg_attribute SET attcompression = 'l' FROM pg_settings
WHERE (attrelid, attname, name) = ('interlock.feed'::regclass, 'data', 'default_toast_compression')
  AND 'lz4' = ANY (enumvals);

CREATE INDEX feed_order ON interlock.feed (id, number) WITH (deduplicate_items = off);

-- It holds the rows of every table, so not even pg_read_all_data may read it.
ALTER TABLE interlock.feed ENABLE ROW LEVEL SECURITY, ALTER data SET STATISTICS 0;

-- Otherwise a publication of all tables would have PostgreSQL forbid the member's deletes from these.
ALTER TABLE interlock.feed REPLICA IDENTITY FULL;
ALTER TABLE interlock.locales REPLICA IDENTITY FULL;
ALTER TABLE interlock.dropped REPLICA IDENTITY FULL;

CREATE FUNCTION interlock.feed_request(request bytea) RETURNS bytea
AS 'interlock', 'interlock_feed_request' LANGUAGE c STRICT;

REVOKE ALL ON FUNCTION interlock.feed_request FROM PUBLIC;
