# After a power cut on all members, one dead server keeps sales stopped

**State:** a limit

**Scripts:** `one-dead-server-keeps-sales-stopped-after-a-power-cut.py`

**How it showed.** All members lose power and one stays down. The others sell nothing until it is back, or an operator runs `interlock vouch`.

**Why there is no fix.** The members that are up see exactly what they would see if one of their disks had gone back to a snapshot, and the absent
member held the only other copy of a sale. To resume would lose that sale. So the group waits rather than guess.

**The argument, in full.** Take 2f + 1 members, of which D stays down, and two runs. In the first, the last sale was number n. In the second, sale n + 1 was flushed on D and f others, and acknowledged; those f disks then went back
to snapshots from just before it. That is a minority with old disks, which the promises allow. In both runs the members that are up have the same bytes on disk, and the power cut has emptied their memory. So they act alike, and if they
resume in the first run, they sell seat n + 1 again in the second. Three things could tell the runs apart or rule one out, and none is ours to assume.

- *A counter that no snapshot takes back,* as in a TPM, or on a machine with other power. It would have to be written before each acknowledgement, and a virtual machine's goes back with its snapshot.
- *The operator's word,* before or after: `disk_never_rolled_back` and `vouch`.
- *A weaker promise,* that dead members and old disks **together** are a minority. Then all but one of five, or two of three, could resume. But one old disk beside one member that is merely slow to boot would lose a sale, where today it costs only time.

**Test.** `faults::limits::one_dead_server_keeps_sales_stopped_after_a_power_cut`.

**A reviewer's verdict: a limit.** The two runs leave the same bytes on every member that is up, so no protocol tells them apart. It rests on the promises counting old disks apart from dead members.
That is a choice, and `disk_never_rolled_back` lets a site choose otherwise. With it, a member reads all its tables after a power cut before it votes.

## What to avoid

Do not put all members on one supply of power. If no disk at your site is ever rolled back, set `disk_never_rolled_back`. Otherwise be ready to run `interlock vouch`.
