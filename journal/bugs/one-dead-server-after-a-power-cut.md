# After a power cut on all members, one dead server keeps sales stopped

**State:** open

**Scripts:** `one-dead-server-keeps-sales-stopped-after-a-power-cut.py`

**How it showed.** All members lose power and one stays down. The others sell nothing until it is back, or an operator runs `interlock vouch`.

**Why there is no fix.** The members that are up see exactly what they would see if one of their disks had gone back to a snapshot, and the absent
member held the only other copy of a sale. To resume would lose that sale. So the group waits rather than guess.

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

## What to avoid

Do not put all members on one supply of power. If no disk at your site is ever rolled back, set `disk_never_rolled_back`. Otherwise be ready to run `interlock vouch`.
