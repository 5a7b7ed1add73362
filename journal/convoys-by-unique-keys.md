# Convoys that find rows by a unique key

## The problem

A follower's look-up was checked by its key only if that was the primary key. Any other checked the whole table, so the convoy lost
to every writer of it. A click counter showed this: 24 clients run `UPDATE link SET clicks = clicks + 1 WHERE slug = $1` at
REPEATABLE READ, half of the time on one of 20,000 rows. Its control finds the same rows by primary key, and is the most that can be reached.

## Options

Only the last was built.

| Check | Verdict |
|---|---|
| The value, shared | Wrong. An update that keeps the value shares it too. |
| The value, exclusively | Wrong if the table has a primary key: a row that is deleted or gives the value up does not claim it. Right for a plain, immediate index of a table without one, and used there. |
| That, and every writer claims the values that it gives up | It would cost every delete, for the sake of convoys. |
| The value, and the row that the scan returns | Wrong. The scan returns no row that its filter rejects, and an index-only scan has no primary key. |
| The value, and the rows that a second search finds under the scan's snapshot | Chosen. It costs followers one more search, and others nothing. |

## Results

Transactions a second (p99 in ms), in alternating runs of 3 s. The optimized debug build, with three members and the clients on four cores of a busy machine.

| | By unique key | Control |
|---|---|---|
| Before | 1,018 (101), 828 (125), 916 (116) | 2,598 (23), 1,819 (37), 2,006 (28) |
| After | 2,495 (23), 2,141 (29), 1,920 (33) | 2,607 (24), 2,320 (29), 2,452 (26) |

So the case went from 39 to 46% of its control to 78 to 96%. The later build also took turns at Bind, which these
single statements never use. CPU time for each commit was not measured.

## Do the tests notice?

Five tests in `hot_rows.rs` look for a long fork while what followers read is changed. Each ran twice against broken builds, with the same result both times.

| Broken | Tests that found a fork |
|---|---|
| The value is not checked | A value comes where there was no row; a row enters a partial index |
| The row is not checked | The row changes; it gives up its value; it leaves a partial index |
| Without a primary key, the value is only shared | Both tests of such a table |

## Not done

A route whose convoys keep losing still forms them, and different statements do not share a line. `IN` lists, bitmap scans and
`ON CONFLICT DO NOTHING` check the whole table, as they do with a primary key.
