# A member that was down for an upgrade ended unlike the others

**State:** mended

**Scripts:** `upgraded-members-differ-in-a-roles-rights.py`, `upgraded-member-keeps-an-invalid-index-and-refuses-sales.py`, `upgraded-member-cannot-apply-the-old-log.py` (K187, K188, K189)

**Found by** an independent test of backups, imports and upgrades.

**How it showed.** It had other rights on our functions, or kept a unique index invalid and refused that table's inserts, or failed on a `TRUNCATE` and fetched the whole database.

**Cause.** It migrated first, and then replayed the old log under the new rules. `GRANT ... ON ALL FUNCTIONS` met functions that its origin had lacked. An index's function that needs `public` was run without it, or refused.

**Fix.** A statement names its format, and one that does not has the format from which the database was upgraded (`replay/origin_format.rs`). Its `GRANT ... ON ALL` leaves out what later migrations have added.
An applier gives a function that needs a path the one that format 5 did: the table's schema and `public`.

**Options.** Migrating at one position of the log would be exact, but the new build needs the new functions to apply anything. Resetting the rights on the new functions would lose those of format 7. Copying them from an older function would grant what nobody had granted.

**Test.** `operations::upgrades::a_member_that_was_down_for_the_upgrade_ends_like_the_others`, on a group that de37ec2 stored.

**Cost.** Some 20 bytes in each logged statement. Formats 5 to 7 cannot be told apart in a log. So at first a member that stayed down through two upgrades could still end with other rights on two functions.

**Looked at again, and left.** It takes a database of format 5, and a log that still holds a `GRANT` or `REVOKE ... ON ALL FUNCTIONS IN SCHEMA interlock` of format 6 or 7.

- Such a statement has the same encoding and the same settings at `de37ec2`, `3ffc079` and `4a285c3`. Format 6 added commands to the log, but need not write one before it.
- A migration that resets both functions, as format 9 does for the retired ones, would undo rights that users have set since. Members also run it at different positions, so a `GRANT` by name in the rest of the log would then set them apart after a single upgrade.
- To fetch the database at such a statement would cost a transfer after a single upgrade too, where the guess is right.

What would work is one logged statement, after the upgrade, that gives every member its proposer's rights on the two. It was not built. Its test needs a group stored by two old builds in turn.

**A second reader would not build it.** Every group that upgrades would run a job of its own making, beside its users' grants and event triggers, for a member that has missed two releases with that statement in its log.
The rights on `hold_tables` decide nothing, since it refuses all but an applier. `keys_to_mend` only reads. No build of today writes such a log, so no test can tell the story from the stored groups that we have.

**Mended for two upgrades.** The statements do differ. Each lists the keys of the first 64 objects that it changed, in every format. One that lists either function cannot be of format 5, and one that changed neither has the same effect under both guesses.
So no job is needed, and no migration changes.

The test showed a second case. A database that goes from 5 straight to 10 labels both functions 10, so a statement that named format 8 or 9 left them out too. They now count as being of format 6.

`a_member_that_was_down_for_several_upgrades_ends_with_the_same_rights` has a group that `de37ec2`, `4a285c3` and `f25b1de` ran in turn.
What remains is one statement of format 6 or 7 that also changed dozens of functions in a schema whose name sorts earlier, so that its list is full before ours. `interlock check` shows that, and repeating the statement ends it.
