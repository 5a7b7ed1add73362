# Logging the sizes of indexes during a REINDEX stopped every other member

**State:** mended

**Scripts:** `reference-to-a-spare-index-stops-all-other-members.py`, `index-statistics-during-a-reindex-stop-a-majority.py`

**How it showed.** A row with a `regclass` column named `booking_pkey_ccnew`. It was acknowledged, and the other members could not apply it and fetched the whole database.

**Cause.** Only temporary and TOAST objects counted as one member's own.

**Fix.** So does a spare. The row is refused with `0A000` before anything is logged, as for a temporary table. No member but one could store such a value.

**Test.** `ddl::local_state::a_row_cannot_name_the_spare_index_of_a_reindex`.

**Cost.** Such a job fails while its own member runs a `REINDEX CONCURRENTLY`, unless it stores names as text.

**Independent attack.** Only the scripts were run again, on a later tree. They pass.
