# An old site that had crashed and met the new one could be ejected only without its last commit

**State:** mended

**Scripts:** none. It is K208.

**Found by** [the checks before 0.2.0](../checks-before-0.2.0.md).

**How it showed.** `eject` refused, since the log had a commit that the database lacked. The member would not apply it, because it knew that the group had gone on without it.

**Cause.** Such a member stands again only on an operator's order. `interlock recover` refused one that named all voters, which is the only one that a sole voter can give. The manual did not mention it for larger sites.

**Fix.** On a member that was expelled, such a `recover` makes it forget that, until it meets the new site again. It still refuses while the new site answers.

**Test.** `operations::standby::an_old_site_that_has_crashed_and_met_the_new_one_is_ejected_with_its_last_commit`.

**Cost.** That member takes writes again, so clients must be kept away from it, as from one that never met the new site.

**Tried and failed.** Only letting the order through. One that names all voters counts as carried out, so the member stayed expelled.

**Rejected.** Having `eject` apply the log. That would be a second applier, with its own rules for jobs and voided commits.

**Independent attack.** The manual first told the operator to name only that member as a survivor. If it was behind, it then expelled the voters that had the last commits, and `eject` saved none of 50 bookings
(`rescue-by-the-manual-expels-the-members-that-have-the-lost-commits.py`). The step now names all old voters. `an_old_site_is_ejected_with_the_commits_that_its_member_which_met_the_new_one_has_missed` follows it.
