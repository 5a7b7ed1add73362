# A block that was rolled back unseen forgot its modes and its search path

**State:** mended

**Scripts:** none

**Found by** an independent tester of clients and connectors.

**How it showed.** After a pre-emption, `ROLLBACK AND CHAIN` began a transaction at `READ COMMITTED`, if `REPEATABLE READ` had come from `SET TRANSACTION` or from a `BEGIN` in a longer query string.
And a Parse in such a block ignored its `SET LOCAL search_path`, so the client kept a statement with the columns of another table.

**Cause.** The gateway stands in for such a block, and knew of it only the text of a `BEGIN` that it had answered itself.

**Fix.** A backend that rolls a block back reports its modes, and whether it had changed a setting by which statements are parsed. The chain gets those modes. With such a setting there is no stand-in, and the Parse gets the `40001`.

**Tests.** `clients::losers::a_chain_keeps_the_modes_of_a_block_that_was_rolled_back_unseen` and `a_lost_block_prepares_nothing_by_another_search_path_than_its_own`, which failed before.

**Cost.** That `40001` comes one message earlier. The link between a member and its extension has one more report.

**Independent attack.** A tester ran 635 random blocks with modes, settings, savepoints, Parses and chains, each once undisturbed and once pre-empted. Modes and search path always agreed afterwards, and a Parse gave either the right columns or `40001`.
