# A member that waited for a donor logged "member 1 waits for a commit to be voided", and set off an alarm

**State:** mended

**Scripts:** none. A recorded history showed it (seed 10, which plants commits that no member can apply).

**How it showed.** The check searches the logs for signs of a divergence, the word "void" among them, and excuses lines that name the planted table. Three lines of member 2 had the word and not the name.

**Cause.** Nothing was wrong with the group. Members 1 and 3 were stuck at the planted commit 14945, as their own logs say. The operator voided it,
member 2 got its database, and all members ended identical.

**Fix.** Only the words have changed, to "is halted until the group decides on a commit". No behaviour has, and neither has the check.
The old words were true in this run, but said more than the recipient knows: a donor gives the same answer while it only waits to learn what became of its report, and the commit may yet stand.
A member that cannot apply a commit, or voids one, still says so in its own log.

**Test.** None, as only a message changed.

**Cost.** None.

**Independent attack.** The logs bear this out. The three lines fall while members 1 and 3 were stuck at 14945, within two seconds before the operator's void, and every voided commit wrote the planted table.
They were the record's only violations. So the alarm was false. The rewording mends no behaviour, and the record of that run still fails the check as it is.
