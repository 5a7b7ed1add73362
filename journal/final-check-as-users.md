# The final check, as users

**The problem.** Lanes had become the default, and much else had changed, since [the reproductions](earlier-findings.md) and [real applications](applications-by-default.md) last ran.
Someone who wrote none of the code ran them again, and followed the manual.

**How.** The release build of `34ef4150`, on PostgreSQL 15. **Later changes to the server are not covered.** Everything ran side by side on eight cores, mostly with data in memory, at a load average of up to 177.
Running 24 reproductions at once was a mistake: it fitted the time, and cost many of them their verdict. Each result is that of the first run.

## Reproductions

**244 of 264 passed:** 216 as they stand, 10 with optimistic writers, and 18 as [adapted copies](earlier-findings.md#set-ups-that-the-new-design-rules-out). None of the other 20 showed lost data or a wrong answer.

| Script | What happened |
|---|---|
| `bench-cannot-use-tls` | **A fault.** With `sslmode=require` and no `--tls-root`, the benchmark says "no TLS implementation configured". |
| `majority-waits-for-a-whole-transfer`, `statements-wait-and-deadlock-where-postgres-would-not` | Fail as before. The README lists both. |
| `backup-cannot-leave` | Fails as written. See below. |
| `failed-copy-freezes-gateway` | Failed: it counted two connections as hung. All members stayed online. |
| `moving-hot-row-collapses` | Failed: its run with 60 clients printed no rate. |
| `no-change-data-capture` | Failed: the consumer had written nothing within its 5 s. |
| `outcome-wrong-after-restore` | Failed at a login, with "this member is starting up". |
| `imported-default-privileges-...`, `imported-views-and-rules-...`, `imported-hash-partitions-...` | No verdict: `init --from` took over 60 s. |
| `backup-has-a-setval-without-its-rows`, `failed-commit-stays-open`, `overload-denies-a-sale-...` | No verdict within 400 s. The first had made four sound backups. A trace of the second shows it going round its loop. |
| `busy-queue-hands-out-...`, `function-misses-work-...`, `tenant-sees-another-tenants-rows` | No verdict: the row did not get hot, the race was missed, and the clients did not share a backend. |
| `jdbc-commit-succeeds-after-autosave-...` | No verdict: its first connection was closed during the login. |
| `member-that-is-being-refilled-...`, `slow-starting-member-...` | No verdict: a step of the set-up did not succeed in time. |

The load is our guess for the last 16. It is no proof, and they count as not passed.

**`backup-cannot-leave` has a replacement,** which runs `interlock eject` where the original runs `DROP EXTENSION interlock CASCADE`. It passes, and we judge it fair: the same backup, the same stock server and the same insert, and a failed `eject` fails it.
It does not show that `DROP EXTENSION` works. That still reports success on a backup, and leaves `nextval` broken.

## Drivers, interleavings and applications

| Check | Result | Statements in lanes |
|---|---|--:|
| 17 drivers and pools in the default mode, under faults and crowded | 28,114 confirmed sales. None missing, doubled, half stored, or denied and stored. No false error or hang. | At least 6,297 |
| 227 pairs of programs, in 2,937 interleavings (6 for each placing, in place of 20) | None wrong or hung. Both committed in 2,641. | 7,863 |

| Failures | Default | Locking |
|---|---|---|
| Django: `update_or_create` | 46 of 1,200 | Unfinished |
| Django: `select_for_update`, `F()`, `get_or_create` | 0 | Unfinished |
| Redmine: concurrent project creations | 10 of 20 | 0 |
| pgbench, twelve clients | 44% | 0 |
| procrastinate, PostGIS, pg_partman | 0 | Not run |

`createdb` and Django's test runner fail, since they need a second database. A temporary slot cannot be made through SQL. `psql -l`, `pg_dumpall`, `pg_recvlogical` and publications pass.

## Following the manual

The README's commands worked as written, with this build in place of `make build`, and the demo passed its audit.
Then six clients sold about 100 seats a second through three members, in the default mode. We upgraded from an earlier build of format 8, turned archiving on, deleted the bookings, wiped a member that archived, restored, and left.

| | 98 MB | 1,046 MB |
|---|--:|--:|
| Rolling upgrade of three members | 5.4 s | 5.9 s |
| Longest time without a sale during it | 67 ms | 74 ms |
| First full backups | 3 s | 13 s |
| `init --from-archive`, to the first login | 28 s | 32 s |
| Sales before the mistake, and how many the restore lacked | 2,708, 0 | 4,757, 0 |
| `backup`, and `eject` of it | 0.8 s, 3.9 s | 4.9 s, 7.7 s |
| `eject` of a member | 6.5 s | 6.4 s |
| Sales in all, and how many that member lacked | 13,019, 0 | 14,422, 0 |

The filler rows compress very well, which flatters the archive. One member also went back to the old build, and forward again. What tripped us, and is now in the guide:

- **An upgrade is not free of failed sales.** Ten open transactions lost their connection in each, all before their `COMMIT`. None was left in doubt.
- `interlock check` exits 1 before an `eject` if another member is down, although those that are up agree.

Both builds write format 8, so `upgrade finalize` had nothing to do.

**ARCHITECTURE.md,** read before any code, gave the right path for a sale. It did not say how the write set reaches the gateway. Its recipe for a constraint left out lanes, and constraints between two tables. All three are added.

## Not run

`load-starves-the-log`, which needs a quiet machine. The script in `trade-offs`. The originals of the adapted scripts. The controls on plain PostgreSQL for drivers and applications. The isolation specs, `make` from a fresh clone, and anything on PostgreSQL 18.
Unfinished when this was written: pretix, dbt and the regression suite.
