# `SAVEPOINT` succeeded in a block that had failed

**State:** mended

**Scripts:** none. Random pipelines under faults showed it about once in ten thousand commits.

**How it showed.** A statement had failed, and the client had been told. Its `SAVEPOINT` then succeeded, and ReadyForQuery said that the block was sound. Nothing of it could commit.

**Cause.** The gateway rolled the block back just then, as for a barrier that failed, and [let housekeeping succeed](driver-confirms-a-lost-sale.md) as if the client had yet to hear of an error.

**Fix.** A block that had failed stays so.

**Test.** `a_block_that_has_failed_stays_so_when_it_is_rolled_back_under_a_savepoint_command`, among the tests of `conversation`.

**Cost.** None.

**Independent attack.** With this fix, 17 real drivers sold seats under faults and none got a wrong answer, and the 17 scripts on the replies to commits still pass.
