# Independent checks of replicas, SERIALIZABLE and the cheaper sale

Each feature and shortcut was tried by someone who had written none of it, on a busy machine and mostly in a debug build. **Few of the mends were then tried by anybody but their authors.**

| Subject | Minutes | Found | Left |
|---|--:|---|---|
| [Replicas](../docs/replicas.md) | 20 | Six faults. The worst gave a voided commit to the feed. | A sole voter with a replica waits for `vouch` after a reboot. A second test confirmed four of the five mends. |
| [SERIALIZABLE](../docs/serializable.md) | 29 | Five. Errors in an index scan were mangled or crashed PostgreSQL, and a caught validation was no read. | A skipped `CREATE TABLE IF NOT EXISTS` counted as a change, which was [mended later](bugs/skipped-creation-counts-as-a-change.md). Nine of PostgreSQL's isolation specs timed out, so they say nothing. |
| [The donor that steps aside](donor-steps-aside.md) | 10 | Its drain closed sessions that held advisory locks. | |
| The mends of convoys, the cheaper gateway, and the two shortcuts of [the surge](surge.md) | 45 | A cancel became `40001`, and an early `40001` could not be caught. | Advisory locks before a hot row stall it, since `1c34b234` also for sessions that keep their backends. Admission under a large crowd was not tried. |
| A standby site, which is parked | 30 | Six. A failed take-over stayed armed, and later sold a seat twice. | |

## Recorded histories

Twelve runs in three modes, on `4a9e7ea0` and on two builds before it, had 88,353 acknowledged commits and 104 faults. None was lost. Four failed for outcomes that were `unknown` after an operator's order, which is [a limit](bugs/order-gives-up-commits.md).
These builds had neither replicas nor SERIALIZABLE.

A thirteenth was cut off by its time limit, and is unchecked. In it the leader was asked to leave, just after a member was added. It drained for 90 s and was not removed. [That is how long a drain waits for a transaction](bugs/drain-seems-to-hang.md).

## Changed tests

A second reader found them as strict as before, with these exceptions:

- Outside the tests of faults a slow leader no longer hands over, so only those tests see that.
- The audit of claims asks less of a convoy's followers. Its new test takes any error for the loser's.
- The test that replaces the refusal of `BEGIN ISOLATION LEVEL SERIALIZABLE` covers no failed block.

Nobody has yet read these: the raw client's filter for the notice of a slow rerun, two unit tests of the pool's throttle on logins, and the tests that replace two expected failures, of a missed name and of a lost chain.
The seven group tests of the surge ran 15 times, and not 30.

## Parked

`git log --grep=Unfinished:` lists these, and any later state of them.

| Work | Why | To bring it back |
|---|---|---|
| A standby site, a major upgrade by `move-in`, and replicas in `interlock verify` | The finds above are not all mended. | `git cherry-pick 2f10ae0193985f6cd001babf6d61e7c2d46e4bfd` |
| A place ends when its backend waits in PostgreSQL | It mends the stall by advisory locks, and came after the last whole run. | `git cherry-pick 34703b31aba19ea0ec8483193c60a173faeb0c30` |
