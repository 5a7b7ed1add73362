-- The member calls these to compare its data with the others' in the background.
CREATE FUNCTION interlock.digest_slice(request bytea) RETURNS bytea
AS 'interlock', 'interlock_digest_slice' LANGUAGE c STRICT;

CREATE FUNCTION interlock.has_schema_changed() RETURNS bool
AS 'interlock', 'interlock_has_schema_changed' LANGUAGE c;

REVOKE ALL ON FUNCTION interlock.digest_slice, interlock.has_schema_changed FROM PUBLIC;
