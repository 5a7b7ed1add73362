# A primary key that was deleted before a rename could be inserted by a concurrent transaction

**State:** mended

**Scripts:** none; found by reading.

**How it showed.** Bob begins. Ann deletes a row and renames its table. Bob inserts that primary key and commits, where promise 2 calls for `40001`.
The test found the same after `SET SCHEMA`, a schema's rename, another type or other columns for the key, and a renamed label in it, and after an update of the key as after a delete: 20 cases of 24.
We had guessed that REPEATABLE READ was safe. Its insert passed too after the two changes that take no `ACCESS EXCLUSIVE` lock on the table.

**Cause.** A row's key is a hash of its table's name and of the primary key's columns and values, so Bob's claim did not meet Ann's. An update or a delete compares `xmin` after any schema change, but a new key has no version to look at.

| Option | |
|---|---|
| Hash a table's identity in place of its name | Tables of older builds have none that is the same on all members. It would not cover a changed key either. |
| Ask the certifier under the former name too | Exact, but only for renames, and it needs every former name. |
| Look for the dead version in the index | At READ COMMITTED no snapshot keeps it from being pruned. |
| Fail every writer that is older than a schema change of its table | Sales that wait for an `ADD COLUMN` would fail. |
| **Remember when the table last lost a key under another *keying*** | Chosen. The keying is a hash of all that goes into a row's key but its values, so no list of statements has to be kept complete. |

**Cost.** For an applier, one hash in each batch for each table that loses a key. For an insert, one read of shared memory. Neither was measured. 1.5 MB of shared memory.
An insert of *any* key now gets `40001` if both a removal and such a change fall within its transaction.

**What we wrongly left as a limit.** A commit that updated a row to what it was leaves nothing that an applier sees. After such a schema change an older transaction could write that row. We argued that it overwrites nothing.
An independent tester then sold a seat twice that way, since such an update is how the guide tells programs to prevent write skew. The test that we wrote for it showed the same if the older transaction makes the change itself.
Now an update or a delete loses if its table may have got other keys since the start (`data/table/change.rs`). That goes by who wrote the catalog rows of the table's row type, schema and key, so an `ADD COLUMN` fails nobody where there is a primary key.
The price is a needless `40001` for untouched rows, and `a_rename_does_not_hide_the_first_writer` lost the line that expected one of those to pass. Keeping each table's last keying in shared memory was rejected, because none is known after a restart.

**Found on the way.** A transaction that began before its table's schema was renamed got its `40001` only at `COMMIT`. It now gets it at the statement. That error is needless if the statement itself came after the rename, but the backend
hears of a rename while it parses, and cannot tell whether that was before it looked the name up.

**Test.** In `transactions::first_writer`: `no_schema_change_hides_that_another_has_removed_a_primary_key`, and the three after it.
