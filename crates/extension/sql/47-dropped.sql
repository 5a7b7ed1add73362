-- What the objects were that rows may still refer to. src/values/tombstones.rs says why.
CREATE TABLE interlock.dropped (catalog oid NOT NULL, object oid NOT NULL, epitaph int8 NOT NULL)
WITH (vacuum_truncate = false);

CREATE INDEX dropped_by_object ON interlock.dropped (object);

COMMENT ON TABLE interlock.dropped IS 'dropped objects, by which members tell apart references to them';

