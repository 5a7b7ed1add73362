DROP SCHEMA IF EXISTS verify CASCADE;
CREATE SCHEMA verify;

CREATE TABLE verify.cells (
    cell     int PRIMARY KEY,
    number   bigint NOT NULL DEFAULT 0,
    writer   bigint NOT NULL DEFAULT 0,
    previous bigint NOT NULL DEFAULT 0
);

-- The key is random, and nothing else is unique: a constraint here would turn a lost update, a
-- double apply or a repeated sequence value into an innocent conflict.
CREATE TABLE verify.receipts (
    id       uuid PRIMARY KEY DEFAULT gen_random_uuid(),
    cell     int NOT NULL,
    number   bigint NOT NULL,
    writer   bigint NOT NULL,
    previous bigint NOT NULL,
    drawn    bigserial
);

CREATE TABLE verify.seats (
    holder bigint PRIMARY KEY,
    seat   int NOT NULL UNIQUE
);

CREATE TABLE verify.trains (train int PRIMARY KEY);

-- Has no primary key, on purpose.
CREATE TABLE verify.tickets (
    train  int NOT NULL REFERENCES verify.trains ON DELETE CASCADE,
    holder bigint NOT NULL
);
CREATE INDEX ON verify.tickets (train);

-- A row here conflicts with nothing, not even with a second copy of its own write set.
CREATE TABLE verify.stamps (writer bigint NOT NULL);

-- The bookings workload.

CREATE EXTENSION IF NOT EXISTS btree_gist SCHEMA verify;
CREATE TABLE verify.bookings (
    holder    bigint PRIMARY KEY,
    seat      int NOT NULL,
    legs      int4range NOT NULL,
    code      int UNIQUE,
    indexed   bigint,
    unindexed bigint,
    EXCLUDE USING gist (seat WITH =, legs WITH &&)
);
CREATE INDEX ON verify.bookings (indexed);

CREATE FUNCTION verify.insist(bigint, int, int4range, int) RETURNS SETOF verify.bookings
LANGUAGE plpgsql AS $$
BEGIN
    FOR try IN 1..100 LOOP
        BEGIN
            RETURN QUERY INSERT INTO verify.bookings VALUES ($1, $2, $3, $4) RETURNING *;
            RETURN;
        EXCEPTION WHEN exclusion_violation OR unique_violation THEN
        END;
    END LOOP;
END $$;

CREATE TABLE verify.refunds (holder bigint NOT NULL, refunder bigint NOT NULL);

CREATE TABLE verify.extras (
    buyer       bigint PRIMARY KEY,
    cascading   bigint REFERENCES verify.bookings ON DELETE CASCADE,
    restricting bigint REFERENCES verify.bookings,
    code        int REFERENCES verify.bookings (code) ON UPDATE CASCADE ON DELETE SET NULL
);
CREATE INDEX ON verify.extras (cascading);
CREATE INDEX ON verify.extras (restricting);
CREATE INDEX ON verify.extras (code);

-- Each row fills one of the unique columns. In all of them, equal values need not be identical.
CREATE COLLATION verify.any_case
    (provider = icu, locale = 'und-u-ks-level2', deterministic = false);
CREATE TABLE verify.aliases (
    holder      bigint PRIMARY KEY,
    key         int NOT NULL,
    as_numeric  numeric UNIQUE,
    as_interval interval UNIQUE,
    as_jsonb    jsonb UNIQUE,
    as_array    numeric[] UNIQUE,
    as_range    numrange UNIQUE,
    as_lowered  text,
    as_text     text COLLATE verify.any_case UNIQUE,
    as_name     name COLLATE verify.any_case UNIQUE,
    as_bpchar   bpchar COLLATE verify.any_case UNIQUE
);
CREATE UNIQUE INDEX ON verify.aliases (lower(as_lowered));

-- The locks workload. These are cells too.

CREATE TABLE verify.gates (LIKE verify.cells INCLUDING ALL);
CREATE FUNCTION verify.skip() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NULL; END';
CREATE TRIGGER skip_delete BEFORE DELETE ON verify.gates
    FOR EACH ROW EXECUTE FUNCTION verify.skip();
CREATE TRIGGER skip_update BEFORE UPDATE OF previous ON verify.gates
    FOR EACH ROW EXECUTE FUNCTION suppress_redundant_updates_trigger();

-- The schema workload.

CREATE TABLE verify.annexes (number bigint NOT NULL) PARTITION BY LIST (number);

-- The mutexes workload.

CREATE TABLE verify.mutexes (id int PRIMARY KEY, holder bigint);
INSERT INTO verify.mutexes SELECT generate_series(0, 9);
CREATE TABLE verify.turnstile ();
CREATE FUNCTION verify.lock_turnstile() RETURNS void LANGUAGE plpgsql
    AS 'BEGIN LOCK TABLE verify.turnstile IN EXCLUSIVE MODE; END';

-- Nothing here is unique, on purpose.
CREATE TABLE verify.entries (mutex int NOT NULL, number bigint NOT NULL, holder bigint NOT NULL);
CREATE INDEX ON verify.entries (mutex, number);

-- At READ COMMITTED its query has a snapshot of its own, which is newer than the caller's lock.
CREATE FUNCTION verify.enter(int, bigint) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
    INSERT INTO verify.entries SELECT $1, coalesce(max(number), 0) + 1, $2
    FROM verify.entries WHERE mutex = $1;
END $$;

-- The serializable workload. Nothing here is unique either.

CREATE TABLE verify.items (list int NOT NULL, number bigint NOT NULL, writer bigint NOT NULL);
CREATE INDEX ON verify.items (list, number);
