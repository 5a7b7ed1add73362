# A lock manager behind a slow link evicted all healthy members

**State:** mended

**Scripts:** `slow-leader-evicts-the-healthy-members-after-one-crash.py` (K160).

**Found by** an independent test of the known bugs.

**How it showed.** The leader was 900 ms away, and its PostgreSQL crashed once. It came back as the manager, and holders on both other members got `40001` at `COMMIT` without a rival.

**Cause.** A member had 700 ms to declare its locks, by the manager's clock, whoever was slow. The limits for table locks and for acknowledgements had the same flaw.

**Fix.** All three limits grow by twice what a majority of the members that are up has lately taken, by 10 s at most (`Manager::update_allowance`).

**Rejected.** Evicting nobody while a majority is late, and no more. The first answer would then make a majority, and doom the member whose answer is a tick behind.

**Test.** `a_member_is_evicted_for_being_late_only_if_the_majority_is_not` in `locks`, for every round trip up to 10 s.

**Cost.** If half or more of the members that are up do not answer, locks wait up to 10 s longer for their eviction.
