# A member that `interlock dev add` had added could never start: "Address already in use"

**State:** mended

**Scripts:** none. A recorded history showed it (seed 9), with many other groups on the machine.

**How it showed.** The group had ports from 30016, and member 5 got 30031 to 30033. Another group had the block from 30032.

**Cause.** A reservation of ports was a lock held by a process, and `interlock dev up` exits. From then on the spare ports, and
those of any member that was down, looked free to every other search. And `add` took the next three ports on which nobody listened,
without regard to reservations, so it could also take another group's. Outgoing connections played no part: the range lies below theirs.

**Fix.** A site claims each of its blocks with a link in `/dev/shm` to its manifest, made under the block's lock. A claim holds until `down`,
or until the manifest is gone. `add` claims a new block in the same way, so there are no spare ports.
The tests' plain PostgreSQL had a like gap, between asking the kernel for a port and listening on it, and now reserves one.

**Test.** `no_other_group_gets_the_ports_of_members_that_are_down`.

**Cost.** An added member's ports no longer follow the others'. Ports that are given with `--port` are still the caller's to keep free, and a reboot forgets the claims.

**Independent attack.** By reading only. A claim whose manifest is gone is cleared by the next search. A site that is abandoned with its directory keeps its blocks, of 360, and so does a stale claim of
another user, which `/dev/shm` does not let us remove. A search passes over both, so it takes hundreds to harm a later run.
