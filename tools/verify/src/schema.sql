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
