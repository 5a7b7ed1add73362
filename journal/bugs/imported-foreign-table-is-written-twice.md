# An imported foreign table got 318 rows for 300 commits, and an imported foreign key could not be enabled

**State:** mended

**Scripts:** none. These are siblings of [import-accepts-what-create-refuses](import-accepts-what-create-refuses.md).

**How it showed.** `postgres_fdw` commits on its server before the group has given its verdict, so each try that lost left its row there.
A foreign key whose triggers were disabled at the import stayed so after `ENABLE TRIGGER ALL`, which in a group means `USER`, and took a row without a parent.

**Cause.** The survey only noted foreign tables. It overlooked disabled internal triggers, members of the roles that reach a machine, a library that
`ALTER ROLE ALL` preloads, and limits on a database's connections, which no statement in a group can lift. It also dropped any obstacle that had a line break in its name.

**Fix.** All are obstacles.

**Test.** `operations::import::what_a_group_could_neither_keep_safe_nor_undo_is_not_imported`.

**Cost.** Such a database must be changed before it is imported; a group creates no foreign table either. A backup of a group that already has one is still restored,
with a note. Do not write to it there.

**Independent attack.** A foreign partition was refused. With an imported server, so were `CREATE FOREIGN TABLE` and `IMPORT FOREIGN SCHEMA`. Under an imported `session_replication_role = replica`, of a role or of the database, rows still reached a second member.
