# One client's seed repeated other clients' random codes

**State:** mended

**Scripts:** `seed-of-another-client-repeats-booking-codes.py`

**Found by** an independent test of clients and sessions (K285).

**How it showed.** After a function with `SET seed`, or a `set_config` that was rolled back, eight buyers got one code.

**Cause.** The backend was pinned by a list of ways to seed.

**Fix.** The setting's assign hook pins it, which every way but `setseed()` passes. The list is gone.

**Test.** `clients::predecessors::no_seed_reaches_another_client`.

**Cost.** A session that calls or creates such a function keeps its backend.
