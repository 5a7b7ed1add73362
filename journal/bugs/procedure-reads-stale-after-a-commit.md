# A transaction that followed a `COMMIT` in one message ignored the staleness bound

**State:** mended

**Scripts:** none

**Found by** an independent tester of the core, and its second cause by the author.

**How it showed.** A procedure that polled on a member which was cut off read an old value for as long as the cut lasted. So did the rest of a query string.

**Cause.** The gateway checks each message, and the extension checked a further transaction only if it was `synchronized`. Even then a failed wait was forgotten in a query string that had used PL/pgSQL, since PostgreSQL calls that hook once more for each child of the transaction's resource owner.

**Fix.** Unless the session is `local`, the backend asks its member between the two transactions. That answers at once if it is within the bound, and otherwise after a barrier. The hook acts only for the transaction's own resource owner.

**Test.** `transactions::reads::a_transaction_that_follows_another_in_one_message_keeps_the_staleness_bound`.

**Cost.** A question over a local socket for each such `COMMIT`. A procedure now gets an error where it read old data.
