# A cut between two followers aborted every long schema change

**State:** mended

**Scripts:** `cut-between-two-followers-aborts-every-long-job.py`

**How it showed.** Each job of over two seconds through either got `40001`.

**Cause.** Any member aborted a job, or lifted a fence, if it did not hear the origin itself.

**Fix.** Gossip carries what its sender has heard from each other member, and how long ago.

**Test.** `a_job_outlasts_a_cut_between_two_followers`.

**Cost.** About ten bytes of gossip for each member. Both stay `online`; the cut shows as `silent_for` in `interlock.members`, and after 5 s as a warning in the status of both.
