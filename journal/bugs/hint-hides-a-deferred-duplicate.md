# A query found one of two rows, under a constraint that had become deferrable

**State:** mended

**Scripts:** none; found by reading.

**How it showed.** A unique index of a busy row became a deferrable constraint's, by `USING INDEX`. A transaction then inserted a duplicate, and a search by that key missed it.

**Cause.** The hint for a busy row leads to one row only, and outlived the change.

**Fix.** Hints are not followed in an index that is deferrable.

**Test.** `data::busy_rows::a_hint_hides_no_duplicate_once_its_index_is_deferrable`.

**Cost.** None.

**Independent attack.** By reading only, which found nothing. Its test passed twelve times, in three runs at once.
