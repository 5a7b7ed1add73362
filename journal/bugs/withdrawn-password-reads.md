# A withdrawn password reads on a member that is cut off

**State:** open

**Scripts:** none. It is what remains of [withdrawn-password-writes](withdrawn-password-writes.md).

**How it shows.** A password is changed while a member is cut off. The old one still logs in there with `interlock.consistency = local`, and reads (D62).

**Cause.** That member cannot know of the change.

**Tried and failed.** We built the refusal of every login that has passed no barrier. The old password then read nothing, but a right one got `57P03` too (`a_stranger_cannot_shut_local_readers_out_of_a_member_that_is_cut_off` failed).
The member sees the same in both cases, so it must admit both or neither.

**Why no fix is left,** by an independent reading. Take two runs in which a member is cut off, and let the others change the password in one. The member and its client see the same in both.
The manual allows a new `local` login in the run without the change, for as long as the cut lasts. So it succeeds in the other too.

| Option | Why not |
|---|---|
| A limit on the time since the last barrier | It refuses right passwords in a long cut, and on a stuck member, where the manual has the operator log in so to dump the data. |
| That limit for all but superusers | It still refuses the applications that the manual allows, and leaves the most dangerous passwords. |
| `ALTER ROLE` waits for all members | No password could be withdrawn while one is down. |

**On PostgreSQL 15** a standby without its primary admitted the old password and gave its rows, while the primary refused it. `VALID UNTIL` needs no contact, and so bounds this on both.
It is still no mere limit of a setting, since whoever has the old password can ask for `local`.

**Test.** `open::modes::a_withdrawn_password_reads_nothing_on_a_member_that_is_cut_off`.
