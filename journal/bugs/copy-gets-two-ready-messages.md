# A COPY that was pre-empted as it began got two ReadyForQuery messages

**State:** mended

**Scripts:** none

**Found by** an independent tester of clients and connectors.

**How it showed.** tokio-postgres sends a Sync before its data, and another after it. With six sellers, 27 connections died in 30 s with "unexpected message from server". Nothing was confirmed falsely.

**Cause.** The gateway drops the first Sync as it relays the data. If the transaction was rolled back before that, both were answered. And if the `40001` came before the `COPY` had begun, the driver sent a CopyFail and a Sync for
which it expects no answer. That breaks it on PostgreSQL too, where no conflict fails a `COPY` so early.

**Fix.** It is dropped as the client is told that the `COPY` has begun. The second pair is dropped in a block that the gateway has failed. With only the first of these, the driver still lost its connections.

**Test.** `a_copy_that_is_preempted_as_it_begins_gets_one_ready`, in the gateway, and `clients::losers::tokio_postgres_keeps_its_connection_…`.

**Cost.** None.

**Independent attack.** A second tester sent 8,120 contended copies in tokio-postgres's order of messages (alone, in a block and behind a savepoint; finished, given up and malformed), of which 393 lost before they began and 1,176 afterwards. No answer was out of step, and exactly the confirmed rows were stored. tokio-postgres itself kept its connections through 965 losses.
