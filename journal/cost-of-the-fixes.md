# What the fixes cost

Each file in [bugs/](bugs/README.md) has its own cost. This is all of them together, against `ed69019`. Nothing was tuned.

## Speed

Five members and the driver on one machine of 32 cores that ran nothing else, with release builds, taken in turns. Every run is listed, and every audit passed.

    interlock bench sale --workload seat --clients 200 --seconds 15
    interlock bench sale --workload quota --locking --clients 100 --services 200 --seconds 15

| | Plain sales a second | p99, ms | Quota with locking, a second | p99, ms | Both with their loads, s |
|---|--:|--:|--:|--:|--:|
| `ed69019` | 18,400 / 15,841 / 15,940 | 24 / 22 / 23 | 827 / 807 / 760 | 522 / 754 / 803 | 53 / 54 / 53 |
| `36a0d18` | 14,949 / 18,117 / 15,704 | 24 / 20 / 22 | 656 / 713 / 715 | 807 / 754 / 713 | 64 / 64 / 64 |

**The plain sale's median fell by 1%, within the noise, and the contended one's by 12%.** The processors waited 13, 34 and 32 s for their host in the older build's runs, and 30, 3 and 19 s in the later one's.

Later fixes [added a round trip](bugs/row-stays-locked-after-its-commit.md) to each commit that holds locks. So the contended workload was run again, for 12 s, with both builds made without link-time optimization:

| | Quota with locking, a second | p50, ms | p99, ms | With its load, s |
|---|--:|--:|--:|--:|
| `ed69019` | 697 / 730 / 697 | 27 / 26 / 26 | 856 / 872 / 623 | 21 / 20 / 20 |
| `3f0408d` | 601 / 581 / 618 | 36 / 32 / 30 | 909 / 827 / 766 | 36 / 33 / 33 |

**Its median is now 14% lower.** The plain sale was run on that code too, and passed its audits, but by a mistake its rates were not kept. An earlier state of the code:

| | Plain sales a second | p99, ms | Quota with locking, a second | p99, ms |
|---|--:|--:|--:|--:|
| `ed69019` | 19,657 / 17,241 / 16,979 | 18 / 20 / 20 | 803 / 757 / 747 | 487 / 569 / 877 |
| `a269bf9` | 16,415 / 17,033 / 14,850 | 21 / 20 / 24 | 694 / 670 / 682 | 668 / 766 / 909 |

There they fell by 5% and 10%. The processors waited 6, 16 and 19 s for their host in the older build's runs, and 17, 11 and 27 s in the later one's.

An earlier comparison came out worse:

| | Plain sales a second | p99, ms | Quota with locking, a second | p99, ms | Inserting 100,000 seats with locking, s |
|---|--:|--:|--:|--:|--:|
| `ed69019` | 14,918 / 17,270 / 18,861 | 24 / 20 / 19 | 677 / 726 / 829 | 905 / 897 / 618 | 1.0 / 0.8 / 0.7 |
| `56e0287` | 12,365 / 11,229 / 15,969 | 30 / 32 / 23 | 665 / 656 / 707 | 692 / 864 / 897 | 12.5 / 3.7 / 3.3 |

There the plain sale's median fell by 28%, and the contended one's by 8%. The machine's host was busy, and more so in the later build's runs: its processors waited 47, 62 and 18 s for the host,
against 29, 6 and 1 s. The rates follow those waits, so these runs cannot say how much of the fall is ours. Two still earlier comparisons had fewer of the fixes:

| | Plain sales a second | p99, ms | Quota with locking, a second | p99, ms | Inserting 100,000 seats with locking, s |
|---|--:|--:|--:|--:|--:|
| `ed69019` | 18,062 / 18,361 / 16,200 | 20 / 19 / 34 | 779 / 771 / 775 | 750 / 786 / 709 | 0.8 / 0.9 / 0.8 |
| `e733b43` | 17,577 / 17,108 / 19,506 | 19 / 20 / 18 | 744 / 722 / 782 | 860 / 717 / 811 | 3.5 / 3.3 / 9.6 |

The first had the default of two million seats for both workloads:

| | Plain sales a second | p99, ms | Quota with locking, a second | p99, ms | Both with their loads, s |
|---|--:|--:|--:|--:|--:|
| `ed69019` | 17,841 / 15,140 / 17,767 | 20 / 24 / 19 | 803 / 825 / 813 | 635 / 758 / 676 | 64 / 64 / 64 |
| `945cb8a` | 18,842 / 19,252 / 15,839 | 18 / 18 / 22 | 502 / 770 / 748 | 1,012 / 582 / 860 | 248 / 225 / 247 |

- In those two the plain sale's ranges overlap, so they show no cost. The contended workload's median fell by 4% and by 8%, and its worst run by 38%.
- **A statement that locks many rows is far slower,** since it [locks each by itself](bugs/rows-fetched-ahead.md), with a round trip to the leader. With locking on that is every
  statement that writes many, except `COPY`. In both modes it is `SELECT ... FOR UPDATE`, unless that is [a plain scan](bugs/scan-pays-a-round-trip-for-each-row.md).
- A transaction's first lock on a table's rows, and with locking on its first write, takes [one more round trip](bugs/table-lock-and-row-lock-are-held-at-once.md). So does [a deferrable unique value](bugs/deferred-value-waits-too-soon.md), and [the login of a role with a limit](bugs/session-limits-do-not-hold.md).
- Each write under [an index on a function of an OID](bugs/applier-calls-a-users-function.md) takes a round of votes.
- A client that can create in a further schema of its search path pays [two more calls of an index's function](bugs/key-depends-on-the-search-path.md) for each row.
- With locking off, [each statement of a lock's holder](bugs/holder-is-not-told.md) takes a round trip to a majority. That was not measured.
- A query that calls a user's function [gets no parallel workers](bugs/parallel-worker-reads-unseen.md), and large sales of a busy row [no longer share a commit](bugs/convoy-becomes-a-job.md). Neither was measured.
- Each member [reads its PostgreSQL's WAL](bugs/file-written-while-postgres-runs.md) as it is written, with at most a fifth of a core and about 8 MB. That was not measured.
- A sole voter, and a member with `disk_never_rolled_back`, [flush twice](bugs/log-that-lost-its-end.md) for each commit. That was not measured.

## Availability

- psycopg 3 [loses its connection](bugs/psycopg-gets-out-of-step.md) when a pipeline that has fetched outside a block fails at its commit. `COMMIT AND CHAIN` [leaves a lost block failed](bugs/lost-chain-begins-no-block.md).
- Clients that try their hosts in one order, as with libpq before 16, are [no longer spread](bugs/logins-refused-for-balance.md) until their first member is overloaded or full.
- A member that is 3 s behind [loses its locks](bugs/hung-member-keeps-its-locks.md), and the sessions that held them, if another wants one.
- A member that stays slow [is given a database again and again](bugs/slow-member-fills-its-disk.md), and a disk needs room for twice `log_retention`.
- A member fetches the database [whenever its files are in doubt](bugs/copy-put-back-in-place.md). A group of one [needs `interlock vouch`](bugs/founders-old-disk.md) after it was copied, and after a reboot if it has seeds. So does [a group of up to four](bugs/first-members-go-back-together.md) that was moved by copying.
  A sole survivor whose [database is ahead of its log](bugs/database-ahead-of-its-log.md) stays down until an operator founds a group on it.
- After a crash, a member [scans its recently written tables](bugs/damaged-wal.md) before it votes, which will be slow on a large database. That was not measured.
- A member stays stopped [if its locales or time zones have changed](bugs/members-with-other-locales.md), and does not start [with too little memory](bugs/member-starts-with-too-little-memory.md).
- A writer claims [every table that it has locked](bugs/bound-write-leaves-no-claim.md), used or not, and so loses to more migrations. For that it walks its own locks in each message that uses rows, which was not measured.
- There is more `40001`: for whoever [reads a busy table before locking](bugs/next-holder-misses-the-last.md), for [writers beside `ALTER SEQUENCE`](bugs/renumbering-repeats-a-number.md), and for
  [a job without voters](bugs/job-keeps-its-tables-without-voters.md).
- A member [restarts its PostgreSQL](bugs/hung-applier-is-never-ended.md) if an applier hangs for 15 s. A read-only `LOCK TABLE` needs a majority.
- A statement that calls [a volatile function of an unknown library](bugs/function-in-c-acts-twice.md) is no longer retried.
- A follower that is over 50 ms away [steps aside in a quiet group too](bugs/far-member-is-noticed-late.md), if another member wants its locks.
- A migration [waits for other members' lockers](bugs/schema-change-passes-a-row-lock.md), at four more round trips. A statement that waits for a table [gets `40001`](bugs/sale-planned-before-a-migration.md) if a schema change commits meanwhile.
- A member that is half the staleness bound away [waits for a barrier](bugs/far-member-serves-stale-reads.md) in most transactions. A job that holds a lock [is aborted](bugs/job-outlives-its-row-lock.md) after 0.7 s of its origin's silence.
- A member that is out of service [takes no connection for up to 10 s](bugs/old-drivers-stop-at-a-refusal.md) after it has refused asyncpg, not even for local reads.
- `LOCK TABLE` in `SHARE` mode or above [hears from every member](bugs/table-lock-passes-a-plain-statement.md), for up to 3 s if one hangs. It waits for plain statements in transaction blocks, and they for it. That can have a member which is 50 ms away set aside as lagging.
- A change that [gives rows other keys](bugs/row-lock-gets-another-key.md), as a schema's rename does, waits for their lockers and keeps them out.
- `SELECT ... FOR` [fails with `53200`](bugs/row-locks-are-silently-not-taken.md) past 262,144 rows in a transaction, and is slower past 32,768.
- A rebuild of a catalog [waits at most 5 s for a lock](bugs/rewrite-of-a-catalog-stalls-its-member.md). A `setval` or `RESTART` from a value that another member has overtaken [gets `40001`](bugs/range-reserved-by-a-maximum.md).
  For five seconds, [so can another session's](bugs/range-reserved-through-a-pool.md), an operator's too, and its check may wait for a barrier. A transaction that has called `setval` [is no longer retried](bugs/rerun-repeats-a-setval.md).
- An index whose function looks names up [is filled by a step of the log](bugs/late-build-goes-by-the-authors-path.md) under `CONCURRENTLY`, as a unique one is: the statement waits for all members, and a cancel leaves the index invalid.
  A member that has set one aside needs a `REINDEX` through that member. Each new index on a user's function has [its author's path](bugs/member-builds-an-index-by-its-own-path.md) in `pg_attribute`.
- Under an index on a user's function, these are refused: [a write in the transaction that adds a field to a type which it holds](bugs/new-field-rebuilds-by-another-path.md), and [some rare mixtures of roles and search paths](bugs/rows-that-were-not-compared.md).
- Newly refused: [a row whose key depends on the search path](bugs/key-depends-on-the-search-path.md) or [on which of its transaction's roles computes it](bugs/key-depends-on-the-role.md), [an import with stale `regproc` values](bugs/imported-regproc-prints-a-number.md), [a temporary row that names a new object](bugs/temporary-row-names-a-new-table.md), [an import with foreign tables](bugs/imported-foreign-table-is-written-twice.md), [functions in C that call `nextval` themselves](bugs/autoinc-repeats-numbers.md), and [imports that `CREATE` would refuse](bugs/import-accepts-what-create-refuses.md).
- A `setval` [gives `40001` to transactions in flight that have drawn](bugs/voided-lease-is-drawn-after-setval.md), and a transaction that only draws passes a barrier at its commit.
  One that goes back [costs up to two more entries in the log](bugs/repair-from-an-old-snapshot.md), and beside sales may leave a gap or get `40001`. Each is [applied alone](bugs/backup-has-a-later-setval.md).
  `RESTART` with a value [can get `40001` in the same way](bugs/restart-from-an-old-snapshot.md). Beside sales a `setval` [takes one more attempt](bugs/second-setval-loses-to-the-first.md). With locking on, a transaction that draws without a barrier [has one more claim](bugs/forward-setval-fails-sales-with-locking-on.md).
- A transaction that has used a table [cannot truncate, drop or rename it](bugs/copy-then-truncate-loses-a-sale.md) if another has written it since the snapshot. On a busy table it must lock first, or try three times on one connection. So [a Django migration that backfills and then removes a field](bugs/backfill-then-drop-loses-to-sales.md) fails at every run unless it begins with `LOCK TABLE`.
- A `STABLE` function that [writes in its `WITH`](bugs/inlined-write-repeats-a-number.md) is refused.
- [Types have OIDs above 2^30](bugs/type-oids-differ-between-members.md), in no order, and `interlock.dropped` keeps a row for each that is dropped. Those of an older build stay as they are.
- A turn at a hot row [may last 320 ms](bugs/queues-for-several-rows-never-settle.md) on a member whose holders are mostly slow, and 2 s while the log stands still.
- A schema change that calls [a function which computes with OIDs](bugs/voters-agree-on-an-oid-by-chance.md) sends its rows, or is refused if it builds or checks a constraint.
- `40001` can now come [at a Parse](bugs/lost-block-forgets-its-settings.md), and [in place of an error about the schema](bugs/rival-migration-fails-with-another-error.md).
- A copy of a whole table [is synchronized](bugs/stale-copy-commits-before-a-truncate.md).
- A commit that holds locks [makes one more round trip to the leader](bugs/row-stays-locked-after-its-commit.md) before it is answered.
- A procedure [fails on a member that is cut off](bugs/procedure-reads-stale-after-a-commit.md), and so does the commit of a transaction that [has caught such a refusal](bugs/caught-refusal-commits-half-a-sale.md).
- `SERIALIZABLE` [is refused a statement after its `BEGIN`](bugs/refused-begin-commits-what-follows.md). A backup from `ed69019` [may be refused](bugs/upgrade-skips-the-refusals.md) for what an import is.

## Formats and protocols

| | Now | An older one |
|---|---|---|
| Data directory | 5 | Refused, and left untouched. `interlock init --from` takes its backup. |
| Log | 2, with a salt in each segment, new commands and new fields | Refused |
| Checkpoint | 3 | Refused |
| Protocol between members | 11 | Turned away, so there is no rolling upgrade |

The database has two more tables, `interlock.locales` and `interlock.dropped`, and `interlock.applied` has a digest. A data directory has a new file, `extents`. The log has a new command, `Resume`, and its marker may hold [an operator's acceptance](bugs/accepted-copy-is-forgotten.md). A membership [counts forced recoveries](bugs/recovery-order-strikes-again.md). Builds from between `ed69019` and this one are not told apart, and must not be mixed.
