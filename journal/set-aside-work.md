# Work that was set aside

After `ed69019` came rolling upgrades, PostgreSQL 16 to 18, recovery to a point in time, `interlock eject`, pg_cron, a view of clients, address rules, much speed work,
and a restructuring of the whole server. CI refused it for [one unsteady test](bugs/peer-tests-share-an-address.md). By then a review had found over 140 bugs in
`ed69019`, and we chose to mend those and add nothing.

Its single commits are gone. Its last tree is kept as **`b1fc1ab`**, and `446fd6b` restores that of `ed69019` on top. `git show b1fc1ab:CHANGELOG.md` says what it holds.

It also mended or listed some bugs that `ed69019` has. Its files have been moved and split, so each fix was made again here, with a file in [bugs/](bugs/README.md).

Carried over or mended anew: a commit that was denied before its Sync; the dated release of row locks; equal rows; upserts; waits for duplicates; the five defects of its review of
the lock manager; `nextval` behind `ALTER SEQUENCE`; deadlocks of two jobs; jobs without voters; a concurrent build that crashes; `SET STORAGE`; locales; stored expressions
in an import; roles that lock members out; `vouch`; and members that report each other absent.

Left behind: what only its own features could cause, and what is a feature or speed in itself, such as `UNLOGGED`, the database `postgres`, and table locks that wait on all members.
What it only listed has been tried here, and what showed is among [the known defects](../docs/known-defects.md).

## The features after `b3742c03`

A second body of work was kept as `13201e79`, in one commit, since its own commits were lost. CI had refused it too: eight of its last ten whole runs failed one test each by chance.
It held the shared lane, the change feed, moving in, `eject`, point-in-time recovery, rolling upgrades, pg_cron, rules for addresses, PostgreSQL 16 to 18, a new manual, and many moved files.

It came back as one merge onto `a630f14d`, by `git revert -m 2 0ccf38f7`, and is format 10. Its own format 8 was never released, and is not the format 8 of this tree.
Porting feature by feature would have repeated the moves and renames for each. A plain merge of everything would have brought mended bugs back.

**Where both sides had mended a bug, the mend of `a630f14d` stayed.** The exception is the search for lost WAL, where that of `13201e79` uses no times.
A script listed each line that `a630f14d` had added since the fork and the merge lacked, and each test whose body differed. Every line was accounted for.
Of 37 tests that the merge had changed silently, most only learned PostgreSQL 18's dialect. Six got their text back, since they would have excused a mended bug, stepped around the lane, or recorded a second time.

Left out:

| Part | Why |
|---|---|
| Lock batches | They rest on refused locks and on `has_message_passed_barrier`, which were deleted because they lost sales. Their requests span tables, and a fold needs one. |
| The void without a silent member | `b82d9ed4` built the same, and it was taken out for three regressions. |
| The donor that steps aside | It failed an open `COMMIT` on that member with `40001`. It [came back](donor-steps-aside.md) with a drain. |
| The lease on locks | It let a statement succeed by the clock, and the default mode gained nothing. |
| Whole transactions without locks | They refunded a repeated request. |

Relays were merged on, since they looked confined to optimistic sales of a hot row. That was wrong: an independent test [lost data through them](relays.md) within half an hour, and they are off.

The first whole run of the merge failed three tests of 2,604. Two were the checks of the extension's imports, after a mend of hangs had added an upward one.
The third, `a_large_schema_change_that_fails_only_at_its_commit_is_voided_and_saved_whole`, had kept a trial waiting by a bug that the same mend removed. It now rehearses a lost table lock, with the same assertions.

The lane is in, and off. A trial showed that it bypassed five fixes, which are now mended in it too, and it has [bugs of its own](smaller-defects.md#shared-lanes).

Entries of this journal that came with `13201e79` describe its builds, with those parts. The commits that they name are not in the history.

## Parked after the merge

Two pieces were finished too late for two whole runs, and were kept in the history as one commit each. Both have been brought back since.

| Work | Kept as | What became of it |
|---|---|---|
| `move-in` also compares expressions, privileges, sequences' options, the isolation level and timeouts | `928934d9` | It is in, unchanged. |
| The feed sends every write of a commit in its order, with an LSN for each row; Debezium's default statements; `SERIALIZABLE READ ONLY` | `fe6d510e` | It is in, [folded into format 10](change-feed.md#histories), and serves lanes too. The [member that once stopped](change-feed.md#a-replay-that-failed-once) on a digest is still unexplained. |

## Not done at the merge

- No independent test has had the new rule for refills, the refusal of incomplete copies, the mends of hangs or those of `move-in`.
- The whole suite has not run on PostgreSQL 18, only its tests of transactions, schema changes and data.
