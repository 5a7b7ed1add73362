# A locked row got a second holder after an online schema change

**State:** mended

**Scripts:** `core-row-lock-gets-two-holders-after-an-online-change.py`

**Found by** an independent tester of the core.

**How it showed.** Ann held a row `FOR UPDATE`. Then a unique index was added to its table, which had no primary key, or its schema or a label of an enum in its key was renamed. Bob got the same row on another member, Ann's statements
still succeeded, and a number was sold twice through second connections. After a schema's rename a table's lock got a second holder too.

**Cause.** The group knows a lock by a hash of names, labels and, without a primary key, the columns of all unique indexes. PostgreSQL lets these changes pass a row's holder, and they gave the row another key.

**Fix.** Such a change takes the table in the group, under its old name: `ACCESS EXCLUSIVE` for a schema's rename, and otherwise `EXCLUSIVE` (`schema/rekeying.rs`). So no lock has the old key when it commits, and whoever has waited for it
gets `40001` and is planned anew. That also covers a change to a composite type, and a unique index that is dropped concurrently, disabled by a duplicate or resumed.

It does not cover [a key of a `reg*` type whose object is renamed](row-lock-is-keyed-by-an-objects-name.md), which an independent tester has shown, or a superuser's change to how a type compares, which was found by reading and not tried. There the claims still let only one holder commit.

An independent tester found that the first fix queued at once for a holder on the change's own member, and so stopped the table's sales behind an idle one. It now waits for those without queueing. Another found that it still queued behind a holder who came meanwhile. It now waits so for three rounds of holders, and only then queues.

**Test.** `transactions::lock_keys`.

With locking on, `a_sale_with_a_label_that_has_just_been_renamed_does_not_commit` had a rename and a sale pass each other. A later sale now waits, and must still get `40001`. The case of an open one has become
`with_locking_on_the_rename_of_a_label_waits_for_an_open_sale`.

**Cost.** These changes wait for the holders of rows, and with locking on for open writers, where PostgreSQL does not. Later ones wait for the change's transaction, and a cycle among them ends in `40P01`. Most of them used to lose at their commit.
For a concurrent index that lasts for one short step. Three more round trips to the lock manager.

**Tried and failed.** Nothing. To fail the holder's next statement instead would have left the row with two holders until then.

**Independent attack.** A tester ran some 40 schema changes against a row's holder, and raced five kinds of change with lockers on three members (1,679 holds, locking on and off, no overlap). Only `reg*` keys got two holders, after a rename or a `DROP TABLE`, and just one of them committed; a superuser's changes to `hstore`, `ltree`, `citext` and `isn` gave none. The fix itself stopped a table's sales on every member while the change waited for an idle holder on its own member (`rl-rekeying-stops-sales-behind-a-local-holder.py`).

**Independent attack.** The finder's script passes. The change waits without queueing only once: a second idle holder that comes meanwhile, on any member, still stops the table's `FOR UPDATE` sales until it ends (4 of 4, twice), but no row got two holders.
Both stalls are mended since, and the `reg*` keys are [an open bug](row-lock-is-keyed-by-an-objects-name.md).

**Independent attack.** Fifty renames of a key's enum label raced 3,853 short holds on three members, with locking on and off. No holds overlapped, nobody got an error, the slowest rename took 1.1 s and the slowest locker 0.3 s.
