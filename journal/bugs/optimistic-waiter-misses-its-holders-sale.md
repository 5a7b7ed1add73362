# An optimistic waiter sells its holder's number again

**State:** mended

**Scripts:** `optimistic-waiter-sells-its-holders-number-again.py` (K16)

**Found by** the independent recorder, which was then relaxed, and again by an independent trial of the known bugs.

**How it showed.** Ann held a train `FOR UPDATE`, sold the next place through a second connection, and rolled back. Bob's optimistic transaction had waited for that row, and sold the same place. `de37ec2` got it right.

**Cause.** His snapshot was from before his wait, and a holder that rolls back leaves no claim. The check against the date of her release had gone with the former default mode.

**Fix.** An optimistic query that locks a row gets `40001` if that row's last release is dated after its snapshot (`locks/late_holder.rs`). The gateway runs it again unseen if it was the transaction's first.
Its own release is not dated, so a queue of waiters gets on.

**Options.** To fail only the later statement that reads a changed table would be more exact. But then each waiter's rollback would make the next one late, and none would commit.

**Test.** `transactions::one_snapshot::an_optimistic_waiter_does_not_miss_what_was_sold_under_its_lock`, which failed on `b3742c03`.

**Cost.** That `40001` also comes if the holder did nothing, and anything else has committed meanwhile.
