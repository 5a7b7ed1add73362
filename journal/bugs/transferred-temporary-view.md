# After a state transfer, a table could no longer be altered

**State:** mended

**Scripts:** `transferred-temporary-view-forbids-schema-changes.py`

**How it showed.** The recipient had a copy of a temporary view of the donor's, which belonged to no session and made every trial fail.

**Cause.** Nothing cleared temporary schemas, and autovacuum drops only tables. A crash left the same.

**Fix.** The maintenance worker empties every temporary schema without a session when PostgreSQL starts.

**Test.** `ddl::local_state::a_state_transfer_brings_no_temporary_objects`.

**Cost.** None.

**Independent attack.** Only the scripts were run again, on a later tree. They pass.
