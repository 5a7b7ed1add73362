# A ping succeeded in a transaction whose lock had gone to another

**State:** mended

**Scripts:** none. It is a variant of `holder-is-not-told-that-its-lock-is-gone.py`.

**How it showed.** After its member had been frozen, a holder in an open block was answered as usual when it sent an empty query, which is what pgx and
JDBC test a connection with. So was a fast-path call, and an Execute of an open portal. And so was the ping of a holder that had been rolled back to make way for a commit.

**Cause.** The check was in the hooks that begin a statement, and these pass none. In a block that it has rolled back, the gateway answers a ping itself.

**Fix.** It is also made before the reply to the first two (`locks/pings.rs`), and when a portal is taken up again. An empty query ends the session, as a
ping that fails does on PostgreSQL: a driver may ignore a mere error there, and then take the transaction for committed. The gateway does the same in a lost block that had a lock.

**Test.** `a_holder_that_sends_no_statement_learns_that_its_lock_is_gone` and `a_ping_does_not_succeed_in_a_holder_that_was_rolled_back_to_make_way`, in `transactions/lock_holders.rs`.

**Cost.** A round trip to a majority for each such message of a lock's holder. A new report on the link, `Locked`.

**Independent attack.** Of 17 messages after a partition, every statement failed but housekeeping and the first Execute of a portal that was bound while the lock stood. Nothing committed.
