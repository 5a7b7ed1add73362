# Any client could crash its member's PostgreSQL with an Execute in a failed block

**State:** mended

**Scripts:** none. Random sessions met it, on plain PostgreSQL 15.20 too.

**How it showed.** `BEGIN`, a Query that fails while it runs, some other message, and an Execute of the unnamed portal. The backend crashed, and all sessions of that member ended.
The same messages on each member would have stopped sales.

**Cause.** A Query runs in the unnamed portal, which borrows its text and plan from the memory of that message. After an error the portal stays until the block ends, and the memory is used again.
PostgreSQL reads both before it refuses the Execute.

**Fix.** When that memory is freed, the extension clears those two pointers (`session/portals.rs`). The Execute gets `25P02`, as it does where PostgreSQL is lucky.
The gateway could not do it as surely, since a Bind that fails may or may not have replaced the portal.

**Test.** `clients::leftovers::an_execute_behind_a_query_that_has_failed_does_not_crash_the_member`.

**Cost.** A look-up of that portal after each message that analyzes a statement.

**Tried and failed.** To clear them at the rollback. A `ROLLBACK TO` that fails in a block that has failed already leaves such a portal, and no rollback follows.

**Independent attack.** [Random sessions](begin-leaves-a-portal.md) with stray Executes, Describes and Closes crashed nothing. After a failed `ROLLBACK TO` we give `25P02`, where PostgreSQL read the freed plan and gave `55000`.
By reading, the callback touches only a portal that a failed Query has left, and dropping that uses neither pointer.
