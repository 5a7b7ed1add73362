# A migration lost sales that a rule or a partition had sent on to another table

**State:** mended

**Scripts:** none. It is a sibling of `schema-swap-under-a-table-lock-loses-a-paid-sale.py` and `locks-that-leave-no-claim-let-both-commit.py`.

**How it showed.** Six clients sold while a seventh ran one kind of migration again and again, 26 kinds in all. Plain PostgreSQL lost nothing in any.
A group lost about one sale in a hundred, with locking on and off, where the migration replaced a rule `DO INSTEAD` and copied the rule's old target.
It lost up to one in ten where it ran `LOCK ONLY` on a partition that has partitions, and copied one of those.

**Cause.** Neither table was claimed. The first was taken for a pruned partition, since the executor had not opened it. No plan names the second.

**Fix.** A table that a statement names counts as used. A row also claims the partitions that it was routed through.

A comparison of 108 statements with `pg_locks` showed one more lock without a claim: the `SHARE UPDATE EXCLUSIVE` of `COMMENT`, `VALIDATE CONSTRAINT`, `ATTACH PARTITION` and their like.
That has since been [taken in the group](locks-that-do-not-meet.md).

**Test.** In `transactions::snapshots`: `a_sale_holds_the_tables_that_it_only_passes_through`.

**Cost.** A claim more for each level of partitions below the first. A writer loses to a concurrent schema change of such a level, as it did to one of the table that it names.

**Independent attack.** Eleven of those migrations were run again under load, with locking on and off, and lost nothing. The locks that are taken only to parse or plan [could lose a sale too](parsed-table-leaves-no-claim.md).
