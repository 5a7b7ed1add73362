# One row that could not be sent stopped every consumer

**State:** mended

**Scripts:** `large-row-of-an-unpublished-table-stops-every-subscriber.py`

**Found by** an independent test of the clients and connectors.

**How it showed.** After a row whose text had over 512 MB, in a table that nobody published, every read of every slot failed with `54000`.

**Cause.** The record that stands for such a row did not name its table, so no plugin could pass over it.

**Fix.** It names its table and action, and fails only a consumer that wants those.

**Test.** `feed::publications::a_row_that_cannot_be_sent_stops_only_those_who_would_get_it`.

**Cost.** A new record, in format 11.
