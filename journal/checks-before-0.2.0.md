# Independent checks before 0.2.0

One tester, who had written none of the code, tried each subject through SQL and the commands, on loopback. That took about 80 minutes in all, with several runs side by side.
The machine was very busy, and most builds were debug builds. **No acknowledged commit was lost, except by a take-over, which says so.**

## Found

| Find | Now |
|---|---|
| A statement that ended just at its `statement_timeout` [hung the next one](bugs/late-timeout-hangs-the-next-statement.md) for ever. So did a timeout within the deferred `BEGIN`. | Mended. Neither came back in 44,000 transactions of the second kind and 4,300 of the first. |
| A take-over that said "withdrawn" had committed on one member. When that returned, it stopped the old site, and so all six. | Mended. Only a member with a quorum stops others, and the message admits the doubt. |
| A take-over skipped 100 million values of each sequence. Inserts then failed in tables with ranges of partitions or short codes. | It skips a million, or `--skip-values`. A `smallint` that a trigger or a domain fills still overflows by default. |
| An old site that had crashed, and then met the new one, could be ejected only without its last commit. | The manual gives another order of steps, which was not tried. |
| After a take-over, a restore chose the expelled member's archive, since it reached further. | The manual says to move that away. |
| `move-in` did not name 11 of 74 later changes to a schema. | Seven are left, all documented: identity, replica identity, and built-in or extensions' objects. |
| `interlock check` says that the members differ while a replica still builds an index `CONCURRENTLY`. It agreed again within a second. | Open, and in the manual. No test expects it to fail. |

The first came of one client that hung in a test of something else. Tuning each statement's length to its timeout then hung six clients of six within seconds.
The last showed once just after a switch, where we did not look again. It then showed 4 times in 11 with a slow index and no switch, and never in 35 switches with a quick one.

## Tried without a find

| Subject | What was tried | Again at `d0b21412` |
|---|---|---|
| [A place that ends at a local wait](bugs/place-outlasts-a-local-wait.md) | Twelve mixes of advisory locks, table locks and timeouts at a hot row, for 6 s each | Yes |
| The search of `SKIP LOCKED` | 948 random cases against a model of its rows and its locks, and 23,000 jobs of a queue with a member killed | 334 cases |
| SERIALIZABLE | 601 stories of a read that must lose, over some 50 types and values and many plans, on 15 and 18 | On 15 |
| Convoys | 66 clients in eight settings for 10 s each, with errors, cancels, timeouts and a fault | Yes |
| Replicas | 105,000 reads in six styles over 150 s of faults, for staleness and order | For 60 s |
| A planned switch | 22 under load, ten of them beside a fault, and 21 during long work | Yes |
| A take-over | With open jobs, rebooted, wiped or outdated survivors, a commit to void, and an old site that returns | Some |
| The manual's standby site | From `init` to the switch back, with TLS | No |
| The move from 15 to 18 | Under load. The command ended when its old member was killed, and `--finish` later brought all the rows. | No |
| A crowd | 3,000 clients on 48 backends a member, nine times for 12 s. Some hung up or canceled. Nothing that was refused had committed. | No |
| Timeouts and cancels | Tuned to the end of a statement in 16 styles, beside clients without any | Only at random |
| [A lone statement that leaves its lane](bugs/lone-statement-stays-open-on-18.md) | 29,000 strings and pipelines on 18 | On 15 |
| [A skipped creation](bugs/skipped-creation-counts-as-a-change.md) | With event triggers, a drop elsewhere, and a member that is behind | No |

The crowd's driver was itself too slow, so that run says nothing of speed. Its sales step by step fell to between 10 and 20 a second, and some connections closed without an error. We traced neither.

We read the split of lock modes and the lifetimes of the extension's state, and found no change of behaviour that was not meant.

## Changed tests

A second reader went through those that [the earlier check](checks-of-replicas-and-serializable.md#changed-tests) left unread, five tests of `a630f14d` that are gone, and those changed since.
Two were too weak, and are mended: the audit's test took any error for the loser's, and nothing tested that the pool counts refusals for its throttle on logins.
One is weaker than it was. On PostgreSQL 18 the protocol's fuzzer sends no Query within an open pipeline, which only `clients::protocol` now covers.

## Not tried

- Anything on PostgreSQL 16 or 17. The hangs' mend was later tried on 18 by somebody else: none in 20,000 timeouts, where the build before it had five.
- A standby site at the group's full rate, or on separate machines.
- Only read: the mends for a hidden table, for orphaned files and for missed upgrades, the allocator's recent blocks, and the prefetch.
- Whether any test now covers `BEGIN ISOLATION LEVEL SERIALIZABLE` in a failed block, which the earlier check found missing.
