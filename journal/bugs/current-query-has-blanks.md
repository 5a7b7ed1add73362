# `current_query()` has blanks for the transactions of a string that are done

**State:** open

**Scripts:** none

**How it showed.** In `BEGIN; INSERT ...; COMMIT; SELECT current_query()`, the last statement sees blanks in place of the first three. So would a trigger that records the text.

**Cause.** A commit rolls the backend back, and the gateway sends the rest of the string again, behind blanks.

**Why it is not mended.** No code was tried. The backend could commit every such string in place, as it [does for some](query-string-resumes-at-the-wrong-place.md). Then no later transaction of any
string could be run again, and each conflict would reach the client as `40001`. Nor can the gateway tell which strings need that, since a function may make the call.

**Test.** `open::texts::current_query_returns_the_whole_string_after_a_commit`, which is expected to fail.

## What to avoid

If you record `current_query()`, send each transaction in a string of its own.
