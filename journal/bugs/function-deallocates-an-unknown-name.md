# `DEALLOCATE` of an unknown name succeeds inside a function

**State:** open

**How it shows.** PostgreSQL says `26000`. So it does for a name that the same query string or pipeline has just deallocated, which succeeds here too. No data is affected.

**Cause.** Only the gateway knows the names of statements that were prepared through the protocol. It marks the unknown ones in the text that it sends, and cannot see a function's.

**Tried.** The marks mended every other form ([small-differences-of-protocol.md](small-differences-of-protocol.md)). Having the backend ask its gateway was not tried.

**Test.** `a_function_cannot_deallocate_an_unknown_name`.

**What to avoid.** Do not rely on that error to learn whether a statement exists.
