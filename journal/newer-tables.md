# A table that is newer than the snapshot

`airflow db migrate` begins a transaction on one connection, creates the tables on another, and then reads one on the first. We gave it
`40001`, by the rule that keeps an old snapshot from finding a rewritten table empty.

| Option | Why not |
|---|---|
| Show it as empty, as `REPEATABLE READ` does | These applications ask for `READ COMMITTED`, where they would see its rows. After `CREATE TABLE AS`, an empty table is a state that never existed. |
| Allow it if it was empty when its creation committed | A table is often created, filled, and only then swapped in: by a view, a schema's name or `ATTACH PARTITION`. Reached that way, it was never empty. |
| Move the snapshot forward | The transaction's earlier reads would no longer be of one moment. |
| **Allow it if it is empty now** | Chosen. However the statement reached it, the answer is true at this moment. |

"Empty" means that its file has no page, which takes no scan. A table that took the name of another is still refused, because that
one's rows may have moved to where the snapshot cannot see them.

Writing would still have lost, to the claim of the `CREATE TABLE` itself. But a table that is empty at some position looks the same from
there as from the older snapshot. So its writers claim it from that position. Their rows are still claimed from the snapshot.

A sale pays one look at an empty list for each table that it writes.
