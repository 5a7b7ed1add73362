# With `interlock.locking`, a stale save overwrites a sale

**State:** open

**Scripts:** none (K19, K20)

**Found by** an independent review of the documents and the journal.

**How it shows.** Both writers of a row commit, as on PostgreSQL, against promise 2. pretix once sold 21 tickets of 20 in that mode.

**Cause.** The mode exists for programs that never retry.

**Considered.** To fail the second writer is the default mode.

**Test.** `open::modes::with_locking_on_a_stale_save_overwrites_no_sale`.
