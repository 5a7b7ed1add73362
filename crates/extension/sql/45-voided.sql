-- The commits that no member could apply. Only appliers write it, and it holds row data.
CREATE TABLE interlock.voided (
    position int8 NOT NULL,
    voided_at int8 NOT NULL,
    transaction_id text,
    by_operator bool NOT NULL,
    summary text NOT NULL,
    error text NOT NULL,
    -- A large transaction takes several rows, numbered from 0.
    part int4 NOT NULL,
    write_set bytea NOT NULL
) WITH (vacuum_truncate = false);

COMMENT ON TABLE interlock.voided IS 'commits that were rolled back because no member could apply them';

