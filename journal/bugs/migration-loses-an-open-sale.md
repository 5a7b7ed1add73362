# A migration under a table lock lost a paid sale, and a renamed label stopped the group

**State:** mended

**Scripts:** `schema-swap-under-a-table-lock-loses-a-paid-sale.py`, `enum-rename-beside-sales-logs-a-commit-that-stops-the-group.py`

**How it showed.** A sale that was open during a copy and a swap of schemas committed into the old table. One beside `RENAME VALUE` committed with the
old label, which no member could apply.

**Cause.** A transaction that met a redefined table claimed it only from that change, although it had written it before, and even while the change was
missing from its caches. Rows could also be encoded with stale caches, and certified from a later position. A sibling: a statement that was parsed
before the swap and ran after it wrote the old table.

**Fix.** A table is claimed from its first use, and never from a change that has not been announced. That also makes a collision in `last_change`
harmless, since only a table that is unused and unchanged is claimed later. Each cut reads the invalidations first, and holds the write set's position
before a change that is still being announced. A snapshot does not move past a redefinition of a table whose rows it has locked. A writer loses if its
table's schema was altered after it may have looked up the name (`schema/renames.rs`).

An announcement now ends before the change's locks are released, and not after. A writer that had waited for those locks could otherwise count as
concurrent, which accounts for one failure of `a_writer_that_waited_for_an_index_build_commits` on a busy machine: with that moment stretched, the old order fails it.

**Test.** In `transactions/snapshots.rs`: `a_table_is_claimed_from_its_first_use_whatever_is_redefined_later`,
`a_sale_that_was_parsed_before_a_swap_of_schemas_does_not_go_to_the_old_table`. Also `a_change_to_a_table_that_is_mistaken_for_another_hides_no_lock_on_that`, which makes two
OIDs collide, and both tests of `ddl/announcements.rs`, which hold a commit up before its invalidations and after its locks.

**Cost.** A transaction that is open during `ALTER SCHEMA`, and writes in that schema, gets `40001` even if it writes only afterwards.

**Rejected.** Having the replay lock every table of the schema, which can fill PostgreSQL's lock table.

**Independent attack.** Those last three tests were written for it, and each fails once its part of the fix is taken out. No wrong commit was found, but
[a needless `40001`](sale-loses-to-an-old-rename.md) was.
