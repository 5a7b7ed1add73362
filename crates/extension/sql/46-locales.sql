-- How the locales behaved under which this copy of the database was written. Each member keeps its
-- own rows, and a state transfer or a backup carries them along. src/schema/locales.rs says why.
CREATE TABLE interlock.locales (name text NOT NULL, fingerprint text NOT NULL)
WITH (vacuum_truncate = false);

COMMENT ON TABLE interlock.locales IS 'the locales that this database was written under';

CREATE FUNCTION interlock.locale_hash(collation_oid oid, of_characters bool) RETURNS text
AS 'interlock', 'interlock_locale_hash' LANGUAGE c STRICT STABLE;

CREATE FUNCTION interlock.zone_hash(zone text) RETURNS text
AS 'interlock', 'interlock_zone_hash' LANGUAGE c STRICT STABLE;

GRANT EXECUTE ON FUNCTION interlock.locale_hash, interlock.zone_hash TO PUBLIC;

