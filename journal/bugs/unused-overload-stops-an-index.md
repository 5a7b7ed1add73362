# An overload that nobody uses stops an index's function

**State:** open

**Scripts:** none. It is what remains of `unused-overload-stops-reads-and-writes-after-an-upgrade.py`, whose case of `intarray` is mended.

**Found by** an independent test of upgrades.

**How it shows.** An index's function calls `lower` on a `varchar`, and a schema on nobody's path has a `lower(varchar)`. The function gets `0A000` until it has a `SET search_path`.

**Cause.** [This fix](fixed-path-changes-an-index.md) counts an overload in any schema.

**Why it stays.** Nothing records the path under which an imported index was built, so ignoring the overload could sell a seat twice.

**Test.** `open::schema::an_overload_on_nobodys_path_stops_no_index_function`. It makes a new index, and runs no upgrade.
