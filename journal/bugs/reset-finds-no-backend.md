# A pool's reset got `57P03` as its member's PostgreSQL died

**State:** mended

**Scripts:** none

**Found by** the independent check of histories at `76738d56`, with seed 2.

**How it showed.** `RESET ALL` got "could not reach this member's PostgreSQL", which a pool raises for the sale before it (D90). On a member that was cut off, `CLOSE ALL` and `pg_advisory_unlock_all()` were refused if they came by the extended protocol.

**Cause.** A session counted as resetting only once it had a backend, and as following a commit only for one request. And a Parse or Bind may leave its snapshot to a read behind it, so only settings were let through.

**Fix.** The gateway looks ahead to the Sync, and lets a batch through if all of it resets (`conversation/reset.rs`). If the session ends meanwhile it gets `08007` after a commit, and otherwise `08006` in place of `57P03`.

**Test.** `a_reset_for_which_no_backend_can_be_started_does_not_deny_a_commit` in the gateway, and `clients::losers::a_member_that_is_cut_off_serves_a_batch_only_if_all_of_it_resets`. The race with a real postmaster was not repeated.

**Cost.** None.

**What remains.** Those two statements are still refused there if their Sync has not arrived with them.
