# A statement that changes its role stores earlier rows under the later role's keys

**State:** mended

**Scripts:** none (K91)

**Found by** reading [this fix](key-depends-on-the-role.md).

**How it showed.** A unique index's function is falsely `IMMUTABLE`, and asks for `current_user`. One `INSERT` calls `set_config('role', ...)` between two rows. The first role can then insert its value again.

**Cause.** The backend notes one role for each command.

**Fix.** It also notes each row whose role is not that of its command's first. The commit compares that row's keys too, and gives `0A000` if they differ.

**Options.** Refusing every command that changes its role would refuse those whose keys do not depend on it.

**Cost.** An entry in memory for each such row.

**Test.** `rights::paths::a_statement_that_changes_its_role_between_two_rows_stores_none_under_anothers_key`.
