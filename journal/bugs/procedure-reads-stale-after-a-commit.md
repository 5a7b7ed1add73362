# A transaction that followed a `COMMIT` in one message ignored the staleness bound

**State:** mended

**Scripts:** none

**Found by** an independent tester of the core, and its second cause by the author.

**How it showed.** A procedure that polled on a member which was cut off read an old value for as long as the cut lasted. So did the rest of a query string.

**Cause.** The gateway checks each message, and the extension checked a further transaction only if it was `synchronized`. Even then a failed wait was forgotten in a query string that had used PL/pgSQL, since PostgreSQL calls that hook once more for each child of the transaction's resource owner.

**Fix.** Unless the session is `local`, the backend asks its member between the two transactions. That answers at once if it is within the bound, and otherwise after a barrier. The hook acts only for the transaction's own resource owner.

**Test.** `transactions::reads::a_transaction_that_follows_another_in_one_message_keeps_the_staleness_bound`.

**Cost.** A question over a new local socket for each such `COMMIT`: 20,000 of them, with nothing written, took 4 to 5 s on busy cores and 0.3 s before. A procedure now gets an error where it read old data.

**Independent attack.** At first a failed check also failed a pool's reset, a `local` read, and the next message of a block that had only begun. It now fails only a query that uses tables under a snapshot from that message.
The test is `what_follows_a_rollback_on_a_cut_off_member_fails_only_if_it_would_be_stale`.
A second tester found that a `DO` or a `CALL` which ran no query still took a stale snapshot for its block. Any statement now counts, and that test has the case.
