# A `COMMIT` lost over a row that no known key names

**State:** mended

**Scripts:** `update-of-a-new-row-loses-at-commit-under-a-jsonb-key` (K154), `buyers-of-their-own-equal-rows-lose-at-commit` (K155), `rivals-delete-fails-the-commit-of-a-rebooking` (K82),
`insert-of-another-row-times-out-a-commit` (K156), `locked-row-without-a-key-cannot-be-written` (K148).

**Found by:** an independent trial of the known bugs, and the last by an independent record of clients.

**How it showed.** Every statement succeeded and the `COMMIT` failed, in tables without a key or with one of `jsonb`, `interval` or `tsvector`. In K148 the write of a row that had just been locked got `40001`.

**Cause.** Such a row is claimed by more keys than it is locked by.

**Fix.** One for each key:

| | What was wrong | Now |
|---|---|---|
| K154 | The statement checked one of the row's two keys, and trusted a grant that covered only that. | It checks both, whatever the grant says. |
| K155, K82 | The update of a transaction's own new row claimed it as if others could know it, and took no lock. | It claims nothing of an own version, unless it removes a unique key. |
| K156 | A kept value was locked at the cut, where an insert of any value was in its way. | It is locked at the statement, by the key of deletes. An insert looks for its value itself, and needs that key only if it finds it. |
| K148 | The row had got another key, whose grant did not show that commit, so the query was not run again. | Meeting a newer version counts as such a grant. |

**Other option,** for K156: sharing the inserts' lock from the statement. Two transactions that each update and then insert would deadlock.

**Test.** `transactions::unkeyed_rows`, and `transactions::unique_values::an_update_commits_beside_the_open_insert_of_another_value_under_an_unknown_comparison`.

**Cost.** A write of such a row asks its own member's certifier whenever anything has committed since its start. A new value of such a type is looked up twice. Kept values of such types claim another key, in format 8.
