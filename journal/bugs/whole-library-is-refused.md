# Every function of a library was refused because one of them draws from a sequence

**State:** mended

**Scripts:** none. PostgreSQL's regression suite found it, where nine more files differed than at `ed69019`.

**How it showed.** Types, operators and triggers of the suite's library failed with `0A000`, though they touch no sequence.

**Cause.** [Our fix for `autoinc`](autoinc-repeats-numbers.md) judged a function by what its library imports.

**Fix.** The library's links to PostgreSQL's `nextval` and `setval` are pointed at a refusal, as its link to `Async_Notify` is at ours. Only the call itself fails, before the sequence has changed.
No file is read any more.

**Test.** `transactions::outside_effects::a_library_that_could_change_a_sequence_is_refused_only_when_it_does`, which failed before.

**Cost.** None.

**Independent attack.** A library [still drew](library-draws-by-a-pointer-or-an-oid.md) through a pointer that it had copied, and by a built-in OID. An `internal` alias with `SECURITY DEFINER` was refused.
