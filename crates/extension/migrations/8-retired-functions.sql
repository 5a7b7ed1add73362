-- These two do nothing. They stay, since a user's view or an older log may name them. The builds of
-- formats 6 and 7 dropped them.
CREATE OR REPLACE FUNCTION interlock.take_over_locks(held bytea) RETURNS void
AS 'interlock', 'interlock_take_over_locks' LANGUAGE c STRICT;

CREATE OR REPLACE FUNCTION interlock.watch(keys int8[]) RETURNS int8[]
AS 'interlock', 'interlock_watch' LANGUAGE c STRICT;

-- As REVOKE FROM PUBLIC, but only of a function that is new.
UPDATE pg_proc SET proacl = ARRAY[makeaclitem(proowner, proowner, 'EXECUTE', false)]
WHERE proacl IS NULL
  AND oid IN ('interlock.take_over_locks(bytea)'::regprocedure, 'interlock.watch(int8[])'::regprocedure);
