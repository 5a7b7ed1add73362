# A `COMMIT` fails, and a library takes that for a sale

**State:** open

**Scripts:** none (K7, K8, K59)

**Found by** an independent review of the documents and the journal.

**How it shows.** A fault fails a `COMMIT` in any mode, and any rival fails an optimistic one. knex and Lucid confirm that sale. Prisma 6 loses a connection, and psycopg 3 can get out of step.

**Cause.** A member that has lost the majority or its locks cannot commit, and those libraries ignore or mishandle the answer.

**Mended in part.** Only silence keeps knex from confirming, so its `COMMIT` now tries not to fail. It is known by the texts `BEGIN;` and `COMMIT;` (`conversation/libraries.rs`).

- It waits for up to a minute while its member is cut off or lags, whether or not it is in flight (`replicator/src/patient_commit.rs`).
- If its locks were lost, it [takes them again](../../crates/locks/README.md#taking-lost-locks-again), and commits if nobody has used them.
- A table without a key and a deferred check need the group before the hand-off, and so still failed it (`patient-commit-fails-with-no-rival.py`, from an independent test). The backend now waits too,
  and has its locks taken again on the same terms (`extension/src/locks/patience.rs`). To hold the `COMMIT` in the gateway would have missed one that is sent before the cut is noticed.
- psycopg that has prepared nothing is now closed when the group fails a Sync behind a Flush, and so confirms nothing. It is known by libpq's Describe of the unnamed portal.

**Cost.** Such a `COMMIT` keeps its connection for up to a minute, where it got an error within two seconds. A cancel, a drain or the client's leaving ends that with `08007`.
One that waits before its hand-off keeps its backend too, is not ended by a drain, and gets `57014` for a cancel.
Table locks wait for it on a member that lags. Other users of libpq's pipelines must connect again after such a Sync.

**Mended in the client, for those who load [`examples/knex_commit.cjs`](../../examples/knex_commit.cjs).** No server can do it: a member that dies closes its sockets, and knex confirms after that too.
That file makes `commit()` wait for `executionPromise`, the one promise that knex rejects. Lucid calls the same method.

- `clients::knex_commit` loads that very file, and tries five forms of knex 3.1.0 and Lucid 21.8.0. All throw after a `40001`, and after a member is killed before or during the `COMMIT`.
  Without the file, three of the five confirm after that error and after the earlier kill. The tests assert that too.
- The first draft was an `async` function. By reading, a callback that does not await its `trx.commit()` would then end the program with an unhandled rejection, though it handles the error rightly. So the promise is marked as handled.
- It does not look at the tag. A program that catches a statement's error and commits gets `ROLLBACK` and no error, as with node-postgres alone.
- **Not built:** a setting that refuses the writes of a knex without the file. It would stop programs that use the callback form rightly. So the bug stays open.

**What remains.** Without that file, knex still confirms a `COMMIT` that fails because its member dies or restarts PostgreSQL, as on PostgreSQL. So it does if the fault lasts over a minute, or a rival has used one of its locks meanwhile,
or any table was locked or changed meanwhile, or the lock manager has moved since, or it had an advisory lock, a table lock or over 256 locks.
So it does if a full pool evicts its backend meanwhile, or a deferred trigger cannot draw from a sequence.
And any rival can fail an optimistic one. Prisma 6 and pg-cursor are as before.

**Tried and failed.** These come of reading knex 3.1.0, Lucid 21.8.0, pg-cursor and psycopg 3.1.7. Only the last was built.

- **Another answer.** knex catches every rejection of that query, and Lucid awaits only that. pg-cursor ignores every error once it has the tag, and takes ReadyForQuery for success.
- **No answer, for good.** knex's callback form sends the same bytes and handles errors rightly. It would lose a connection of its pool each time.
- **A malformed message,** in the hope that node-postgres throws. That would end the program, with all its other sales.
- **To have knex take locks although it is optimistic.** Its commits would then not fail, but its user has asked for the opposite. It would also change the waits of any script that sends `BEGIN;`.
- **To evict a silent member only once it is in the way.** Under load it always is, and `SKIP LOCKED` would hide a dead member's seats for longer.
- **To submit the write set without locks.** A holder in between may have worked through another connection, and left no claim.
- **To take only the row locks again.** Our own test showed that commit passing a `LOCK TABLE` that had been rolled back.

**Independent attack.** 560 holders whose locks a rival had used all got `40001`, and 19,529 commits under 46 faults lost nothing. In a quiet group a commit passed a `LOCK TABLE` that was rolled back, since releases are dated by commits
(`retaken-commit-passes-a-table-lock.py`). The manager now remembers which members were away during a table lock.

**Test.** `clients::faulty_commits`. What remains has `open::modes::a_commit_outlasts_its_members_loss_of_the_majority`.

**A `COMMIT` that waited in its backend outlived its client,** and committed at the heal, after that client had sold again (`abandoned-commit-lands-after-the-cut.py`, from an independent test). The gateway now hears of that wait, and ends it.
