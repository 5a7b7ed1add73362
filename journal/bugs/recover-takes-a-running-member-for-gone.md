# `recover` took a running member for gone

**State:** mended

**Scripts:** `recover-misses-a-member-that-has-moved.py`, `recover-takes-another-build-for-silence.py`

**Found by** an independent test of the operator's orders. It saw the bad certificate and the survivor without a database by reading.

**How it showed.** A member that had a new address was expelled with a confirmed sale. A member that had been upgraded alone became a second group, and sold a seat again.
A sole survivor without a database expelled all others, and then waited for a donor for ever.

**Cause.** The command called each member once, at the address in its own log. It knew some answers that show a running member, and took every other failure for silence.

**Fix.** Now it is silence that is listed: no connection, no greeting, or another group's. Any other answer fails the order, and so does a greeting that no status follows.
It calls every address that anybody names, and asks who is there. It first listens at its own address, since a member that has moved behind the backs of all survivors still calls them.
A sole survivor must have a database.

**Options.** A frozen member accepts a connection and says nothing. That stays silence: so does a proxy before a dead machine, and a hung machine that nobody can stop is what the order is for.
Another service that has taken over a dead member's address cannot be told from a member with another authority. For that the refusal names `peers.blocked`.

**Test.** `operations::needless_losses`: the two with `new_address`, `…_another_authority`, `…_another_build_answers_…` and `…_has_no_database`.

**Cost.** `recover` takes 1.5 s longer.
