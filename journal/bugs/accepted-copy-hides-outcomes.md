# `outcome()` said `unknown` after an `accept-copy` that could not have lost a commit from the log

**State:** mended

**Scripts:** none (part of K69)

**Found by** the independent check of histories. It met K69 in eight runs at `76738d56`, and in two at `70a2c04e`.

**How it showed.** All members crashed, and their databases were replaced by copies. After `accept-copy`, transactions that had been in flight were `unknown`.

**Why eight.** No code of elections, orders or outcomes differs between those commits. Which faults a run gets depends on its timing, and the check counts only answers within 30 s.
Six runs copied all databases, and five of those had such a transaction. The other three had an ordered void of a commit that a restarted member might have acknowledged.

**Cause.** A log beside a copied database counted as incomplete, even where its witness showed it to be the one last written. A majority of incomplete logs starts a new timeline.

**Fix.** Among three voters or more, such a member is a plain suspect. If half of them are, every commit is in one of their logs, and the timeline goes on.

**What stays.** After a reboot of most members the logs may be old copies too, and an ordered void may have been acknowledged. [There `unknown` is the true answer](order-gives-up-commits.md).
The check reboots each member with even odds, so this spares it about half of such faults.

**Test.** `transactions::outcomes`: the two of `an_accepted_copy_leaves_outcomes_…`.

**Cost.** None.
