# A pipelined statement behind `SET LOCAL` got another client's time zone

**State:** mended

**Scripts:** `pipelined-statement-gets-anothers-time-zone.py`

**Found by** an independent test of clients.

**How it showed.** Ten of ten bookings were stored nine hours off.

**Cause.** [The earlier fix](statement-loses-its-local-time-zone.md) learned of a `SET` from its reply. By then the Bind had gone to the shared statement.

**Fix.** A statement with a literal that was first parsed behind a `SET` or `set_config` never uses a shared one (`conversation/preparing.rs`).

**Test.** `clients::caches::a_pipelined_statement_reads_its_literal_in_its_own_local_time_zone`.

**Cost.** It is parsed once in each transaction.

**What remains.** By reading: a function of the user's that sets the zone, in the same pipeline as the statement's first Parse, goes unnoticed.
