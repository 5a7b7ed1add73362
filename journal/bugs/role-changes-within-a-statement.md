# A statement that changes its role stores earlier rows under the later role's keys

**State:** open

**Scripts:** none (K91)

**Found by** reading [this fix](key-depends-on-the-role.md).

**How it showed.** A unique index's function is falsely `IMMUTABLE`, and asks for `current_user`. One `INSERT` calls `set_config('role', ...)` between two rows. The first role can then insert its value again.

**Cause.** The backend notes one role for each command.

**Options.** Not tried: noting the role for each row, or refusing the commit if a command began and ended as different roles.

**Test.** `open::schema::a_statement_that_changes_its_role_between_two_rows_stores_each_under_its_own_key`.
