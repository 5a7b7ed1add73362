# Leads from the fixes after `b3742c03`

What their authors saw and did not follow. Most come of reading.

## Whole transactions and barriers

- rerun.rs: second runs with FOR KEY SHARE, keyless tables, partitions, SKIP LOCKED; more 40001 for `ORDER BY load LIMIT 1 FOR UPDATE`.
- barriers.rs: barriers inside DDL, event triggers, row triggers of big loads, stable functions called from PL/pgSQL expressions.
- ROLLBACK and COMMIT now wait without a timer for the manager: look for hangs with a frozen or lagging manager.
- A later statement is PARSED before its own barrier, so in one string or pipeline it may not find a table whose creation was acknowledged meanwhile.
- Queries of BEFORE triggers under a cascade, and in parallel mode, pass no barrier of their own.
- A cut-off member answers ROLLBACK before its eviction frees the rows.
- A writer can wait 2 s behind an unused place. The fence on ROWS after a batch's first loss is raised whatever its connection does next (optimistic only, 2 s).
- The gateway's reruns each restart statement_timeout, and burn sequence numbers.

## Large transactions

`dev up --set replication.threshold_halvings=N` (8 to 16), or `INTERLOCK_SET=... scripts/test`.
- Folds (crates/locks/src/folds.rs): hand-over or crash of the leader with two large loads open; savepoints; session advisory locks across several large transactions; optimistic writers. The simulation does not fold.
- Owed locks (locks/owed.rs): a function or trigger that runs its first query late in a bulk statement; EXCEPTION blocks; cascades; writing CTEs.
- jsonb / interval / tsvector unique values beside busy updaters: a locking inserter now trusts its own look-up instead of the kept-value claim.
- A bulk insert that owes a lock, and a true rival on the same member, can deadlock (40P01 at a statement; PostgreSQL gives one 23505). Set-aside's fallback-deadlocks-... is otherwise about lanes only.
- K65: deferrable unique without a primary key might be put off now that own versions claim nothing. Not tried. K64 not tried.
- An OPTIMISTIC job of over 4 million claims can still fail a holder's COMMIT (its list is not screened). In known-defects.md; no open test.
- FOR KEY SHARE SKIP LOCKED of a keyless row past an updater's 8,192nd can fail the locker's COMMIT. After LOCK TABLE late in a large transaction, claims are not checked at the statement. Both by reading.
- Optimistic transactions with over 131,072 selected rows pass another's fold in the screen.
- A rollback to a savepoint keeps keys that went into an older fold.

## Schema changes and sequences

- `have_stood_since` (locks/tables.rs) switches the early-dated claims of table_locks.rs, named_tables.rs, outdated_plans.rs and renames.rs off unless the member registered anew or its deputy lapsed.
  No test forces a lapse (deputy killed, PostgreSQL's lock table full, a cut without an eviction) between a statement's Bind and its Execute.
- Schema locks (subject_locks.rs): parallel restores, idle migrations, an extension's update under sales.
- A REINDEX with writes: large tables, TOAST, readers on other members, a function that fails on a member that was away (untested fallback).
- A migration that moves the epoch may be a deadlock's victim at COMMIT. With a writer on another member that waits for its row, the writer was the victim each time, so a change for it was dropped.
- `VERDICTS_PATIENCE` (replicator/deputy.rs) lets a table lock pass hand-offs after 500 ms: a timer, not a confirmation.
  Eight frozen leaders under `LOCK TABLE` and inserts made it fire twice, and failed none of 8,313 commits. Without it a member that applies slowly keeps tables closed. The mend is to wait until those write sets are certified.
- ANALYZE, VACUUM, REINDEX CONCURRENTLY and DETACH CONCURRENTLY whose client has gone may still stay queued for a weak lock.

## One member's faults

- K125: screening is never suspended, so look for a state in which the lead never moves and optimistic writers wait for good. Untested: a manager that lags or is a learner; an unregistered leader whose deputy hangs.
- A hand-over to a successor that is heard but cannot win now holds commits for up to 4 s at a time, where it was 0.5 s.
- K194: other duty cycles; two starved members; flapping on an overloaded machine (grep "slow to answer").
- K198: the member with the longer log is far or lagging, so the lead moves straight back.
- K195's check covers heap writes by clients only. The spool at a statement's end, index builds, CLUSTER, temporary files and a job's worker (failed tries after `NoRoom` leave dead rows) can still fill a disk.
- K56 is not mended, and has no open test. `wal::remove_leftovers` could take every unknown file number, listed before PostgreSQL starts; but a full disk keeps PostgreSQL from starting at all.
- A wait for a reservation does not make its origin wanted, so the find's hung-disk variant (15 s, where D177 says about 5) should be unchanged. No open test.
- Seen 5 times: with a wrong MTU, a locking load's origin goes `minority`, not `lagging`, so its status probably does not blame the MTU.

## Commands that change a group

- Removal: of the leader under load, two at once, a transaction open past 90 s (that path, `end_sessions`, has no test), the asker killed or cut off, a frozen target.
- `recover`: orders on several members whose union is all voters; left-out members that run while a recovery is pending (they may now connect, and could be donors, until it is logged).
- Two members moving at once; a wrong `peers.advertise`; `init` and `join` killed at each step (`join` has no test); stopping all members under load.
- `accept-copy` does not refuse while another member could give a database later. `vouch` still warns only afterwards (both K13).
- A member that the asker cannot reach, but the leader can, is removed without a drain.
- A first recovery that has committed its empty entry still beats a longer log.
- Three survivors (uncommitted tail past two gaps; longer old log; commit past one gap) can outvote each other in a circle and elect nobody.

## Upgrades and imports

- A member that stays down through TWO upgrades (5 to 7 to 8) may get other rights on `hold_tables` and `keys_to_mend`: logs of 5 to 7 name no format.
- A format-5 CREATE INDEX CONCURRENTLY on a function whose text hides its need of a path leaves the index invalid on a member that was down, with a log line, until a restart or REINDEX.
  Mend: `worker::retry_indexes()` in `at_commit::before_commit` for `ImmutableFunction`; mind `rights::paths`, which races with it.
- Damage that b3742c03 has done is not repaired: mixed entries of K182 (the CHANGELOG says to create the index again), an imported UNLOGGED partitioned table or tablespace,
  and backups that lack our settings. A donor still passes over links in silence.
- Bare CR line ends in postgresql.conf are misread. Leads not tried: format 6 with a member down; power cuts and full disks during a backup or an upgrade.
- `session/overloads.rs`: false refusals matter most (two were found and mended). Try PostGIS, intarray, pg_trgm, hstore, named and variadic arguments, parallel workers, partition keys.
- `keys_to_mend()` now scans tables for their owner: inside transactions, beside migrations.
- `init` as root and the first start as the service's user, under systemd (the token in /dev/shm). Standbys, also from `pg_basebackup -R`.

## Unsteady tests

- K100: [done since](restored-checks.md#checkpoints). Timed checkpoints strike only slow runs.
- K101: each of the three passed 30 of 30 at a load over 200. No new cause. K117: the unnamed tests are still unknown.
- K102: a start after a crash flushes 981 files in turn (2, 18, 55 s with 0, 15, 50 ms added). Not mended.
- K109: readers did ride in convoys (shown, mended). That this was verify's 08007 is only likely: six runs did not reproduce it.
- K204: the sender of the SIGTERM is unknown.
- an_index_that_looks_names_up…: the step that failed exists only in set-aside. Unchanged.
- K110: a short leader, two short members, and a WAL that fills first (still 40001). Does a member that voted no_room always come back? With K195's mend too.
- VACUUM FULL and REINDEX SYSTEM beside sales and schema changes: that member's appliers now wait.
- `sql::last_ending` under standard_conforming_strings = off.
- A job that comes before the deputy's next look (20 ms) may still deadlock with maintenance.

## Not begun

The five failing scripts of `day-two/`, K32, K37 to K43, K45, K56, K64, K65, K79, K80, K87 to K89, K91, K94, K99, K100, K104 and K105. [The other suspicions](suspicions.md) have been tried since.

## After `101aaba1`

Much of the above has since been mended, or has its expected failure. These are left.

**Fixes that are left to try**

- knex's `COMMIT` still fails after a short cut if the sale wrote a table without a key, or has a deferred check. That needs locks that are taken again under a running backend. Taking locks again is not in the simulation.
- `VERDICTS_PATIENCE`, and a timer of 250 ms in `hand_offs.rs`, still stand for a confirmation. They should wait until the write set is certified. Eight frozen leaders fired the first twice, and failed none of 8,313 commits.
- K22 by a counter of the group, K39 with its two mends, and K40 by the design in its file.
- Never attempted: K33, K41 to K43, K45, K47, K51 to K55, K71, K73, K76, K88, K91, K121, K123 and K124.

**Unchecked**

- No independent test has had `fa9d8e8a`. [A second reader](tests-of-the-fixes-after-101aaba1.md) found that K18's argument does not cover `setval(…, max(n))`, and that partial fixes are left for K12 and K80.
- No test was seen to fail without three of the operator's fixes: the private HTTP address, the circle of three survivors, and half of the longer log's. Nor was `a_write_set_whose_locks_were_given_up_is_refused_each_time`.
- `a_member_that_is_cut_off_takes_local_readers_beside_asyncpg` passed, and is an expected failure again. That is the price of K60.
- The tests that only got the shipped checkpoints, and the changed ones of `verify` and the interleavings, ran fewer than 30 times.

**Leads**

- A `stuck` member may show a voided commit to `local` readers after an order or a refill. [Mended](bugs/stuck-member-shows-a-voided-sale.md).
- `recover` takes a failed TLS handshake for silence. The status does not say whose word a suspect awaits. Many jobs under 16 MB escape the check of the log's room. All three are mended.
- `CLOSE ALL` and `pg_advisory_unlock_all()` by the extended protocol are still refused on a member that is cut off.
- Two operator commands at once share one `.new` name in `setup/`.

**The reproductions at `eae529bb`,** on a saturated machine: 90 of the 97 passed, and three of the five of `day-two/`. K3, both of K21 and K22 are open, and K110 is open again. Two gave no verdict:
K194's found the machine too slow, and `member-remove-leaves-too-few-databases-…` waits for `stopped`, where a member whose logins hang stayed `starting` for those 30 s. It passes without that wait. Why that state differs is not known.
- The last two independent tests describe mends for `recover` beside a moved member or another build, and for a skipped ending behind a lost chain. A waiting suspect's status does not mention `vouch`.
- In one recorded run at a load of 180, an update of 250,000 rows had no answer after 44 s. The record is lost.
- `recover` accepts a sole survivor that has no database, which then only waits for a donor. [Mended](bugs/recover-takes-a-running-member-for-gone.md).
- K69 showed in eight recorded runs at `76738d56`, against two before. [That was chance](bugs/accepted-copy-hides-outcomes.md).

## After `ebcbdf90`

The last section's mends for knex, `recover` and lost chains are done. These are left, beside the leads that end each account of [the search](search-at-ebcbdf90.md) and of [the tests of the fixes](tests-of-the-fixes-after-ebcbdf90.md).

**First.** [The check at `3991205a`](independent-check.md) left a fence standing (seed 10), which no earlier one had. It may be a regression. `9a49d50d` lets a write set that holds a fence wait for a job, and lets a job fence an advisory key. Neither is shown to be the cause.

**Where to search.** Seven finds had one pattern: claims also order the appliers and date the grants, so one that certification can spare may still be needed, and one without a lock fails a `COMMIT`.
No test has yet had upgrades under faults, backups under sales, interrupted transfers, groups of nine, TLS, JDBC or real frameworks' migrations on this code.

**Fixes that are left to try**

- A later statement that misses a new name: its file has a prototype for query strings.
- A canceled concurrent build, and K121: log the creation with its `Invalidate` step, fill it at the origin, and only then log `Validate`, which sets the other members off.
- The two timers that let a table lock pass a hand-off. They fail a `COMMIT` only if a fault keeps it from the log for half a second, and we found no way to stage that.
- K39 and K40, as before. Only read: K42, K43 and K47. Never attempted: K45, K54, K64, K65, K71, K73, K76, K88 and K124.

**Unchecked**

- Four tests of knex's `COMMIT` stage their story again on a new group if the lock manager has moved. No run has needed that.
- Only scripts show the archive's bound, the build's look at every tick, and the mend of unrelated drops. Nothing shows the barrier for a deferred value, or that small jobs count together against a log's room.
- `be4a1508` reversed the test that a load fails if one member's log is short. That is the price of K110, and it brought [an outage](bugs/full-log-and-a-dead-member-stop-sales.md).
- `655bfad2` and `4ed31619` were only read by their tester. The change to connection limits was built for PostgreSQL 15 alone.

**Leads**

- A full log's room may be measured only every 10 s, so its member can fetch a database just after room was made. `set_witnessed` also clears the mark of a log whose older entries are unreadable. Both are mended.
- A frozen member is still silence to `recover`. An import does not carry `client_encoding`, nor a backup `interlock.portable_types`. All three are mended.
- If the deputy's backend is replaced, an owner does not borrow its lock again, and may get a false `40P01`.
- `statement_timeout` may not cover a first attempt's wait at the gateway's barrier.
- A failed test of `verify` deletes its history.
- `is_checking` lasts for a whole attempt, so a rerun may go untimed after a procedure's `COMMIT`. In one run a table lock still waited 5.7 s for a concurrent build's turn.
- No independent test has run `2f0ca608`, `a0469fa8` or `0486419d`.

## After `c3616d4c`

[The standing fence](bugs/fence-outlives-its-member.md) and the operator's leads above are mended. [The last search](search-at-c3616d4c.md) has what is left. Take the hang of the schema fuzzer first.
