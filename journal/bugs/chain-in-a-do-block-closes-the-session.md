# A `DO` block that lost got its session closed

**State:** mended

**Found by** one failure of `tools::fuzz::a_group_survives_random_statements_in_a_mixture_of_modes`. It was never released.

**How it showed.** An `INSERT` got `08006`, "COMMIT AND CHAIN has failed". That fuzzer sends those words only inside `DO` blocks. Once such sessions were kept, the same mistake would have given a needless `40001`.

**Cause.** [The mend of lost chains](lost-chain-begins-no-block.md) split a query string at every semicolon, also within quotes. By the same mistake, an `END;` in a later body hid a true chain.

**Fix.** It skips quotes and comments. A plain literal with `\'`, under `standard_conforming_strings = off`, can still mislead it.

**Test.** `transactions::libraries::a_session_outlives_a_do_block_that_loses_before_its_own_chain`.

**Cost.** None.
