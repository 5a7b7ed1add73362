# A transaction read and committed by a revoked right

**State:** mended

**Scripts:** `one-snapshot-uses-a-revoked-right.py`

**Found by** an independent test of clients and sessions (K281).

**How it showed.** On a member that was a little behind, a block with one snapshot first used a table after the `REVOKE` was acknowledged. It read it, and its write committed. So did `auto` and `local` writers.

**Cause.** Those statements passed no barrier, and a write set claimed nothing that a revoke claims.

**Fix.** Two parts.

- A synchronized statement that keeps its snapshot passes a barrier for the catalogs. That waits for the log, and for the appliers only if a job is among what they lack. A lane's write that names one table and returns nothing is exempt.
- A transaction with a statement that has passed none claims the rights of each role that it acted as, and of all that those are members of (`capture/transaction/rights.rs`). A change that may narrow a role's rights claims that role.
  So do optimistic transactions, always. `setval` and the termination of a role's sessions check those claims first.

**Test.** `rights::revokes`: 18 ways to hold, lose and use a right, in 8 modes, on backends, in lanes and with locking on. Another test has commits succeed beside changes of others' rights.

**Cost.** A round trip to a majority for each later message at REPEATABLE READ or SERIALIZABLE, and for each later read of an optimistic block. Those now fail on a member that is out of service, as in the default mode. Not measured.
A transaction that claims its rights has two or more further claims, and gets `40001` at its `COMMIT` if any right of one of its roles was revoked meanwhile, even after its use.
A `REVOKE` from `PUBLIC` or with `CASCADE`, a dropped or renamed role and a new owner of anything but a table count for every role.
The keys are new, but no format is: a member of 0.2.0 certifies them, and only its own clients and revokes lack them.

**Options that lost.** One key for all rights would let any role fail all others' commits by revoking on a table of its own. Claims alone would still show the rows. Barriers alone would make `local` wait.

**What is left.** An `auto` or `local` read goes by the rights that its member has, as by its rows. The exempt write tells its row count. A later statement of a query string with one snapshot can read by a right that was revoked after the string was sent.

**Independent attack.** `ALTER GROUP ... DROP USER` claimed the group and not its member, and a change to a `SECURITY DEFINER` function claimed nobody. A revoke without effect, which any role can send, claimed every role. All three are mended, and in the tests.

**A second attack** had a revoked `auto` session drop a unique index `CONCURRENTLY`, and take a slot's changes (`revoked-role-drops-a-unique-index-or-a-slot.py`). Both commit apart from the transaction, and so made no claim.
They need the group anyway, so the three `CONCURRENTLY` forms that change the schema, and the functions of slots, now check the right behind a barrier. The test is `nothing_commits_apart_from_its_transaction_by_a_revoked_right`.
