# An `ANALYZE` in a pipeline that writes left its own member without statistics

**State:** mended

**Scripts:** none.

**Found by** an independent test of clients.

**How it showed.** The other members had statistics, and the client's had none.

**Cause.** It passed for a transaction of its own, so its advice spared this member. The hand-off then rolled it back.

**Fix.** A hand-off repeats that advice for every member.

**Cost.** The other members may analyze such a table twice.

**Test.** `ddl::migrations::an_analyze_in_a_pipeline_that_writes_leaves_statistics_on_its_own_member`.
