# A test of temporary objects failed now and then

**State:** mended

No script covers it. The fault was in a test.

**How it showed.** `a_temporary_object_never_outlives_what_it_depends_on` failed in 3 runs of 17 on a busy machine, with `57P03` for the query that watches the commit.

**Cause.** The test stops a member's appliers, sends a commit, and watches it from a second connection. That query was its connection's first, and so synchronized.
If the commit reached the log before it, it waited for the appliers that were stopped, until the member lagged.

**Fix.** The watcher asks for `local` reads. So do those of two tests in `procedures.rs`, which would have waited likewise once their member was a second behind.

**Test.** That one.

**Cost.** None.
