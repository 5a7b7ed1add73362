# Restructuring for a newcomer

## The problem

A review by someone who knew PostgreSQL and Raft, and not this code, found three things in the way.

- **A private language.** About thirty words had a standard term, and some had four meanings. `Canvass` was `RequestVote`, a *vigil* was busy polling,
  and *standing* meant a service state, a candidacy, an active fence or a voter's trust. Five types were called `Place`.
- **No visible commit path.** Every successful commit went through a file that was headed as the one for failures. The gateway committed in a function named `certify`,
  in the file for hot rows, and a write set entered the log inside a method of `Turn`.
- **No order in the extension.** 92 of its files imported one another in a loop, 65 of PostgreSQL's functions were declared by hand, and safe functions trusted raw pointers.

## What we did

All of it was done between `9ec738f` and the start of the port, with no other change open, and no byte on disk or on the wire changed.

| | Now | What keeps it so |
|---|---|---|
| Names | [The usual ones](README.md#older-names), and [a glossary](../ARCHITECTURE.md#glossary) of the rest | Review only |
| The commit path | [22 steps](../ARCHITECTURE.md#one-sale-from-commit-to-its-answer), in files that are named for them | A test of the documents' links |
| The extension | [Layers](../crates/extension/README.md#the-layers), with no import from above | A test that reads the source. It failed on an upward call that we planted |
| PostgreSQL's declarations | Generated from its headers by `build.rs` | The compiler |
| Parse trees | `Tree<'a>`, with a private pointer and safe accessors | The compiler |
| Optimizations inside PostgreSQL | [A switch each](../crates/extension/src/tuning/README.md) | `make test TUNING=off` |
| `consensus` | [Asserts its invariants](../crates/consensus/README.md#assertions), and pins raft-rs | Four planted bugs each tripped an assertion; 52,000 seeds of the simulation tripped none |
| `Conversation` | States in place of its booleans | The compiler |

## Choices

- **`pg/` is a module, and not a crate.** A crate would have had the compiler keep it at the bottom, but would do nothing for the six layers above it. One test covers all of them.
- **Upward imports were ended by moving code down,** and by having `hooks/` call the features in order. We added no callbacks. The largest move was the lock table's client, which
  the hand-off calls and which therefore lies in `capture/`. `schema/` and `sequences/` still import each other, within one layer.
- **The journal keeps its old words.** Rewriting some eighty entries would have made them say things that we did not say at the time.

## How we know that behaviour is the same

Besides the test suite, two deterministic tools gave the same output before and after. The conversation fuzzer's hash of all bytes, needs and interrupts was identical over 20,000 seeds,
and so was the tally of 2,000 seeds of the consensus simulation.

The whole suite passed after it. With every optimization off, 650 of 652 tests passed, on a machine with a load of over 100. One failure was a race in a test of `interlock bench`, which is mended. The other
[needs turns to last](../docs/known-defects.md#tests), and passed eight times of eight on a less loaded machine, with tuning on and off. [Its speed is the same](../docs/performance.md#the-present-code).

## The server grew

We expected it to shrink, and were wrong. These are the lines of Rust in `crates/`, unit tests included.

| | `9ec738f` | `a7e75bb` |
|---|--:|--:|
| Code | 59,548 | 62,131 |
| Comments | 9,191 | 11,735 |
| All, with blank lines | 76,434 | 81,874 |

The comments are what the review asked for. The code is the switches, the assertions, the generated bindings' build script, the states, more files with their imports, and
statements that no longer share a line. We looked for mechanisms that votes and the lock table had made needless, by reading and by a search for unused items, and **found none**: those had
gone when [the lock manager](lock-manager.md) came. What we deleted was repetition: a second Unix socket, five set-ups of shared memory, two wrappers of one heap method, and the hand-written scans of catalogs.

## A newcomer's attempt

Someone who had not seen the code read ARCHITECTURE.md alone, wrote down a sale's path and where two new constraints would go, and then checked that against the source.
They traced the sale correctly, and were right that a constraint touches neither the certifier nor the log. We mended the places where they got lost:

- **Our advice was unsafe.** It said that a constraint which is checked by a query needs no claim "if that query locks the rows that it relies on". That does not cover rows that do not exist yet.
- For a new operator class, the page sent them to the wrong file.
- It never said that a transaction which asks for READ COMMITTED runs on one snapshot, nor on which thread each step runs.
- Four steps did not follow the real calls, and one was false: it is the origin, and not the leader, that packs commands into an entry.
- Six words were missing from the glossary.

They also compared the rewritten logic with the old, and found no bug.

## What is left

- Some code that depends on PostgreSQL's internals still lies above `pg/` and `tuning/`, such as the wrappers of the heap's methods in `locks/heap.rs`. It declares nothing by hand, and [one page](../docs/inside-postgresql.md) lists it all.
- Safe methods of `Table`, `Tuple` and `Entry` trust the datums that they are given, and `Utility` has raw pointers as fields.
- *Batch* and *pin* each still have several meanings, all of them the usual ones in their place.
