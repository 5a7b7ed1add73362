# Members that were behind reported each other absent, so status named the wrong cause

**State:** mended

**Scripts:** none. The fix and its test are carried over from the work that was set aside.

**Cause.** A voter that has heard of commits beyond its log does not stand, and so said nothing at all.

**Fix.** It tells the others, at each timeout, that it does not lead.

**Test.** In the simulation, `members_that_know_themselves_behind_name_only_the_one_that_is_missing`.

**Cost.** A few messages a second while there is no leader.

**Independent attack.** The fix was read, and taken out for a run. That failed the test.
