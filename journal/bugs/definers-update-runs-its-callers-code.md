# A role ran its own code as a superuser, through a definer's update or a cascade

**State:** mended

**Scripts:** none. It is a sibling of [insert-only-role-becomes-superuser](insert-only-role-becomes-superuser.md).

**How it showed.** A role made a temporary domain named `text`, called a table's index function, and then a `SECURITY DEFINER` function that updates another column.
At the commit the domain's check ran as the definer, and saw the row's value. The definer had pinned its search path.

**Cause.** PostgreSQL calls no index function for such an update. The commit does, as the writer, and used the function as the caller had had it compiled. With an unpinned
path, as every cascade has, it also used the caller's schemas.

**Fix.** If the writer's rights are not the session's, or several roles wrote the table, functions are compiled apart. A borrowed path ends in `pg_temp`, and loses the schemas that the caller could have filled (`table/rights.rs`).

**Test.** `rights::functions::an_update_by_a_definer_or_a_cascade_runs_no_code_of_its_caller`. The test after it checks that an honest path still works.

**Cost.** Such a transaction compiles a PL/pgSQL index function twice more, and with locking on for each row. That was not measured.
The table's schema and `public` stay on a borrowed path that has them, so a role that may create there must be trusted, as PostgreSQL's manual says.

**Independent attack,** by reading only. Who may create in a schema is asked of the current role, so a schema of the table's owner that the caller filled before a `SET ROLE` stays on an unpinned path.
PostgreSQL uses that path too for any update that needs an index entry, so the caller gains nothing new.
