# A migration with one snapshot starves if each try has a new connection

**State:** open

**Scripts:** none (K53)

**Found by** its authors.

**How it showed.** At REPEATABLE READ, or optimistic, a migration uses a busy table, locks or alters it, and uses it again. It gets `40001` whenever a sale has come in between.

**Cause.** Its snapshot lacks that sale, and [to go on could lose it](copy-then-truncate-loses-a-sale.md). The gateway keeps writers away for a third try, but counts tries by connection.

**Tried.** We looked for starvation on one connection, which [had been thought possible](../locks-before-fences.md): seven such migrations, in both modes, beside four steady inserters. Of 40 runs, 24 committed at the first try and 16 at the third.

**Considered, and not built.** Counting by role and first statement would let the losses of unrelated clients close a table to all sales.

**Test.** `open::schema::a_migration_with_one_snapshot_gets_through_although_each_try_has_a_new_connection`.
