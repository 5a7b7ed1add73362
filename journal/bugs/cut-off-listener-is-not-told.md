# A listener on a member that stayed cut off heard nothing, and was not told

**State:** mended

**Scripts:** none

**Found by** the independent recorder, and as a lead by an independent test of clients.

**How it showed.** A heal failed, and a listener missed 355 notifications on an open connection.

**Cause.** Only a statement found out that its member was out of service, and a listener sends none.

**Fix.** Once a member has been out of service and applied nothing for 15 s, its listeners get `57P01` (`shell/deafness.rs`). After a shorter fault they hear all that they missed. We also suspected a state transfer, but that already closed every session.

**Test.** `clients::notifications::a_listener_on_a_member_that_stays_cut_off_is_told`. `a_listener_whose_member_fetches_the_database_is_told` needed no fix.

**Cost.** Listeners are closed too if the whole group has no majority, when there is nothing to hear.
