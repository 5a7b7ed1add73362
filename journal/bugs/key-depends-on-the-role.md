# A unique index whose function depends on the role takes a value twice

**State:** open

**Scripts:** none

**Found by** an independent tester of [this fix](cast-index-refuses-a-definers-sale.md).

**How it shows.** An index's function has `"$user"` in its `SET search_path`, as `FROM CURRENT` gives by default, and calls a name that is in both a role's schema and `public`. A definer of that role inserts a row, and its caller another.
The definer can then insert the same value again, where PostgreSQL gives `23505`. Such a function is not truly immutable, and on PostgreSQL the caller could insert that value.

**Cause.** The commit computes the keys of all rows as the last writer. Keys are compared under different paths, and not under different roles.

**Tried.** Such a clause no longer counts as a fixed path. That refuses the transaction if the definer's own path has its schema (`rights::paths::a_path_that_names_the_role_…`), and misses it if that path is only `public`.

It costs a `0A000` for a harmless function with `FROM CURRENT` too, if a definer with a schema of its own and its caller both write the table. An independent tester confirmed all of this.

**Not tried.** Computing each row's keys as the role that wrote it.

**Test.** `open::divergence::a_key_that_goes_by_the_role_is_computed_as_the_last_writer`.

## What to avoid

Name the schemas in the `SET search_path` of an index's function, and leave out `"$user"`.
