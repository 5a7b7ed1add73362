# A member whose postmaster hung kept its locks until its restart

**State:** mended

**How it showed.** With the postmaster alone frozen, a table lock, a row lock or an advisory lock held through that member kept the others waiting for 19 s.

**Cause.** Its appliers went on, so it never fell behind. Its status said `stopped`, but it told the other members that it was online.

**Fix.** A member whose PostgreSQL does not answer steps aside once others want its locks or fences, and is stalled a second later. The wait is now 6 to 9 s, most of it until
the postmaster is next probed and found silent. It does so only if a majority is at ease, so an overload of all takes nobody's locks. `b1fc1ab` freed only table locks here; the test is after its own.

**Test.** `a_member_whose_postmaster_hangs_loses_its_locks_without_a_restart`.

**Cost.** Such a member's holders lose their locks, even if they could have finished without the postmaster.

**Independent attack.** With the *leader's* postmaster frozen, another member got a session's advisory lock and a row lock after 8.4 s. The old holder's next write failed with `25006`.
