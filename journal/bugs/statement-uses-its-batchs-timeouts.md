# A statement that is run again can use the timeouts of its whole batch

**State:** open

**Found by** reading. It is what remains of [reruns that restarted the timeout](reruns-restart-the-timeout.md), which says why it stays.

**How it shows.** The first of many statements in a string loses twice. Its three attempts take 1.2 s under a `statement_timeout` of 1 s, and it succeeds.

**Test.** `open::gateway::all_attempts_at_one_statement_of_a_batch_share_one_timeout`. A round in which a slow machine times one attempt out shows nothing, and is repeated.
