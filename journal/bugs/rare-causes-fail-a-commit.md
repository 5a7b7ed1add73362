# A few rare causes fail a `COMMIT` without any fault

**State:** open

**Scripts:** none

**Found by** the authors of the fixes below, by reading. A second reader made each show but the last, and weighed it.

**How it shows.** Every statement succeeds, and the `COMMIT` gets an error. Nothing has committed. Unpatched knex and Lucid [take that for success](failed-commit-passes-for-a-sale.md).

| Cause | Why it stays |
|---|---|
| A role with more power [revokes a membership](role-holds-off-its-revoke.md) of one that has a migration open. | Each member replays the migration with the rights that its role has then. If the `REVOKE` waited instead, any role could keep a membership by idling. |
| An index's [keys depend on the role](key-depends-on-the-role.md), and the last role's write was rolled back to a savepoint. | The function is wrongly declared immutable, and the refusal keeps a duplicate out. To compare before each write would refuse an update that replaces the doubtful row. |
| At REPEATABLE READ or past 8,192 claims, a transaction and its deferred trigger [both change keys of one table](deferred-trigger-redates-a-claim.md), beside a new reference. | The trigger runs within the `COMMIT`, so no statement is left to fail. The finer claim broke a foreign key. `SET CONSTRAINTS ALL IMMEDIATE` moves the trigger to a statement. |
| A transaction [stores a `reg*` value](dropped-reference-stops-all-writes.md), and changes an older row that names the same object in a table without a key. Then another drops that object. | The drop comes after the last statement. To have it wait would make every audit row lock what it names, which PostgreSQL does not. A primary key ends it. |
| A sale has [released an advisory lock](released-advisory-lock-fails-a-commit.md), and its next holder is a job with one snapshot that waits for a reader. | The reader may be waiting for that sale, so the sale must not wait for the job. It has no test. |

An insert that stores no row, as with `ON CONFLICT DO NOTHING`, was listed with the second cause. We tried it, and it commits.

**Test.** `open::commits`.
