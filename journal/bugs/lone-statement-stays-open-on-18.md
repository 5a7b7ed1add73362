# On PostgreSQL 18, a statement that left its lane was confirmed and not committed

**State:** mended. No release had it.

**Found by:** the first whole run of the tests on PostgreSQL 18 with lanes on. Five tests of hot rows hung.

**How it showed.** A statement outside a block, sent as a simple Query, waited in a lane for a row, and went on in a backend. Its client got `UPDATE 1`, but its transaction stayed open.
It kept the row from all others, and was lost if the client then left.

**Cause.** The gateway has a backend take over by an Execute of `SHOW`, in front of the client's message. PostgreSQL 18 runs whatever follows an Execute in an implicit block, which only a Sync ends.

**Fix.** In a transaction that was taken over, the end of each statement also ends that block (`compat::end_pipeline_block`). That commits nothing by itself.
A Query then commits as on PostgreSQL 15, and in a client's own pipeline the next message begins the block again.

**Rejected.**

- *An Execute of one row,* which leaves its portal suspended, begins a pipeline too.
- *Ending the block before the statement* would let the first of several statements in a string run as if it were alone.

**Test.** `transactions::lane_answers::a_lone_statement_that_leaves_its_lane_commits`, which is also in `make check`, so that CI runs it on 18.

**Wrong guess.** That `make check PG=18` was enough. Run the whole suite on 18 before each release.
