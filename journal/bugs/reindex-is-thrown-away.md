# A `REINDEX` in a transaction that writes was confirmed and thrown away

**State:** mended

**Scripts:** `reindex-in-a-migration-is-thrown-away.py` (K169)

**Found by** an independent test of other systems' reported bugs.

**How it showed.** A unique index's function was corrected, and a migration ran `REINDEX` and noted itself in a table. No index was rebuilt, and a seat was sold twice.

**Cause.** The rebuild ran in the client's transaction, which a hand-off rolls back. Only advice travelled.

**Fix.** The transaction notes the indexes that it has rebuilt. If it is handed off, for whatever reason, its write set ends with a `Rebuild` of each (`schema/online/rebuilt.rs`).
If a function left the sandbox, the rows travel with their entries. One that has rebuilt a catalog's index is refused.

| Option | Why not |
|---|---|
| Refuse the commit | Migration tools do just this. |
| Replay the statement's text in its place | That would make every `REINDEX` in a block a job, and miss one in a pipeline, which passes for a lone statement. |
| Always send the rows | A large table would exceed the limit on a write set. |

**Cost.** Such a transaction is a job, and every member builds the index. The change is new in format 8.

**Test.** `ddl::migrations::a_reindex_…`, three tests.

**Independent attack.** The replay failed on a member whose `VACUUM FULL` had dropped the TOAST table (`reindex-migration-fails-after-a-vacuum-full.py`). That member now has nothing to rebuild.
The test is `ddl::migrations::a_reindex_is_replayed_on_a_member_that_has_no_toast_table`.
