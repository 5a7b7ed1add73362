# After a power cut on all members, one dead server keeps sales stopped

**State:** open

**Scripts:** `one-dead-server-keeps-sales-stopped-after-a-power-cut.py`

**How it showed.** All members lose power and one stays down. The others sell nothing until it is back, or an operator runs `interlock vouch`.

**Why there is no fix.** The members that are up see exactly what they would see if one of their disks had gone back to a snapshot, and the absent
member held the only other copy of a sale. To resume would lose that sale. So the group waits rather than guess.

**Test.** `open::disks::one_dead_server_keeps_sales_stopped_after_a_power_cut`.

## What to avoid

Do not put all members on one supply of power. If no disk at your site is ever rolled back, set `disk_never_rolled_back`. Otherwise be ready to run `interlock vouch`.
