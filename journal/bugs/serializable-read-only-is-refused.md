# Debezium's snapshot was refused

**State:** mended

**Scripts:** none. A review ran Debezium's statements through pgjdbc.

**How it showed.** `SET TRANSACTION ISOLATION LEVEL SERIALIZABLE, READ ONLY, DEFERRABLE` got `0A000`.

**Cause.** The level was refused before the statement had come to `READ ONLY`.

**Fix.** Such a transaction gets one snapshot, which is a prefix of the log. PostgreSQL orders serializable transactions only among themselves, and none of ours writes.
If it is then made `READ WRITE`, its next statement is refused. [The whole level](../serializable.md) has since replaced that refusal.

**Test.** `transactions::hermitage::a_transaction_that_only_reads_can_be_serializable`.

**Cost.** None.
