# The earlier reproductions, against the new default

**The problem.** 223 of 225 reproduction scripts passed at `de37ec2`. Since then the default has become READ COMMITTED with locks, strong table locks are held on every member,
process ids are group-wide, and more is refused. Each of those can bring an old bug back, and each can also make a script's set-up impossible, which looks the same from outside.
So someone who wrote none of those changes ran the scripts, and looked into every one that did not exit 0. A script that could not do its work never counts as a pass.

**How.** Debug builds, with data in memory, on four cores of a machine whose load average was 70 to 180. The first build was `4eeb40f9`. The second was `e2342126`, which added
whole transactions and table locks. **Nothing after `e2342126` was run.** Where a script ran on both, the table has the second result.

## Totals

| Subject | Scripts | Pass as they stand |
|---|--:|--:|
| Commit replies | 17 | 6 |
| Divergence | 12 | 12 |
| Contention | 9 | 6 |
| Long work | 12 | 11 |
| Operations | 4 | 4 |
| Outages | 27 | 24 |
| Schema locks | 8 | 7 |
| Wrong answers | 23 | 18 |
| Hangs | 12 | 11 |
| Import | 6 | 6 |
| Lock holders | 8 | 8 |
| Logins | 6 | 5 |
| A new column beside sales | 1 | 1 |
| Read committed | 13 | 12 |
| Restores | 4 | 3 |
| Rights | 18 | 15 |
| Sessions | 8 | 5 |
| Slow members | 11 | 11 |
| Snapshots | 8 | 8 |
| Wrong by default | 13 | 12 |
| **All** | **220** | **185** |

**No script showed a wrong answer or lost data.** Of the 35 others, 1 met a small regression, 13 pass with optimistic writers, 15 need a copy, 5 fell to the load, and 1 is a known bug.
One of the 5 never gave a verdict. Five scripts on logins ran on the first build only.

**Not run:** the 12 scripts on disks and the 11 on recovery, which were run apart from this check; the 5 on day-two operations, the 8 on missing features and 7 of the 8 on new outages, which are later work;
and `one-dead-server-keeps-sales-stopped-after-a-power-cut.py`, which stays by decision.

## One regression

`lock-handed-to-second-connection-freezes-table.py` waits until `pg_locks` shows a `LOCK TABLE ... IN ACCESS SHARE MODE` that is queued behind a holder on its own member. At `e2342126` only
`interlock.locks` showed it, against what the manual says. A copy that asks that view passes, so the hang itself is not back. `81147181` has such a statement wait in PostgreSQL first. The script has yet to be run on it.

## Set-ups that need writers who do not wait

One thread writes a row through two connections, and so now waits for itself. Each of these passes unchanged once the database has `interlock.optimistic = on`:

- `commit-succeeds-after-an-ignored-deallocate.py`
- `django-confirms-a-sale-that-it-rolled-back.py`
- `empty-query-confirms-a-lost-write.py`
- `jdbc-commit-succeeds-after-autosave-caught-a-conflict.py`
- `jdbc-rollback-throws-with-autosave.py`
- `odbc-confirms-a-lost-sale.py`
- `perl-commits-a-payment-without-its-booking.py`
- `psycopg-is-stuck-after-a-savepoint-fails.py`
- `failed-commit-stays-open.py`
- `unique-collation-violated.py`
- `applier-queues-behind-clients.py`
- `slow-statements-disconnect-their-whole-role.py`, but see [what the passes hide](#what-the-passes-hide)

`restart-denies-a-commit.py` passes that way too, for another reason. It interrupts a `COMMIT` after 250 ms of a 700 ms flush, and by default that commit was not yet under way:
the first lock after a quiet time waits for one round of the log. The client was rightly told `57P01`. A longer pause, of 600 ms, did not help. A copy that makes one sale beforehand passes in the default mode.

## Set-ups that the new design rules out

Each has a copy that passes at `e2342126`. Only the set-up differs, unless the table says otherwise.

| Script | What stops it | The copy |
|---|---|---|
| `tenant-sees-another-tenants-rows.py`, `new-client-writes-to-the-table-of-an-old-statement.py`, `prepared-now-dates-from-another-client.py` | They tell by `pg_backend_pid()` that two clients shared a backend | Sets `interlock.local_ids` |
| `error-text-makes-a-member-discard-its-database.py` | It kills `pg_backend_pid()`. That hit nobody, since a client's pid is above any that Linux gives out | The same |
| `old-session-becomes-new-role.py`, `terminated-session-lives-on.py`, `uncaptured-write-commits-on-one-member.py` | The owner grants a predefined role | The superuser grants it |
| `row-that-names-a-dropped-table-cannot-be-deleted.py` | A primary key of type `regclass` | Has no key |
| `moving-hot-row-collapses.sh`, `table-fence-aborts-strangers.sh`, `healthy-member-calls-itself-lagging.sh` | They set `brisk_max`, which had no effect and is now refused | Leaves it out |
| `postgres-js-confirms-a-write-that-did-not-commit.py` | It needs a conflict at the commit, and a sale that starts on a member just cut off. The barrier now refuses that sale first | Optimistic, with `interlock.consistency = auto` |
| `implicit-row-locks.py` | The writer now waits for the holder, or yields to it | Lets either lose, and still fails if both commit. Passes by default and optimistic |
| `deadlock-of-jobs-outlasts-its-clients.py` | A schema change now waits for a reader before it opens its job | Sets `interlock.rehearse_lost_table_locks`. A second copy, without that, checks that sales go on beside the waiting statement and after the deadlock |
| `asyncpg-never-gets-past-a-member-that-is-cut-off.py` | **It fails, by decision:** 20 logins of 20 get `57P03`. A member [no longer closes its port](bugs/old-drivers-stop-at-a-refusal.md#the-port-stays-open) for asyncpg 0.27 | Uses the shipped load balancer, as the guide advises and the script's heading allows. All 20 must get in, where one was enough |

**Is a program that followed the manual of `de37ec2` broken without gain, or without an upgrade step?** We found none. The changelog has a step for process ids, predefined roles, `reg*` keys, `brisk_max`,
asyncpg and the default mode, and the old guide already asked for a load balancer in front of asyncpg 0.27. That one is the only step back: a program that ignored the advice, and tried its login again, used to get in.

## The load

| Script | What it did | What settled it |
|---|---|---|
| `row-lock-is-released-before-the-commit.sh` | 1 of 10 jobs "handed out twice" | It gives the first session 250 ms to log in and lock, and counts a second session that came first as a fault. A copy that waits for the lock: 0 of 40, on both builds |
| `cancel-is-lost-behind-a-load-balancer.sh` | 6 of 6 twice on the first build; on the second no verdict, and then 5 of 6 | It gives psql one second to log in. A copy that waits until the statement runs: 12 of 12 |
| `overload-denies-a-sale-that-asyncpg-has-committed.py` | Ran past a limit of 150 s that we had set | Passed in 239 s, within its usual 400 s |
| `backup-has-a-setval-without-its-rows.py` | The same, after 8 sound backups | Passed in 230 s on the first build, and in 75 s on the second |
| `load-starves-the-log.py` | "The sales were slow even before the load" | `de37ec2` said the same on those cores. **It has no verdict,** and needs a quiet machine |

The load is our reading of the first two, and the copies bear it out. They were not compared with `de37ec2`.

## Known before

`statements-wait-and-deadlock-where-postgres-would-not.py` fails as it did at `de37ec2`, in [its cases without a key](bugs/rows-without-a-key-wait-needlessly.md).

## What the passes hide

- **A known bug now reaches more clients.** `slow-statements-disconnect-their-whole-role.py` only asks that no bystander loses its connection. At `de37ec2` all 30 bystanders committed. Now 22 to 28 get `25006`, since
  [a statement that ignores interrupts](bugs/stubborn-statement-takes-its-member-out.md) holds up the applier, and their barrier waits for that. The cause is the default of `interlock.consistency` alone:
  with `auto` all 30 commit, and `de37ec2` with `synchronized` refuses 29.
- **A schema change that waits for a table lock stays queued after its client has closed the connection,** for the 10 s that we watched. Sales on all three members passed it.
- **A follower's `COMMIT` takes four round trips by default, and two if it is optimistic.** That is for one `INSERT` into a table without a key, with 63 ms for a round trip: 250 ms against 130. On the leader both take one.

## A wrong guess

Our first copy of the cancel script looked for the statement in one member's `pg_stat_activity`, and counted 2 of 6. That view shows a query only for the member's own clients, so the other four were never sent a cancel.
