CREATE TYPE class AS ENUM ('second', 'first');
CREATE SEQUENCE ticket_number START 1000 INCREMENT 7;
CREATE SEQUENCE invoice_number;
CREATE FUNCTION folded(text) RETURNS text LANGUAGE plpgsql IMMUTABLE AS 'BEGIN RETURN lower($1); END';

CREATE TABLE customer (id int GENERATED ALWAYS AS IDENTITY PRIMARY KEY, fax text, email text NOT NULL, photo bytea);
CREATE UNIQUE INDEX ON customer (folded(email));

CREATE TABLE booking (
    id bigserial, day date, customer int NOT NULL REFERENCES customer ON DELETE CASCADE, class class NOT NULL,
    ticket bigint NOT NULL DEFAULT nextval('ticket_number'), PRIMARY KEY (id, day)
) PARTITION BY RANGE (day);
CREATE TABLE booking_january PARTITION OF booking FOR VALUES FROM ('2027-01-01') TO ('2027-02-01');
CREATE TABLE booking_rest PARTITION OF booking DEFAULT;

CREATE TABLE seat (id int PRIMARY KEY, buyer text);
CREATE TABLE invoice (number bigint PRIMARY KEY DEFAULT nextval('invoice_number'));
CREATE TABLE audited (relation :name_type UNIQUE, times int);
CREATE TABLE twin (what text);
CREATE TABLE named (transaction_id text);

INSERT INTO customer (fax, email, photo)
SELECT 'fax', 'Reisende' || n || '@bahn.example', CASE WHEN n = 1 THEN repeat('photo', 1000)::bytea END
FROM generate_series(1, 100) n;
ALTER TABLE customer DROP COLUMN fax;
INSERT INTO seat SELECT generate_series(1, 20);
INSERT INTO audited VALUES ('seat', 0), ('customer', 0);
INSERT INTO twin VALUES ('twin'), ('twin'), ('twin');
SELECT setval('invoice_number', 5000);
