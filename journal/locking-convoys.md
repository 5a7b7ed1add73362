# Convoys that hold their locks

## The problem

Only optimistic transactions rode in convoys, since [an earlier form that took no locks](bugs/whole-transaction-passes-a-lock.md) refunded a confirmed sale.
So the default mode committed one transaction for each round of the log at a hot row, about 700 a second. The goal is 5,000 by single statements, and 2,500 by whole sales.

## Options

The figures are a prototype's, in commits a second for an increment and for one with an insert. It had five members on seven cores, and gave 1,266 and 594 without convoys.

| Option | Prototype | Verdict |
|---|---|---|
| Each rider asks for its locks | 6,360 and 1,766 | Kept as the second run, which finds the rider whose lock was refused. |
| **Followers owe their locks until the hand-off** | 6,309 and 3,360 | Chosen. [The argument](../crates/gateway/src/hot/README.md#convoys-that-hold-their-locks). |
| No locks, and the write set yields to holders | 7,594 and 5,571 | Not built. It needs the same rules, and a turn cannot keep holders from starving it. |
| Certify the first rider's reads too, and spare it its barriers | | The prototype did. Here it is an ordinary transaction, so a convoy of one loses nothing that it would not alone. |
| A last statement rides, after earlier ones have been answered | | Not possible. Those ran in another backend, and to run them again is a [relay](relays.md). A block rides if all its statements come with its `COMMIT`. |

## Wrong guesses

- **That a run which shows its clients nothing is harmless.** A follower that has passed a locked train holds the seats behind it, in the heap or in the group. The train's holder would skip them, and say "sold out".
  So debts are settled in each rider's order and all or none, and a `NOWAIT` or `SKIP LOCKED` that has its lock waits for a convoy in the heap.
- **That a draw must settle all debts.** Then each rider of a table with a serial key would pay two round trips. It settles only if its own rider needs one of them.
- **That a rider has passed its barrier.** That may have been for its `Parse` alone, with the statement arriving during the wait. Such a transaction no longer rides.
- **That a caught error makes a shape unfit.** One repeated request a second would then end all convoys. It sends only its rider away, and counts as a wasted run.

## Results

**Neither goal was shown.** These figures are from a busy machine, with a load of 135 to 200 on 32 cores, so only their ratios mean anything.

Commits a second, in three alternating runs of `interlock bench SCENARIO --default-mode --seconds 4 --services 100` on five members, with lanes on and data in memory. The hot row had 300 clients,
and was offered more than it could take. The plain sale had 100 clients. The debug builds shared eight cores with compilers, and the release builds 24 with tests. The new release build had no link-time optimization.

| Scenario | Debug, before | Debug, after | Release, before | Release, after |
|---|--:|--:|--:|--:|
| `hot` | 152 / 188 / 277 | 2,834 / 3,007 / 2,092 | 177 / 183 / 194 | 692 / 628 / 1,834 |
| `hot-sale` | 71 / 46 / 96 | 322 / 287 / 260 | 33 / 47 / 46 | 179 / 114 / 93 |
| `sale` | 369 / 811 / 757 | 679 / 807 / 730 | 750 / 766 / 948 | 438 / 912 / 746 |

Every audit passed. The plain sale's difference is within the noise. Convoys of `hot` had 50 to 58 riders, of at most 64, so their rate was set by how much processor the one backend and the next applier got.
Those of `hot-sale` had 8 to 44. We suspect that the larger ones were cut off at 250 ms, and did not check that.

`interlock verify` with a crowd kept every promise in three runs of 30 s, with kills, partitions and pauses. Its convoys were small: the default mode had 33 followers, `interlock.locking` 231, and all modes mixed 93.
Its clients are spread over many lines, and in one run under half of the rides committed, which bars a shape. That needs a look on a quiet machine.

## An independent attack

A tester who had not built convoys found five faults.

| Fault | Kind | Its script, before and after |
|---|---|---|
| [A follower locked an unchanged key's parent](bugs/convoy-locks-a-parent.md) | Wrong answer | One to three tries in ten missed the row, and then none of 120. |
| [A holder timed out behind a follower](bugs/convoy-times-out-a-holder.md) | Needless error | 1 to 3 tries in 130, and then none of 238. |
| [A rollback asked for owed locks](bugs/convoy-rollback-asks-for-locks.md) | Needless error | It failed, and then did not. |
| [Convoys outlasted their 250 ms](bugs/convoy-outlasts-its-time.md) | Speed | 15 sales a second, and then 30. Without convoys, 26. |
| [Work before the hot row was serialized](bugs/convoy-serializes-slow-sales.md) | Speed | 43, and then 242. Without convoys, 280. |

Each rate is of one run of a debug build on a busy machine. There `hot-sale` on three members gave 623 / 563 / 692 before these mends, and 544 / 453 / 851 after, which is within the noise.

The argument had three gaps. It took a predecessor's row to look like a committed one, and PostgreSQL can tell them apart. It took the heap to show every holder on a member, and a lane's are not there.
And it weighed a convoy by its runs, and never by their time.

To keep tables with foreign keys out of convoys would have mended the first too, but most hot rows have one. To weigh a rider against each convoy's own verdict would also catch
short work, but noise could then end convoys that are worth having. So the pace is the measure, and sales of 3 ms stay in convoys: they got 138 a second, and 244 without.

## What remains

- A follower pays a round trip for each row of `NOWAIT` or `SKIP LOCKED`, for each table without a primary key that it writes, and for a draw that comes after a write which it owes.
- A query string with several statements does not ride, except for one statement and its `COMMIT`.
- The change feed shows a convoy as one transaction, now in the default mode too.
