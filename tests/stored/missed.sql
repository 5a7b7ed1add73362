-- What a member of format 5 misses, and must replay after its upgrade. A superuser runs it.
CREATE ROLE monitor;
GRANT EXECUTE ON ALL FUNCTIONS IN SCHEMA interlock TO monitor;
CREATE EXTENSION IF NOT EXISTS citext;
SET ROLE app;

CREATE VIEW watched AS SELECT FROM interlock.watch('{}') WHERE false;

-- These functions need public on their path, and get it only after they have been used.
CREATE FUNCTION is_sold(status citext) RETURNS bool IMMUTABLE LANGUAGE plpgsql AS $$BEGIN RETURN status = 'sold'; END$$;
CREATE FUNCTION is_free(status citext) RETURNS bool IMMUTABLE LANGUAGE sql AS 'SELECT NOT is_sold(status)';
CREATE TABLE sale (seat int, status citext);
CREATE INDEX ON sale (is_free(status));
TRUNCATE sale;
INSERT INTO sale VALUES (1, 'SOLD');
CREATE UNIQUE INDEX CONCURRENTLY ON sale (seat) WHERE is_sold(status);

-- The text of this one does not show that it needs a path.
CREATE FUNCTION is_held(text) RETURNS bool IMMUTABLE LANGUAGE plpgsql
    AS $$DECLARE it public.sale.status%TYPE := $1; BEGIN RETURN it = 'held'; END$$;
INSERT INTO sale VALUES (2, 'HELD');
CREATE UNIQUE INDEX ON sale (seat) WHERE is_held(status);

ALTER FUNCTION is_sold SET search_path = public;
ALTER FUNCTION is_free SET search_path = public;
ALTER FUNCTION is_held SET search_path = public;

-- These are left for after the upgrade.
CREATE FUNCTION is_paid(anyelement) RETURNS bool IMMUTABLE LANGUAGE sql AS $$SELECT $1 = 'paid'$$;
CREATE TABLE payment AS SELECT 1 AS seat, 'PAID'::citext AS status;
CREATE UNIQUE INDEX CONCURRENTLY paid_once ON payment (seat) WHERE is_paid(status);
CREATE TEXT SEARCH CONFIGURATION de (COPY = german);
CREATE FUNCTION stems(text) RETURNS tsvector IMMUTABLE LANGUAGE sql AS $$SELECT to_tsvector('de', $1)$$;
CREATE TABLE halt AS SELECT 'Bern' AS name;
CREATE INDEX by_stems ON halt USING gin (stems(name));

-- Before format 8, the clause that is skipped gave the default.
CREATE TABLE pass AS SELECT 1 AS holder;
ALTER TABLE pass ADD IF NOT EXISTS ends date DEFAULT current_date + 1, ADD IF NOT EXISTS ends date DEFAULT current_date + 30;
