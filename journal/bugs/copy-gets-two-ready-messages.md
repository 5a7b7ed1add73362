# A COPY that was pre-empted as it began got two ReadyForQuery messages

**State:** mended

**Scripts:** none

**Found by** an independent tester of clients and connectors.

**How it showed.** tokio-postgres sends a Sync before its data, and another after it. With six sellers, 27 connections died in 30 s with "unexpected message from server". Nothing was confirmed falsely.

**Cause.** The gateway drops the first Sync as it relays the data. If the transaction was rolled back before that, both were answered.

**Fix.** It is dropped as the client is told that the `COPY` has begun.

**Test.** `a_copy_that_is_preempted_as_it_begins_gets_one_ready`, in the gateway.

**Cost.** None.
