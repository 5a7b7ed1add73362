# Checking a holder's locks by a lease

**This was [left out](set-aside-work.md) when the rest came back.**

**The problem.** A statement that succeeds shows that its transaction still has its locks. With one snapshot, that took a read index before every statement, with the locks held. In the default mode the
statement's barrier served, but the backend still asked its member.

| Option | Verdict |
|---|---|
| Check only at the commit | It gives the promise up, and [a holder may act without committing](bugs/holder-is-not-told.md). |
| Take the read index while the statement runs | Not built. A statement takes a tenth of a round trip. |
| The manager grants leases, shorter than the time to an eviction | Not built. It needs new messages, and an eviction can come at once, as when a member says that it does not serve. |
| **Any read index is a lease of 20 ms, and a manager waits 25 ms after the end of a registration** | Chosen. No message between members changes, and the lease travels in answers that the backend gets anyway. |

The README has the argument, and what it assumes of clocks. A longer lease would save little more, and all grants pause for it after each eviction.
A ping, an unlock and a commit under an advisory lock that writes nothing still take a read index.

Three clients each lock a row, read eight others and update it. The runs are like those of [the batches](lock-batches.md#figures), which this workload does not use.

| Transactions a second (p99 in ms) | Before | After | Far, before | Far, after |
|---|--:|--:|--:|--:|
| Optimistic | 294, 286, 385 (29) | 620, 658, 496 (15) | 40 (102) | 136 (45) |
| Default | 408, 310, 284 (28) | 344, 374, 275 (23) | 40 (125) | 43 (89) |

**The default mode gains nothing that we could measure.** Each of its statements still passes a barrier, which may not depend on a clock. That is its floor: ten round trips here, where the optimistic
transaction needs one, and one more for every 20 ms.
