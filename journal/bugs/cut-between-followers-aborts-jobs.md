# A cut between two followers aborted every long schema change

**State:** mended

**Scripts:** `cut-between-two-followers-aborts-every-long-job.py`

**How it showed.** Each job of over two seconds through either got `40001`.

**Cause.** Any member aborted a job, or lifted a fence, if it did not hear the origin itself.

**Fix.** Gossip carries what its sender has heard from each other member, and how long ago.

**Test.** `a_job_outlasts_a_cut_between_two_followers`.

**Cost.** About ten bytes of gossip for each member. Both stay `online`; the cut shows as `silent_for` in `interlock.members`, and after 5 s as a warning in the status of both.

**Independent attack.** The script passes. On three members, with a cut one way and then both ways: a rewrite behind a reader, a table lock held for 4 s with a large update, and a unique index made and dropped `CONCURRENTLY`.
All committed, and a writer on the other follower waited and lost nothing. When the origin of a fence was killed behind the cut, that writer went on after 2 s.
