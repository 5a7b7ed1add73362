# A role that could only insert became a superuser

**State:** mended

**Scripts:** `insert-only-role-becomes-superuser.py`

**How it showed.** The role made a temporary domain named `text`, and inserted into a table with an index on a PL/pgSQL function. The domain's check ran as the table's owner.

**Cause.** The commit computed index entries again as the owner, in the client's session, with the function as the client's `INSERT` had compiled it.

**Fix.** A client's session gains no right for that. The heap's wrappers note who writes a table, and its rows are computed again as that role (`table/rights.rs`).
The session's role at the commit would not do: a superuser who calls a `SECURITY DEFINER` function, or whose update cascades, would lend its rights to the table's owner.
The search path has no schema that the writer's lacked. Where DDL becomes the owner, the user must have the owner's rights, and functions are compiled anew.

**Test.** `rights::functions::a_role_that_may_only_insert_runs_no_code_as_the_owner`, with `rows_are_computed_again_as_the_role_that_wrote_them` and the last test beside it.

**Cost.** A look-up in a cache for each row written. An `UPDATE` now always needs the rights and the schemas that the table's index functions need; PostgreSQL needs them only when it makes an index entry.

**Independent attack.** It found [a way through updates by a definer or a cascade](definers-update-runs-its-callers-code.md), which is mended. Row locks call no index function, and nor do deletes with locking off. With it on [they do](delete-shows-its-values.md).
An `UPDATE` of another column by a role without `EXECUTE` gets `42501`, as the cost says. That was left, since PostgreSQL fails it too whenever the row's page is full.
