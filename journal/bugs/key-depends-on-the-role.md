# A unique index whose function depends on the role took a value twice

**State:** mended

**Scripts:** none

**Found by** an independent tester of [this fix](cast-index-refuses-a-definers-sale.md).

**How it showed.** An index's function has `"$user"` in its `SET search_path`, as `FROM CURRENT` gives by default, and calls a name that is in both a role's schema and `public`. A definer of that role inserts a row, and its caller another.
The definer could then insert the same value again, where PostgreSQL gives `23505`. Such a function is not truly immutable, and on PostgreSQL the caller could insert that value.

**Cause.** The commit computes the keys of all rows as the last writer. Keys were compared under different paths, and not under different roles.

**Fix.** The backend notes which role ran each command that writes such a table. If several roles have, the commit computes each earlier role's rows as that role too, and refuses the transaction with `0A000`
if a key differs (`table/two_paths.rs`). That covers a function that asks for `current_user` as well. No role is shown a row that it was not shown before.

It is a refusal, where PostgreSQL commits. Only a function that is wrongly declared immutable meets it, and only if the two roles do get different keys.

**Test.** In `rights::paths`: `a_row_is_not_stored_under_the_key_that_a_later_role_would_give_it` and `nor_is_it_if_a_function_with_a_fixed_path_asks_for_the_role`. Both failed before.

**Cost.** Under an index on a user's function, a look at each new row's header, and an entry for each command. The earlier roles' keys are computed twice more. None of that was measured.
An earlier role that has only updated other columns now needs the right to call the function, as the last one always did.

**At the statement.** That refusal came only at the `COMMIT`, which knex confirms. In a block, the statement of a later role now makes the same comparison, for the rows that it has not replaced (`write_set/encoder/rehearsal.rs`, tested in `data::early_refusals`).
The commit still makes its own, and nothing rests on the earlier one. A role is shown only what it would be shown if it committed there.

- Each role remembers how far it has compared, or two that take turns would need the square of their rows. So an earlier row's keys are computed twice more for each other role. That was not measured.
- A block is now refused even if it would have deleted the row later, or let the first role write last.
- The `COMMIT` [still fails](rare-causes-fail-a-commit.md) if the last writer was rolled back to a savepoint. To compare before the write would catch that, but refuse an update that replaces the doubtful row.

**Limit.** By reading: a statement that changes its role between two of its own rows, by `set_config`, counts as the later role's. Rows that the transaction has replaced or deleted again are not compared.

**Tried first.** Such a clause no longer counts as a fixed path. That refuses the transaction if the definer's own path has its schema (`a_path_that_names_the_role_…`), and missed it if that path is only `public`.
It costs a `0A000` for a harmless function with `FROM CURRENT` too, if a definer with a schema of its own and its caller both write the table. An independent tester confirmed all of this.

**Independent attack.** Of 972 cases, 96 differed from the build before, all by the right to call the function that is named above.
