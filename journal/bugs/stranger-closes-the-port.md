# A stranger could keep a member that was cut off from listening, and another process could take its port

**State:** mended

**Scripts:** none. It came with the partial fix of [`old-drivers-stop-at-a-refusal`](old-drivers-stop-at-a-refusal.md).

**How it showed.** One startup packet like asyncpg's, with no password, shut cancels and local readers out of that member for ten seconds, as often as it was sent. Meanwhile any process could bind the port.

**Cause.** The member stopped listening as soon as it had refused the packet. A socket with `SO_REUSEADDR` keeps its address only while it listens.

**Fix.** A member that can serve local reads asks for the password before it refuses asyncpg, and stays away only if that is right. The answer is `57P03` either way. One that lets nobody in stays away
as before, but no longer than until it does. The socket is without `SO_REUSEADDR` while it does not listen.

**Tests.** `clients::balance::a_stranger_cannot_shut_local_readers_out_of_a_member_that_is_cut_off` and `a_member_keeps_its_port_while_it_does_not_listen`.

**Cost.** A password exchange for that refusal. Old asyncpg does not get past the member with a password that it has not learned yet, or while it takes over a second to look up a role.
