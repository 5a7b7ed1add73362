# Clients that listed healthy members were refused by all of them

**State:** mended

**Scripts:** `adding-a-member-fails-one-login-in-four.py`, `survivors-send-logins-on-to-a-dead-member.py`, `idle-member-refuses-psql-and-pg_dump.py`, `single-host-clients-are-closed-for-half-a-minute.py`

**How it showed.** One login in four failed after a member was added, and a third just after the last member died. An idle member refused `psql`. Clients with one host were closed and
refused for half a minute.

**Cause.** Members refused logins so that they went to another, without knowing whether the client listed it, or whether it still lived. And any login elsewhere passed for a closed client that had moved.

**Fix.** No login is refused for balance. Sessions are still closed, but only while the closing member is left with fewer for it, which logins elsewhere cannot feign.

**Test.** `clients::balance::a_client_gets_in_whichever_members_it_lists`, in place of the test that demanded the refusals, and `closing_soon_comes_to_an_end_*` in `balance/tests.rs`.
The tests of spreading had clients that always begin with the first host. Theirs now begin with another, and must be spread as well and as soon. Clients that go
through their hosts in turn may now be closed twice on average, where once was the limit: without refusals, no rule could keep to that.

**Cost.** Clients that always try their hosts in one order, as with libpq before 16, are no longer dealt out by `interlock.load_balance=on`, nor spread after a fault. They leave the first member
only when it is overloaded or full. One member served about half of what five did in [the run that led to spreading](../spreading-clients.md). Drivers that shuffle, lists in different orders, and load balancers are still spread.
To do that as fast, a member closes up to 28% of its sessions a second (18% before), and begins at 1.35 times the least load (1.5 before).

**Rejected.** Having the client declare its hosts. The member that it is sent on to may have died, be full, or be out of its reach.

**Independent attack.** The scripts were run again, and pass. The old tests of spreading were wrong in that only the refusals could meet them: clients that go through their hosts in turn
need 636 closes before nobody queues, and 1,000 for an even spread, where the limit was 500. They take 967. But the new limit alone could hide closes in vain, so the test now also demands that there be none: each client is
closed exactly once for each member that it passes. Clients that always begin with the first host had dropped out of the tests of a fault, and are back: they must be left alone within 10 s. That they are no longer spread is a real loss, and is in `docs/known-defects.md`.
The group's test is as strict as it can be without refusals, and also demands that there be none.
