# With several links down, a member that others reach stayed out of service

**State:** mended

**How it showed.** Of four members, 1 and 2 could not reach each other, and neither could 3 and 4. Whoever led, one member refused its clients until a link was back. The other three sold.

**Cause.** Nothing was relayed, and [the lead moves](cut-from-the-leader-alone.md) only to a member that is in touch with all.

**Fix.** After 5 s, if no voter is in touch with all, the two ends of a cut connect through a member that reaches both (`peer/src/net/relay.rs`, `flow/cuts.rs`). It passes on the bytes of an ordinary connection,
so the log, proposals and locks need no change, and the ends check each other's identity and disk as before. The status goes on warning of the link.

**Tests.** `faults::slow_members::all_members_serve_although_cuts_leave_none_in_touch_with_all`, one in `flow/cuts.rs`, and one over TLS among the tests of `peer`.

**Cost.** Two new kinds of hello, which an older member turns away. A relay carries the others' traffic on its consensus thread. Going back to the direct link is like a broken connection, which can cost that member its locks.

**A chain of five** left one end out for good in two runs of ten. Each end took its neighbor to reach all, since nobody that it heard had heard of the other end, and so neither asked for a relay. A member without a quorum now asks for one
while it knows nothing of some voter (`the_end_of_a_chain_asks_for_a_relay_if_it_has_no_quorum`). The lead then moves to the middle, and all five sold in 28 runs of 28.

**What remained.** There was one relay at most, which [left a member out](member-three-links-away-stays-out.md) of a chain of six.

**Independent attack.** Four members sold one locked row while a firewall dropped their packets: two cuts, one-way drops, dialling blocked one way, flapping, a chain, and a relay that was frozen, killed or removed.
Of 13,840 sales none was lost or doubled. A member that was cut from the leader sold again after 6 to 10 s, and a cut of 3 s cost no other member a pause. Removed members as callers, and TLS, were only read.
The moved test asserts more than the open one did, and fails on the build before the fix.

Later, a chain of five with the leader at one end came right in 12 runs of 12, three at a time on busy cores.
