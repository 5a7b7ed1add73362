# After a power cut on all members, one dead server keeps sales stopped

**State:** a limit

**Scripts:** `one-dead-server-keeps-sales-stopped-after-a-power-cut.py`

**How it showed.** All members lose power and one stays down. The others sell nothing until it is back, or an operator runs `interlock vouch`.

**Why there is no fix.** The members that are up see exactly what they would see if one of their disks had gone back to a snapshot, and the absent
member held the only other copy of a sale. To resume would lose that sale. So the group waits rather than guess.

<<<<<<< HEAD
In full (K37): in one run all three lose power with their logs at entry n. In another only member 2 does, and members 1 and 3 go on to sell a seat. Then 3 dies, and 1 is booted from a snapshot at n. Only one disk has gone back, so promise 1 covers that sale.
Members 1 and 2 have the same disks, empty memory and the same silence from 3 in both runs. If they resume in the first, they lose the sale in the second. With five members the same takes two old disks, which is still a minority.

| Way out | Why not |
|---|---|
| Compare the times at which the logs end, or their generations | Both are on the disk, and the snapshot may be of that very moment. |
| Commit on all members while all are up, and log it before going on without one | That entry would be on 1 and 3 alone, and goes with the sale. |
| Always commit on more than a majority | Then a dead minority stops sales without any power cut. |
| A counter in a TPM or in the firmware | A virtual machine's can go back with its disk, and a member cannot know whether it does. To trust it is the operator's word, as `disk_never_rolled_back` is. |
| A witness on another supply of power | That is a member which has not lost power. |

**Test.** `open::disks::one_dead_server_keeps_sales_stopped_after_a_power_cut`.
||||||| 0ccf38f7 (Keep the unreleased features in the history)
**Test.** `open::disks::one_dead_server_keeps_sales_stopped_after_a_power_cut`.
=======
**The argument, in full.** Take 2f + 1 members, of which D stays down, and two runs. In the first, the last sale was number n. In the second, sale n + 1 was flushed on D and f others, and acknowledged; those f disks then went back
to snapshots from just before it. That is a minority with old disks, which the promises allow. In both runs the members that are up have the same bytes on disk, and the power cut has emptied their memory. So they act alike, and if they
resume in the first run, they sell seat n + 1 again in the second. Three things could tell the runs apart or rule one out, and none is ours to assume.

- *A counter that no snapshot takes back,* as in a TPM, or on a machine with other power. It would have to be written before each acknowledgement, and a virtual machine's goes back with its snapshot.
- *The operator's word,* before or after: `disk_never_rolled_back` and `vouch`.
- *A weaker promise,* that dead members and old disks **together** are a minority. Then all but one of five, or two of three, could resume. But one old disk beside one member that is merely slow to boot would lose a sale, where today it costs only time.

**Test.** `faults::limits::one_dead_server_keeps_sales_stopped_after_a_power_cut`.

**A reviewer's verdict: a limit.** The two runs leave the same bytes on every member that is up, so no protocol tells them apart. It rests on the promises counting old disks apart from dead members.
That is a choice, and `disk_never_rolled_back` lets a site choose otherwise. With it, a member reads all its tables after a power cut before it votes.
>>>>>>> parent of 0ccf38f7 (Keep the unreleased features in the history)

## What to avoid

Do not put all members on one supply of power. If no disk at your site is ever rolled back, set `disk_never_rolled_back`. Otherwise be ready to run `interlock vouch`.
