# An abstract `NOTIFY_SOCKET` got no `READY=1`

**State:** mended

**Scripts:** none

**Found by** a reading of the code against other programs' sources.

**How it showed.** A unit would wait for its start for ever.

**Cause.** The library took the `@` for a part of a path, and we dropped its error.

**Fix.** The member sends the one datagram itself, and logs a failure (`member/src/lifecycle/systemd.rs`).

**Test.** `operations::day_two::systemd_hears_when_the_member_has_started`.

**Cost.** None.
