# Writers slipped into a table that was closed for a batch

**State:** mended

**Scripts:** none. `ddl::bystanders::a_batch_that_keeps_losing_gets_through_and_fails_no_commit` failed about one run in a hundred on an overloaded machine.

**Found by:** [the search for unsteady tests](../unsteady-tests.md#after-the-merge).

**How it showed.** A batch had been given its table after two losses, and ran `LOCK TABLE`. Sellers got in, waited for its rows, and got `40P01`.

**Cause.** There were two, and the closing's expiry was neither. In a trace of some 900 such locks at a load of 100, all but two took under 33 ms. Those two ran into their patience of 200 ms, so most likely a seller was in already.

- The member's lock passes to the batch. Its deputy keeps the old one until a barrier, which runs on another thread, and looked at once whether that was over. If it was, one call dropped the old lock and then took the new.
  A waiter got in between.
- A batch whose own lock went had nothing left. That lock goes after 200 ms behind a user or a slow member, and with a savepoint. Then all the other waiters got in.

**Fix.** A released lock stays for one call at least. The member asks for the table again just before its guest lets go.

**Test.** `ddl::bystanders::a_table_stays_closed_for_a_batch_whose_own_lock_comes_and_goes` fails without the second. No test can hold a thread between two lines, so the first has none.
A script that repeats the hand-over met 12 deadlocks in 806 rounds before, and none in 1,042 after, at a load of about 120. It does not tell the two mends apart, and the first cause is known by reading.

The old test also ran `LOCK` beside free-running sellers, and allowed them only `40001`. No product can promise that: a try that has no closing yet, or has outlasted it, is in a true deadlock, as on PostgreSQL.
That half is now the new test, which forces both losses and judges only a round that ends within the closing's two seconds.

**Cost.** None for a transaction that has no closed table.
