# A withdrawn password reads on a member that is cut off

**State:** open

**Scripts:** none. It is what remains of [withdrawn-password-writes](withdrawn-password-writes.md).

**How it shows.** A password is changed while a member is cut off. The old one still logs in there with `interlock.consistency = local`, and reads (D62).

**Cause.** That member cannot know of the change.

**Tried and failed.** We built the refusal of every login that has passed no barrier. The old password then read nothing, but a right one got `57P03` too (`a_stranger_cannot_shut_local_readers_out_of_a_member_that_is_cut_off` failed).
The member sees the same in both cases, so it must admit both or neither.

**Test.** `open::modes::a_withdrawn_password_reads_nothing_on_a_member_that_is_cut_off`.
