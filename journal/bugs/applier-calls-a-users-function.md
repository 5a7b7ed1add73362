# An index's function could hold up every member for five seconds with each commit

**State:** mended

**Scripts:** none. It is what remained of [one-insert-stops-every-member](one-insert-stops-every-member.md).

**How it showed.** An applier called a user's function after the verdict in two cases: for an index whose expression exposes an OID, such as `key(about::int)` on a `regclass`,
and for the copy that `REINDEX CONCURRENTLY` was building on that member. A function that was slow there cost up to five seconds for each batch, and all later commits waited.

**Cause.** An OID differs between members, so such an entry cannot travel. The origin does not know of another member's copy.

**Fix.** A transaction with such an entry is a job, so the function is called in a trial, before the verdict, while the appliers go on. The copy takes the entry that was sent for its original.

**Tests.** `no_applier_calls_a_users_function_after_the_verdict` and `the_copy_that_reindex_is_making_takes_the_entries_of_its_original`, in `rights::functions`. The first replaces one that took
an invalid index for the sign of a late call. A trial sets an index aside too, so it now shows that a sale commits while the insert is undecided.

**Cost.** Each write to a table with such an index takes a round of votes.

**What remains.** As with any job, a member that missed the trial does the work in its turn, and lags meanwhile.

**Rejected.** Never calling the function would make an honest index invalid with every insert. Refusing such indexes would stop tables that have one from taking rows.

**Independent attack.** 21 clients on three members updated hot rows and inserted under such indexes, with locking off and on. All sums and index scans were right. It found two outages, both mended:
[a trial held up leases](trial-keeps-leases-waiting.md), and [the jobs starved a schema change](overlapping-jobs-starve-a-schema-change.md).
The old test could not tell a trial from an applier, so it had to go. The new one forces its order, and fails on the build before the fix.
