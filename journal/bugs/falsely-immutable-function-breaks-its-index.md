# A function that is falsely `IMMUTABLE` breaks its index

**State:** a limit

**Scripts:** none

**Found by** comparing [the promises](../promise-audit.md#promises-that-became-weaker) with their earlier wording (D5, D59).

**How it shows.** A unique index's function reads a table. Once that table has changed, the same seat is sold again.

**Cause.** As on PostgreSQL, the declaration is believed, and the old entries keep their keys.

**Options.** Not tried: refusing such functions. That would stop programs whose function reads a table that never changes.

**Test.** `open::schema::a_unique_index_holds_although_its_function_reads_a_table`.
