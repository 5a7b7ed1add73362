# A leader that was cut off for a second took the locks of healthy members

**State:** mended

**Scripts:** `slow-leader-takes-the-locks-of-healthy-members.py`

**How it showed.** Sessions with advisory locks were ended on members that had never lost touch with a majority.

**Cause.** The manager took its own deafness for the others' silence, and its evictions counted whenever they reached the log.

**Fix.** An eviction names its epoch and counts only within it. A member is silent only if nobody has heard it. A manager that hears no majority waits 2.5 s more,
by when it has lost its quorum or its place.

**Tests.** `a_former_manager_evicts_nobody` (after `b1fc1ab`), `a_manager_that_hears_no_majority_doubts_itself_first`.

**Cost.** A new form of eviction in the log; the old one keeps its meaning. A member that is cut off from the leader alone keeps its locks until it reports no quorum,
about 2 s. So does a dead one while no majority gossips.

**Independent attack.** The script still passes. Two minutes of the recorder under 33 faults, among them a frozen or killed manager, narrow links and overload, gave no lock two holders. Evictions in overload were not counted.
