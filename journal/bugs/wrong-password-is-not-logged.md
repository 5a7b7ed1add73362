# A wrong password left nothing in the log

**State:** mended

**Scripts:** none (K36)

**Found by** a review of the operator's tools.

**How it showed.** Nobody could see that passwords were being guessed, or from where.

**Cause.** The gateway only counted refusals.

**Fix.** A warning with the role and the address. Past 20 in ten seconds they are counted in the next line, so a stranger cannot fill the disk.

**Test.** `clients::logins::a_wrong_password_is_logged_with_its_address`.

**Cost.** None.

**What remains.** There are no rules for addresses, which would be a feature. The settings of a session that changes the schema are still in the group's log.

**Independent attack.** A member that is cut off checked asyncpg's password without logging. It now logs there too (`clients::balance::a_stranger_cannot_shut_local_readers_out_of_a_member_that_is_cut_off`).
