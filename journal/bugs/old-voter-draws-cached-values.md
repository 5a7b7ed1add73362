# An old voter still drew cached values as a replica

**State:** mended

**Scripts:** `old-voter-still-draws-numbers-as-a-replica.py` (K330).

**Found by** an independent test of replicas and the standby site.

**How it showed.** After a switch, `nextval` of a sequence with `CACHE` succeeded on a replica. No value repeated.

**Cause.** Only a request for new values was refused.

**Fix.** A draw from the member's range asks for the role, after the barrier that it passes anyway.

**Test.** `operations::standby::a_member_that_loses_its_vote_draws_none_of_the_values_that_it_had_cached`.

**Cost.** One more question to the member, for each message that draws from a sequence with `CACHE`.
