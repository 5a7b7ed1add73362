# A recipient with a full disk trimmed commits that only its donor had too

**State:** mended

**Scripts:** none

**Found by** an independent reading of [the mend that lets a member shed a job](full-log-and-a-dead-member-stop-sales.md).

**How it showed.** One member of three was down, a second fetched the database with a full log, and the donor lost its disk during the copy. The first came back, and could not follow the second's log.
Confirmed sales were gone with one disk.

**Cause.** A recipient kept its log until a majority with databases had those entries, *unless its disk was full*. It then trimmed to the donor's checkpoint at once.

**Fix.** A full disk is no longer an excuse (`is_spared` in `transfer/recipient.rs`). It only lowers the bar from a majority to half the voters, which is still more than any minority. That keeps a group of two as it was.
A log that has overflowed is still dropped at once: it ends before the offer, so a majority has committed past it without this member.

**Test.** `faults::small_disks::a_member_that_fetches_a_database_keeps_such_entries_though_its_log_is_full`. Without the fix no member serves again. The test stages the acknowledgements by `database=absent`, not by a shed job.
None fills the database's volume, which goes through the same function.

**Cost.** If the log takes the room that the database needs, and another member of three is down, the copy fails until that member is back or room is made. The group commits nothing meanwhile.
