# A slot that nobody read filled every disk, and could not then be dropped

**State:** mended

**Scripts:** `stalled-consumer-fills-every-disk-and-cannot-be-dropped.py` (K268).

**Found by** an independent test of the peak.

**How it showed.** With 380 MB free on volumes of 4 GB, all members ran out together after 70,000 updates. None took a login.

**Cause.** A slot's bound went by the volume's size, and was worked out once. Losing or dropping a slot takes a commit.

**Fix.** Each second the bound is cut to half of the room that the disk would have without the feed, less the reserve of 96 MB (`member/src/group/slots.rs`). That holds for a bound that was set, too.
It never falls under 32 MB, so a disk that something else has filled costs no slot that keeps up.

**Test.** `faults::room_for_sales::a_slot_is_lost_before_it_fills_a_disk_and_one_that_keeps_up_is_not`. The script passes.

**Cost.** One voter that is short of room, even for a few seconds, costs a consumer its slot if that is over 32 MB behind, and further than that voter has to spare.

**Not covered.** The feed's table gives its room back to the file system only once the last slot is dropped. Until then it uses that room again.

**Independent attack.** The feed's table keeps its largest size while there is a slot, and those empty pages count as used. So after one backlog of 290 MB on a small disk, a slot was lost at 250 MB, which 0.2.0 kept (`slot-is-lost-in-its-own-room.py`).
That is a cost of this fix. To count the whole table as room would let it fill the disk while a long transaction keeps vacuum away. Left to try: count only the pages that the free space map has.
