# A role that could only insert made a sound log pass for corrupt

**State:** mended

**Scripts:** `row-data-passes-for-log-corruption.py`

**Cause.** A segment's salt followed from its name, and a recycled file keeps old rows.

**Fix.** The salt includes a secret that is drawn at each start, and is stored in the segment's preamble.

**Test.** In `logstore`, `a_header_that_is_made_from_a_segments_name_does_not_pass_for_a_frame`.

**Cost.** The log is of version 2. An older one is refused.

**Independent attack.** The fix was read, and taken out for a run. That failed the test.
