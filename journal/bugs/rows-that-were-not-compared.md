# A seat was sold twice after another role had written its table in the same transaction

**State:** mended

**Scripts:** none.

**Found by** an independent tester of the fix of [member-builds-an-index-by-its-own-path](member-builds-an-index-by-its-own-path.md).

**How it showed.** An index's function [depended on the search path](key-depends-on-the-search-path.md), and a row was stored under the wrong key or under none.

1. A definer whose role owned a schema of its path wrote the row, and its caller then wrote another. Or a client wrote it, and then wrote again after `SET ROLE`.
2. A definer wrote it under a transaction's eighth path, and a ninth followed.
3. A definer updated another column, under an imported index.
4. The index exposed OIDs, and the writer's path lacked the table's schema. A lookup missed the row.

**Cause.** In each case the path that PostgreSQL went by was never compared with the one that computed the entry. The commit left out a schema that the last writer did not trust (1), or had forgotten the path (2).
No author's path was known (3). The appliers' path was not among those compared (4).

**Fix,** in `table/rights.rs`.

1. Each writer notes the schemas that its keys may come from. A commit that would have to leave one out is refused with `0A000`.
2. No path is forgotten. The 257th is refused.
3. An index without an author's path counts as built by any of the definer's schemas.
4. If appliers are to compute entries, the rows are compared under their path too. If that would show a definer's row to a schema that its caller can fill, the write is refused.

**Test.** In `rights::paths`: `a_later_writer_does_not_take_an_earlier_ones_row_out_of_its_index`, `a_definers_path_is_compared_however_many_came_before_it`,
`nor_does_it_take_a_row_out_of_an_imported_index` and `an_index_that_exposes_oids_gets_no_key_that_only_members_find`. Each failed before.

**Cost.** The refusals of 1, 2 and 4 also meet functions that do not depend on the path, though those of 1 and 2 [only if they could](cast-index-refuses-a-definers-sale.md). PostgreSQL's users rarely send such transactions. A schema that a superuser or the table's owner owns, and the caller cannot fill, is no obstacle in 1.
The commit computes its rows once for each path.

**Limit.** Under an imported index, a definer or a cascade that takes over its caller's path now calls the index's function by that path at every update, in the sandbox. PostgreSQL does so only at an update that needs an entry,
which a caller can bring about by repeating it.
