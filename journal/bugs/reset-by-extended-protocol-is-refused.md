# A pool's reset got `25006` if it came by the extended protocol

**State:** mended

**Scripts:** `reset-by-extended-protocol-is-refused.py`

**Found by** an independent test of clients.

**How it showed.** On a member that was cut off, `DISCARD ALL` failed at its Execute, which pools raise for the sale before it.

**Cause.** Since `68bc85e9` an Execute needs a barrier, and it lacked the exemption of its Bind.

**Fix.** The Execute of a portal that holds a setting passes as its Bind does.

**Test.** `clients::losers::a_member_that_is_cut_off_fails_no_reset_that_comes_by_the_extended_protocol`.

**Cost.** None.

**Two more resets denied a sale,** as the same test found.

- One that brought back `synchronized` failed at its barrier (`reset-of-an-auto-session-is-refused.py`). Now only what reads a table behind it fails (`clients::losers::a_member_that_is_cut_off_fails_no_reset_that_brings_back_synchronized_reads`).
- A session that ended during a reset by the extended protocol got `57P01`. It now gets `08007` (`a_session_that_ends_in_a_reset_by_the_extended_protocol_does_not_deny_its_commit`).

**Independent attack.** A read that was pipelined behind such a `DISCARD ALL` was stale, since that commits at its Execute (`read-behind-a-reset-is-stale.py`). It now passes a barrier of its own
(`a_read_that_is_pipelined_behind_such_a_reset_is_not_stale`). A name that is looked up behind the reset [can still be missed](later-statement-misses-a-new-name.md).
