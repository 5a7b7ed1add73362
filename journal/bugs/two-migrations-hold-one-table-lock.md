# Two clients held `SHARE UPDATE EXCLUSIVE` on one table, and sold a number twice

**State:** mended

**Scripts:** none. It is a variant of `row-lock-with-work-on-a-second-connection-sells-a-number-twice.py`.

**How it showed.** Each held that lock on its own member, and worked through a second connection, as some migration tools do. Neither waited, and both committed.

**Cause.** The mode lets writers pass, so it took no lock in the group. It was only claimed, and only by a holder that wrote.

**Fix.** `LOCK TABLE` in that mode queues with the stronger ones, all of which it conflicts with. It raises no fence.

**Test.** `a_table_lock_that_lets_writers_pass_protects_what_is_written_through_another_connection`, in `transactions/lock_holders.rs`.

**Cost.** A round trip to the lock manager. A schema change of that table now waits for a holder on another member, as it does on PostgreSQL.

**Independent attack.** By reading, the lock queued with nobody in a `READ ONLY` transaction. That is [mended](table-lock-and-row-lock-are-held-at-once.md). Afterwards six clients on three members took it beside
`SHARE ROW EXCLUSIVE` and `EXCLUSIVE`, read-only and not, within savepoints, after earlier reads, and with locking off and on. They sold through second connections, and no number twice.
