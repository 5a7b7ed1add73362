# An index's function can hold up every member for five seconds with each commit

**State:** open

**Scripts:** none. It is what remains of [one-insert-stops-every-member](one-insert-stops-every-member.md).

**How it showed.** An applier calls a user's function after the verdict in two cases: for an index whose expression exposes an OID, such as `key(about::int)` on a `regclass`,
and for the copy that `REINDEX CONCURRENTLY` is building on that member. A function that is slow there costs up to five seconds for each batch, and all later commits wait.
The function can only compute, and no data is at risk. If it fails or takes too long, its index is invalid on that member.

**Cause.** An OID differs between members, so such an entry cannot travel. The origin does not know of another member's copy.

**Tried.** Nothing was built. Never calling the function would make an honest index invalid with every insert. Refusing such indexes would stop tables that have one from taking rows.
The copy could take the entry that was sent for its original, which would leave only the first case.

**Test.** `open::rights::no_applier_calls_a_users_function_after_the_verdict`.

**What to avoid.** Do not index a function of an OID. Give roles that you do not trust no right to create functions and tables, and [lock out](../../docs/operations.md#lock-a-role-out) one that stalls the group.
