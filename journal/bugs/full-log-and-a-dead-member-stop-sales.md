# A load fills one member's log, and then one dead member stops all sales

**State:** open

**Scripts:** `load-fills-one-log-and-one-dead-member-stops-all-sales.py`

**Found by** an independent test of [the mend that lets such a load commit](one-short-log-fails-every-load.md). It is a regression of that: the load used to get `53100`.

**How it shows.** One member of three has no room in its log for a load, and another dies while that is open. Nothing commits until the dead one is back, or the volume is enlarged. Nothing is lost.

**Cause.** The job's abort needs the full member, and lies behind fragments that it has no room for. A donor's state goes no further than the start of an open job.

**Why it stays.** Letting small entries into the reserve does not help, since a log has no holes. A state past an open job would have its member acknowledge fragments that it does not hold, for a job that may yet commit.
Aborting unless a member is to spare would fail every such load in a group of three again. That takes one short disk, and this takes a death at the same time too, so we keep the mend. The full member's status now says to make room.

**Test.** `open::small_disks::sales_go_on_if_a_member_dies_while_an_open_load_fills_anothers_log`.
