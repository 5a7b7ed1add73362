# A row filter on a `regclass`, or another encoding than UTF-8, stops a subscriber

**State:** open

**Scripts:** `row-filter-on-a-regclass-stops-a-subscriber-after-a-rename`, `subscriber-in-latin1-never-gets-a-row` (K321).

**Found by** two independent tests of the feed.

**How it showed.** A table is published `WHERE (about = 'booking'::regclass)`, and a table that an unread row names is renamed or dropped. Every read then fails at that row with `42P01`. By reading, rows are filtered wrongly if another table has taken the name.
A subscriber whose database is in LATIN1 is accepted and never gets a row, while its slot keeps the changes.

**Cause.** Values are recorded as text, and `View::passes` (`crates/extension/src/feed/read.rs`) casts them back by today's catalog. `Session::check_session` (`crates/gateway/src/shell/replication/streaming.rs`) refuses to stream in any encoding but UTF8 and SQL_ASCII.

**Fix.** None has been tried yet. Left to try: decide a filter when the row is recorded, or compare such values as text; and convert the stream to the subscriber's encoding.

**Test.** `open::feed::a_row_filter_on_a_regclass_outlasts_a_rename`, `open::feed::a_subscriber_in_latin1_gets_a_stream`.
