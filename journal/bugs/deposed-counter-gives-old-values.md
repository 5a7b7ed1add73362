<<<<<<< HEAD
# A deposed leader gave old sequence values

**State:** mended

**Scripts:** `deposed-leader-gives-a-cursor-old-sequence-values.py` (K107)

**Found by** a fault test, once, and then by an independent test of sequences.

**How it showed.** A client fetched `nextval` rows from a portal while its member, the leader, was cut off. Another member answered 512, and the next fetch gave 302.

**Cause.** The manager skipped its read index if a backend said that its message had passed a barrier. The backend only inferred that, and no barrier is passed for a portal's `Execute`.

**Fix.** The manager always takes the read index. `is_behind_barrier` is deleted.

**Rejected.** Correcting the inference: the next way to skip a barrier would bring the bug back.

**Cost.** A draw takes a second round trip, from the leader to a majority, which we did not measure. Draws of one moment share it. The note between members changes in format 8.

**Test.** `data::sequences_order::a_deposed_manager_gives_an_open_portal_no_value_that_it_had_left`.
||||||| 0ccf38f7 (Keep the unreleased features in the history)
=======
# Sequence values went backwards after a frozen leader woke

**State:** mended

The mend is of the likeliest cause. We could not force the failure, so nothing proves it.

**How it shows.** One run of `five_members_go_on_with_the_leader_frozen_and_another_dead`, at `46ec8f04` with [late appliers](../unsteady-tests.md#making-appliers-late-on-purpose),
recorded six draws against the order of the calls. Two transactions drew 713 to 715 in statements that were sent after 716 had been answered. No value was given twice. The history was not kept.

**Cause,** by reading. 716 is where a new counter starts above a ceiling of 715, so the deposed manager most likely handed out what it had left. It answers without a read index only if a backend says that its statement
has passed a barrier. A backend is not told that. It infers it from `interlock.consistency` and from its transaction's start. We did not find the path on which that inference is wrong.

| Option | Verdict |
|---|---|
| Find that path, and correct the inference | The next way to skip a barrier would bring it back. |
| Have the gateway pass its barrier's position on | Exact and free, but it changes the messages to backends. Not built. |
| **Always take the read index** | Chosen. Lanes already did. Elsewhere a draw now costs a second round trip, which we did not measure. |

**Test.** Every fault test that records a history checks this order.
>>>>>>> parent of 0ccf38f7 (Keep the unreleased features in the history)
