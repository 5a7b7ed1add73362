# An index's function can still hide a missing name

**State:** mended

**Scripts:** `concurrent-build-hides-a-missing-name.py`

**Found by** an independent test of [this fix](index-function-hides-a-missing-name.md). `b3742c03` has it too.

**How it showed.** `CREATE INDEX CONCURRENTLY` makes such an index valid, with wrong keys. A write misses a function's name that has a blank, is cast to `regproc`, or is called as a field.

**Cause.** Only a client's backend listens for those errors, and it reads the name from the message.

**Fix.** Whoever adds the older rows to an index listens too, so that index stays invalid on every member. `session/missed_names.rs` reads whole names, those of casts to `regproc` and `regprocedure`, and those of fields.

**Options.** Listening in every backend could fail the replay of a build that an older version accepted. Adding older rows may always fail.

**Cost.** More such functions get `0A000`, and need `SET search_path`. The name still comes from the message, so a superuser who sets `lc_messages` to another language hides most.
A function that asks `to_regproc` raises no error, and is [not immutable](falsely-immutable-function-breaks-its-index.md).

**Test.** In `rights::key_names`: `a_function_cannot_hide_a_missing_name_from_a_concurrent_build`, and six more cases in `a_function_cannot_hide_that_the_fixed_path_lacks_one_of_its_names`.
