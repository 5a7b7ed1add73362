# With locking on, a role read the values that it deleted or overwrote

**State:** mended

**Scripts:** none. It is a sibling of [insert-only-role-becomes-superuser](insert-only-role-becomes-superuser.md).

**How it showed.** A role without `SELECT` made a temporary domain named `text`, and called the function of a unique index. Its own `DELETE` or `UPDATE`, or a definer's `DELETE`, then showed the old value to the domain's check.

**Cause.** A value that is given up is locked, and so must be computed, which PostgreSQL never does. That used the function as the session had had it compiled.

**Fix.** For an update or a delete, the locks are worked out as the role that does it, with functions that are compiled apart.

**Test.** `rights::functions::a_role_does_not_see_the_values_that_it_deletes_or_overwrites`.

**Cost.** With locking on, an update compiles the PL/pgSQL function of a constraint's index twice more for each row. That was not measured. A delete needs the right to call that function, as before.

**Independent attack.** By reading only, which found nothing. Its test passed twelve times, in three runs at once.
