# A member finished no more indexes after one that it could not build again

**State:** mended

**Scripts:** none.

**Found by** an independent tester of the fix of [member-builds-an-index-by-its-own-path](member-builds-an-index-by-its-own-path.md).

**How it showed.** A member had set an imported index on a user's function aside. Its maintenance worker then ended once a second, and a later `CREATE INDEX CONCURRENTLY` of another table never became valid there. That fix had brought this.

**Cause.** The worker caught only the errors that PostgreSQL raises, and not the extension's own. It was started again, and met the same index first.

**Fix.** It catches both (`schema/worker.rs`). The replay of a committed statement that relies on such an index had the same flaw, and stopped its member. It now goes on without the index (`schema/subtransaction.rs`).

**Test.** `rights::paths::an_index_that_cannot_come_back_does_not_keep_a_member_from_building_others` and the one after it. Both failed before.

**Cost.** None.

**Independent attack.** The finder's script passes, and a member stayed online when the sandbox refused a build in its worker. The changed test is stricter, since it counts only refusals that the worker has caught. The replay's half was only read.
