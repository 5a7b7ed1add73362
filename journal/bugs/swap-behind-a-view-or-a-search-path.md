# A block with one snapshot finds a swapped table empty, behind a view or the search path

**State:** open

**Scripts:** `swap-behind-a-view-or-a-search-path-shows-an-empty-table.py`

**Found by** an independent test of schema changes.

**How it shows.** A migration fills a copy after the block has begun, and then makes the name lead to it. The block counts no booking. By the search path it also commits, and sells a seat twice. PostgreSQL at REPEATABLE READ does the same.

**Cause.** [The fix for swapped schemas](snapshot-finds-a-swapped-table-empty.md) wants the renamed schema and the changed rows on one relation. A view or a partition parts the two, and a search path changes nothing about the copy.

**Fix.** None has been tried. Left to try: judge the relations of a statement together, and count a change to any schema that is earlier on the path.

**Test.** `open::migrations::one_snapshot_finds_no_table_empty_that_a_migration_has_left_on_its_search_path`.
