# A `CACHE` sequence ignored an answered `setval`

**State:** mended

**Scripts:** `cached-sequence-ignores-an-answered-setval.py` (K172)

**Found by** an independent test of sequences, and in recorded runs.

**How it showed.** A transaction with one snapshot, or with `auto` reads, got a value of its member's old lease.

**Cause.** A lease ends when its member applies the `setval`. Such statements do not wait for that.

**Fix.** A backend passes a barrier of its own before the first draw from a lease in each message (`sequences/cache.rs`).

**Rejected.** Passing it only if the gateway has passed none. A backend [cannot know that](deposed-counter-gives-old-values.md).

**Cost.** A round trip for each statement that draws from such a sequence. A member that is cut off gives no more values from its lease.

**Test.** `data::sequences_order::a_lease_gives_no_value_after_a_setval_that_its_member_has_yet_to_apply`.
