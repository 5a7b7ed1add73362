# Notifications from parallel workers, and from `tcn`, never arrived

**State:** mended

**Scripts:** `notifications-from-parallel-workers-vanish.py`, `table-change-notifications-never-arrive.py`

**How it showed.** The statement committed, and no listener heard anything.

**Cause.** A parallel worker's notification was ignored. Code in C calls `Async_Notify` itself, and the rollback at the hand-off threw that away.

**Fix.** A parallel worker raises PostgreSQL's error. And before a library's function is first called, its link to `Async_Notify` is pointed at ours (`session/libraries.rs`).

**Test.** `clients::notifications::a_notification_is_not_lost_in_a_parallel_worker` and `code_in_c_notifies_every_member`.

**Cost.** One look at the catalog cache whenever a function that is not built in is looked up.

**Independent attack.** The scripts pass on a later tree, and reading `session/libraries.rs` showed no fault.
