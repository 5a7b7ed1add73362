# A withdrawn password reads on a member that is cut off

**State:** open

**Scripts:** none. It is what remains of [withdrawn-password-writes](withdrawn-password-writes.md).

**How it shows.** A password is changed while a member is cut off. The old one still logs in there with `interlock.consistency = local`, and reads (D62).

**Cause.** That member cannot know of the change.

**Options.** Not tried: refusing all logins there, which would shut out honest local readers too.

**Test.** `open::modes::a_withdrawn_password_reads_nothing_on_a_member_that_is_cut_off`.
