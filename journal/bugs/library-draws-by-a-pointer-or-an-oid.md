# A function in C drew the same number on every member

**State:** mended

**Scripts:** none; found by attacking [this fix](whole-library-is-refused.md)

**How it showed.** It called PostgreSQL's `nextval` by its built-in OID, or through a pointer that its library had copied as it was loaded. Two members gave out the same number.

**Cause.** PostgreSQL finds a built-in OID in a table of its own, which nothing had changed. And the search for a library's links left out the variables that start as zeroes, so that fix let the second case in.

**Fix.** The table's entries for `nextval` and `setval` lead to the refusal too (`sequences/bypass.rs`), and all of a library's variables are searched.
A pointer that a library copies to the heap as it is loaded is beyond any search. We know of none that does.

**Test.** `transactions::outside_effects::a_library_that_could_change_a_sequence_is_refused_only_when_it_does` has four more ways to draw, and failed before.

**Cost.** None to speak of.

**Independent attack.** Nothing found. Temporary sequences and identity columns still work, and a function in `LANGUAGE internal` that names `nextval_oid` is refused. No further library was written.
