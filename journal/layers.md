# Making the code readable a piece at a time

## The problem

A review found the crates clear, and the inside of the two largest not. In the extension, 235 files all reached one another through
their imports. Earlier counts were 49, 92 and 160. Folders for layers had been made, but their test listed 87 exceptions. A sale's commit went
through files that were headed as being for failures and for hot rows. `Conversation` had 21 booleans and `Running` 26.

The rule for all of this was to change no behaviour and no format. Nothing was timed: the same calls are made, in the same order
but for resets that do not depend on one another.

## The extension's layers

| Step | Upward imports | Largest loop |
|---|--:|--:|
| At the start | 87 | 235 |
| Move down what all layers use | 34 | not counted |
| Move up what uses all layers, and break the loop in `schema` | 0 | 25 |

Upward imports alone were not the whole loop. With all of them left out of the graph, `schema` and `sequences` still made one of 62 files.
It hung on six small functions: readers of an `ALTER TABLE`'s parse tree, one of `pg_index`, and one check. They lay in files that also run statements.
Moving them left loops of 21, 18 and 9.

**Options for what called upward:**

- *Tables of callbacks, filled in at the start.* Rejected without building it. It would pass the test, keep every dependency, and hide them from the reader too.
- *A crate for each layer,* so that the compiler keeps the order. Not tried. It needs the same moves first, and can follow them.
- *Moving the code.* Chosen. Only one call became a parameter: what to do when a client's statement has ended.

**Wrong guesses.** The old order put `locks` above `schema`. But `locks` was two things. The client of the lock table is used by
`schema` and `sequences`, and the locking of rows uses both. So it became `locks` and `row_locks`. Likewise the hand-off lay in `capture`, near the bottom,
although it is the one place that calls everything.

**What did not come apart.** `schema`, `sequences` and `write_set` are one layer. A schema change cuts the write set first, and a cut asks the schema's
claims since when each table was used. And `data/findings.rs` keeps a second stack beside that of `schema/record/effects.rs`, so that the sandbox can
report from below. That is one more thing to keep in step, which only `effects.rs` does.

## States for flags

The first guess was that a conversation's booleans were a few state machines in disguise. Reading every assignment showed that only ten were.
They became five enums. For example `unflushed` and `stalled` never held together, and `has_begun` meant nothing once `may_end` was set.

Most of the others are independent: `errored` and `is_in_failed_block` occur in all four combinations. An enum for those would have had to change behaviour, or
list every combination. They are grouped by what ends them instead, and the groups for a block and for a cycle are each reset by one assignment. Four stay loose in `Conversation`, and eight in `Running`.

## Repetition

A search for runs of six equal lines found little. The code that attaches to shared memory stood six times, and is now one function. Most other pairs are the
signatures of PostgreSQL's callbacks, which cannot be shared.

## Names, and what is left

Raft's messages now have Raft's names, and about twenty types have the field's. They are encoded by position, so only the descriptions in three files of samples changed.

- These private words remain: `Standing`, `Seat`, `Doubt`, `Unit`, `Foothold`, `Visit`, `keep_house` with its two meanings, `hand_over`, crowd, and six types called `Place`.
- The longest files are `row_locks/rows.rs` in the extension, `table.rs` in `locks`, and `flow/monitor.rs` in the replicator.
- The gateway's `shell` is a loop of over twenty files. The test of loops covers only the extension.
