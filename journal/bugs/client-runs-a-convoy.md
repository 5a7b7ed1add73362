# A client that ran a convoy by hand drew numbers twice

**State:** mended

**Scripts:** none.

**Found by** reading the argument for [giving back a convoy's numbers](../../crates/extension/src/sequences/README.md#order).

**How it showed.** A client called `interlock.board`, drew from a sequence and rolled back. The next `nextval`, of any client, gave the same number.

**Cause.** A convoy that is rolled back gives its numbers back, since no rider has seen them. Any role could begin one, and that role does see them.

**Fix.** The call gets `42501` unless it is the gateway's. About twenty tests run convoys step by step, so a member's own configuration can allow it, by `interlock.rehearse_convoys`. No session can set that.

**Options.** Giving back only in the gateway's convoys would have mended this symptom. But a follower also skips its barriers and owes its locks, and each such shortcut would need an argument for a client that watches it. The test of giving back would have lost its means too.

**Test.** `rights::sessions::a_client_cannot_run_a_convoy_and_so_draws_no_number_twice`.

**Cost.** None.
