-- The gateway calls these two by OID, so that it need not look them up first. 90-attach.sql gives
-- them their numbers.
CREATE FUNCTION interlock.open_session(startup bytea) RETURNS void
AS 'interlock', 'interlock_open_session' LANGUAGE c STRICT;

CREATE FUNCTION interlock.adopt(state bytea) RETURNS void
AS 'interlock', 'interlock_adopt' LANGUAGE c STRICT;

CREATE FUNCTION interlock.transaction_id() RETURNS text
AS 'interlock', 'interlock_transaction_id' LANGUAGE c;

COMMENT ON FUNCTION interlock.transaction_id IS 'name the running transaction, for interlock.outcome';

CREATE FUNCTION interlock.outcome(transaction_id text) RETURNS text
AS 'interlock', 'interlock_outcome' LANGUAGE c STRICT;

COMMENT ON FUNCTION interlock.outcome IS 'settle for good whether a named transaction committed';

