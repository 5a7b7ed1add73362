# A refill under a new key or into a new partition overwrote a sale

**State:** mended

**Scripts:** `refill-under-a-new-key-overwrites-a-sale.py`, `refill-under-a-new-primary-key-overwrites-a-sale.py`, `refill-into-a-new-partition-overwrites-a-sale.py`

**Found by** two independent tests of [the last fix](refill-under-other-keys-overwrites-a-sale.md).

**How it showed.** A migration copied a table, a sale committed, and the migration emptied the table and refilled it from the copy. Both committed, and the sale was gone, against promise 2.
It took a new, replaced or retyped primary key, a new partition, new serial keys, a later `ALTER ... USING`, or a `DROP` and `CREATE` in place of the `TRUNCATE`.

**Cause.** A refill was left to its rows' claims, except in a list of cases. A claim names a row by its table and key, and a migration can change both, even after the insert. So no list is complete.

**Fix.** One rule, which looks at no key (`locks/refills.rs`). If a transaction truncates or drops a table that it has used, and that another has written since its start, no row that it inserts afterwards may end up in that table.
A table is known by its OID and its name, and by those of its ancestors, from before the transaction moved it. The `40001` comes at the insert, or at the later statement that renames or attaches the filled table.

**Test.** `ddl::refills`: 19 refills get `40001`, the same 19 commit if the table is locked before the copy, and migrations that refill nothing commit beside a sale.

**Cost.** The insert fails whichever rows it has, so also if they are no copies. A complete refill under the old keys failed already, unless the rival had only inserted or deleted. On a table that is never quiet, lock it before reading it.
An insert costs one look at a local variable more.

**Options that lost.**

- Asking `is_rekeyed_by_itself` at every refill mends a changed key. It sees no new partition, no new serial key and no later change.
- Failing the `TRUNCATE` or `DROP` itself, as with one snapshot, is simpler still. But it refuses every job that looks at a busy table and then empties it, which overwrites no row.
- Failing every later insert, into any table, does the same to each migration, since its tool records the version in a table.
- Counting rows that were inserted *before* the emptying would cover a swap too. But a transaction that has read a busy table, and only then locks, copies and swaps it, is right and would never commit.

**Limit.** So a table that is filled first, and then renamed or attached in the place of another, has what it was filled with, as on PostgreSQL. Lock the old one before you copy it.
