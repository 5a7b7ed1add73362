# After an import or an upgrade, a seat was sold twice under a unique index

**State:** mended

**Scripts:** `import-or-upgrade-breaks-a-unique-index-and-sells-a-seat-twice.py`, `import-or-upgrade-breaks-a-table-with-a-search-index.py` (K182, K190)

**Found by** an independent test of backups, imports and upgrades.

**How it showed.** An index's function took `anyelement` and got `citext`. Its `=` silently became that of `text`. Another called `to_tsvector('de', ...)`, and its table took no inserts. `keys_to_mend()` was empty both times.

**Cause.** Whether a function [can do with the fixed path](../keys-and-names.md) was guessed from its text. We had held a miss to be safe, since it means the same for everybody. It does not mean what it did for the rows that are already indexed.

**Fix.** Safety no longer rests on the text.

- Each query that such a function or its callees analyze is checked, with the types that it really has (`session/overloads.rs`). If PostgreSQL would have chosen a trusted overload for them, the call fails with `0A000`. `WHEN OTHERS` cannot catch that.
- An import, and `keys_to_mend()` for a table's owner, compute each such index's entry for every row, and name the index if that fails over a name.
- The text is still read, so that the usual cases are refused at `CREATE INDEX`, and keep their meaning for readers after an upgrade. That now knows what an index's expression gives a polymorphic function, and the literals that name an object.
- A statement of an older log is replayed by the rule of its own format.

**Options.** Comparing the stored entries with new ones passes for a table that has no `'SOLD'` yet. Rebuilding the index at the import would give other keys to a function that depends on the time zone.
A wider path, such as `public`, would change the indexes that format 7 built, and bring back strangers' overloads.

**Wrong at first.** The check took `interlock.flush()` for a built-in function, and failed on an anonymous record. Two older tests in `ddl` showed both.

**Test.** `rights::key_names::a_key_is_never_computed_by_the_builtin_namesake_of_an_overload`, `the_keys_to_mend_include_those_that_fail_only_on_their_rows`,
`operations::import::an_index_that_would_mean_something_else_in_a_group_is_not_imported`, and `operations::upgrades::a_member_that_was_down_for_the_upgrade_ends_like_the_others`, on a group that de37ec2 stored.

**Cost.** A look at the catalogs for each operator and call, whenever such a function's body is analyzed. Its callees are no longer inlined. Neither was measured. An import reads each table once for each such index.
An index that format 6 or 7 has written under the wrong meaning must be created again. A name that is simply missing raises PostgreSQL's own error, which a function's handler [could swallow](index-function-hides-a-missing-name.md).

**Independent attack.** A test of upgrades found two indexes that worked on b3742c03 and now got `0A000`.

- `unused-overload-stops-reads-and-writes-after-an-upgrade.py`: `intarray` was installed, and a function used `<@` on arrays of integers. That extension's `<@`, `@>` and `&&` answer as the built-in ones do
  (they only refuse nulls), so they no longer count as overloads. Test: `rights::key_names::the_operators_of_intarray_that_agree_with_builtin_ones_stop_no_key`.
- `polymorphic-helper-is-refused-for-its-callers-types.py`: reading a function's text, we took a polymorphic helper to get every type that its caller has. That guess is deleted.
  A helper that does get `citext` fails when it runs, for readers too, and no longer at `CREATE INDEX` on an empty table. Test: `a_polymorphic_helper_is_judged_by_the_types_that_it_gets`.

A user's own overload that fits better than the built-in one still stops the function, even if its schema is on nobody's path. Nothing records the path under which an imported index was built, so ignoring it could sell a seat twice again.
`ALTER FUNCTION ... SET search_path = pg_catalog` keeps the meaning that the function had on b3742c03.
