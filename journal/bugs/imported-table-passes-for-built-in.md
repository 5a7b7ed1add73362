# A table that was made in single-user mode takes no locks

**State:** mended

**Scripts:** none.

**Found by** the assertion that each claim has its lock, in the test of an import.

**How it showed.** Writes to the table were replicated and certified, but locked nothing. So a rival could fail their `COMMIT`.

**Cause.** Until a server has first run, single-user mode gives out OIDs below 16,384. Some sixty places in the extension take those for built in, and several of them cannot read a catalog.

**Fix.** An import refuses such a table or function, and names it. A group that has imported one must create it again, as the changelog says. Roles and databases with such OIDs are accepted.

**Test.** `operations::operator::a_plain_postgres_becomes_the_first_member_once_its_obstacles_are_gone`. Its other tables now get ordinary OIDs.

**Cost.** Such a database must be dumped and restored.
