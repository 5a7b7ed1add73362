# The extension's state, by how long it lasts

## The problem

A backend serves many clients, and the extension had about 370 statics of one type, `Local`. Nothing said how long each should last.
The end of a transaction called some forty functions by hand, and the change of a client had no reset of its own. A static that was
left out of those calls would have reached the next client, and no test would have had to notice.

## Options

| Option | For | Against |
|---|---|---|
| One struct for each lifetime | All of a lifetime is in one place. | The bottom layer would name the types of every other, and two borrows of it would collide. |
| A counter for each lifetime, and a value that resets itself when it finds that changed | The reset is one increment. | Every read pays a comparison, and a bulk statement's memory stays until the next use. |
| A list of all statics, made by the linker | Nothing to do at run time | A new dependency, and a sale pays for the resets of schema changes. |
| **A value joins its lifetime's list when it is first changed** | It cannot be left out, needs no allocation, and a reset costs only for what was used. | Each `with` or `set` tests one flag. |

Only the last was built: [`pg/lifetime.rs`](../crates/extension/src/pg/lifetime.rs). Its speed was not measured apart.

79 statics became `PerTransaction`. A script took them from the old resets, and checked that each `set` there gave the static's first
value. They are now reset together, where the first of them was. Buffers that kept their memory still do.

36 became `PerClient`: what an adoption sets, and what had no reset or one that can be skipped. For most of them that is a second line of
defence, since they are also overwritten, cleared by hand or dated.

## What outlives a client

A temporary patch compared each `Local` with its first value whenever a backend passed to another client. It ran under 174 tests of errors,
cancels, reruns, procedures and schema changes, in 1,063 backends. About 100 statics differed, and we found no leak among them.
The comparison was of bytes, so it also reported padding and empty buffers, and it cannot see what those tests did not do.

| They are | Such as | Why that is right |
|---|---|---|
| Hooks and shared memory | `hooks::PREVIOUS` | They are the process's. |
| Caches of the catalog, and empty buffers | `table::CACHE`, `ENCODER` | They hold nothing of a client. |
| Counters and positions that only rise | `held::LAST_CONFLICT` | Each is compared with another, or errs on the safe side. |
| The session | `currval::MEMORY`, `SESSION_MS` | An adoption replaces it, unless the next client's has the same bytes. So it must not be reset. |

From reading, three let one client affect the next, on purpose:

- `insert_guard::RUINED`: an index that has split without end takes no more splits from this backend. That is the index's state.
- `missed_tables::FAILED`: the next try of a schema change, by the same role with the same text, takes its locks beforehand.
- `fresh_plans::HAS_READ_ESCAPES`: statements that were read with `standard_conforming_strings` off stay prepared in the backend.
  So there, a statement with a backslash that meets a schema change gets `40001`, and is not planned again.

## What is left

- A statement has no type of its own. Most of its state is set by `Local::during`, and some is dated by the message's start.
- What the group's locks need is still reset by `row_locks::end`, since it outlasts the inner commits of a statement such as `VACUUM FULL`.
- So is, by hand, what a reset must act on or may only partly clear: the write set's buffers, the snapshot, a convoy, an applier's batch.
- About 250 statics are still `Local`, and nothing makes a new one choose a lifetime.
