# A refill that loops over an empty copy in the client drops the rows that came meanwhile

**State:** open

**Found by** a reading of [the fix for empty copies](refill-from-an-empty-copy.md).

**How it shows.** A migration reads a table and finds it empty, a sale commits, and the migration truncates it and has nothing to insert. Both commit, as on PostgreSQL.

**Cause.** That fix goes by the inserts that follow the truncation, and there is none.

**Fix.** None is known that spares a job which looks at a table and then empties it on purpose, since both send the same statements.

**Test.** `open::migrations::a_refill_that_loops_over_an_empty_copy_in_the_client_drops_no_sale`.
