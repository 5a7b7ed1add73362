# A canceled `CREATE INDEX CONCURRENTLY` goes on

**State:** open

**Scripts:** none

**Found by** comparing [the promises](../promise-audit.md#promises-that-became-weaker) with their earlier wording (D11).

**How it shows.** The client gets `57014`, and an index that is not unique becomes valid all the same. On PostgreSQL it stays invalid.

**Cause.** The log has created the index by then. Each member's worker fills it, and knows nothing of the cancel.

**Options.** Not tried: logging the cancel, which other members may hear of only after they have finished.

**Test.** `open::schema::a_concurrent_build_that_is_canceled_does_not_go_on`.
