-- An index no longer keeps the search path that it was built by.
UPDATE pg_catalog.pg_attribute SET attfdwoptions = NULL
WHERE attfdwoptions IS NOT NULL AND attrelid IN (SELECT indexrelid FROM pg_catalog.pg_index);

-- Says what to change about each key that depends on a name, which format 5 allowed.
CREATE FUNCTION interlock.keys_to_mend() RETURNS text[] STABLE
AS 'interlock', 'interlock_keys_to_mend' LANGUAGE c;
