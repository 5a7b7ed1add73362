# A lock's mode as an object, a strength and a purpose

## The problem

`LockMode` had 24 variants, which with the strengths of tables made 48 modes. They mixed what is locked, how strongly and what for.
Three rules relied on the order of the variants: `without_write() <= Update` meant "on a row". The rule for conflicts ended in a
catch-all, so a new variant compiled, and conflicted with nothing.

## Options

| Option | For | Against |
|---|---|---|
| A struct of three enums | It reads as the three words do. | Most of its values mean nothing, such as an advisory key in `ROW EXCLUSIVE`. |
| **An enum of objects, each with its own strengths and purposes** | Only rows and tables have pairs that are not in use. A new object does not compile without its conflicts, queue, claims and name. | A mode takes up to 3 bytes in a message, where it took 1, or 2 for a table. |
| The old variants, with `object()`, `strength()` and `purpose()` | No message changes. | The list stays, with three more tables to keep in step. |

Only the second was built. Constants name the ten pairs for rows. A `Lock` still takes 16 bytes in memory, which an assertion holds.
No mode is stored, so only the samples of `lock-note` changed. The speed was not measured apart: a conflict is still one `match`,
and a hash takes in up to three small numbers in place of one or two.

## How we know that nothing changed

Before the change, the old code printed for each of the 48 modes: its conflicts with all 48, its name, its queue and its claims.
That output, with the new names, is [`modes.txt`](../crates/locks/src/modes.txt), and a unit test compares the new code with it.
The old predicates (`without_write`, `is_advisory`, and the tests for a row, a row to be written and a write) were printed too, and compared once.

## A wrong guess

We first dropped the order of modes, since no rule needs it now. But folds sort by it. It stays, and differs from the old one.
That shows only where two folds are equally large, and either may go first.
