# `interlock inspect` could set a sequence and drop an index

**State:** mended

**Scripts:** `inspect-changes-replicated-data.py`

**How it showed.** With `default_transaction_read_only` off, `setval` and `DROP INDEX CONCURRENTLY` took effect on every member.

**Cause.** Those go to the member directly, and not through the gateway.

**Fix.** A client's backend that the gateway did not start can ask for no commit and no fence.

**Test.** `rights::local_commits::inspect_changes_nothing_that_is_replicated`.

**Cost.** None.

**Independent attack.** Of twenty statements none changed anything. But an ordinary commit sent `psql` a report that it could not read, and a `COMMIT` in a `DO` block
waited for a verdict for ever. Both now get the same refusal, and the test has them.
