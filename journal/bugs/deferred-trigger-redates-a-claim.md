# A deferred trigger dated an earlier write's claim later, and a foreign key was broken

**State:** mended

**Scripts:** `deferred-trigger-redates-a-claim-and-breaks-a-foreign-key.py`

**Found by** an independent test of the appliers and the claims. `b3742c03` has it too.

**How it showed.** With `interlock.yield_to_locks` off, a ticket was sold for a show's old code while another transaction changed that code. Both committed, if a deferred trigger changed another of the show's unique columns.

**Cause.** At REPEATABLE READ, or past 8,192 claims, the first change leaves its claim to the cut. The trigger made the same claim from its own grant, and the cut then dropped the earlier one.

**Fix.** Once a change of a key has been left to the cut, a deferred trigger makes no claims of its own for that table's rows that the transaction has written.

**Test.** `transactions::commits::a_deferred_trigger_does_not_hide_a_reference_to_a_key_that_was_changed_before`.

**Cost.** In such a transaction, a trigger that changes a key of a row that it had only updated before can lose to a new reference to that row.
