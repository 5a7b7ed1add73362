# `a_member_of_another_group_is_turned_away` failed now and then

**State:** mended

**Scripts:** none.

**How it showed.** The test failed once in CI, whose message was not kept. With 100 copies at once, 9 runs of 6,646 failed with `AddrInUse`.

**Cause.** The peer's tests drew a loopback address at random, and did not reserve it. That is the likely cause of CI's failure, and not a proven one.

**Fix.** A group holds an abstract socket that is named after its address, and draws again if that is taken. None of 6,355 runs then failed.

**Test.** The peer's own tests. The fault was in them, and not in the server.

**Cost.** None.
