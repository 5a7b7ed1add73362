# An import missed three settings

**State:** mended

**Scripts:** `import-misses-three-settings.py`

**Found by** an independent test of the operator's tools.

**How it showed.** It lost the day-first dates of `postgres -e` and `search_path = pg_catalog`, and failed on a text search configuration without its schema.

**Cause.** It read only `name=value` from the command line, and compared and resolved values under its own search path.

**Fix.** It reads `-e`, compares a path with the clients' default, and resolves that name by the server's path.

**Test.** `operations::import_settings::an_import_keeps_settings_that_are_spelled_in_rare_ways`.

**Cost.** None.
