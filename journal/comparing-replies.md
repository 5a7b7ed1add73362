# Comparing every reply with plain PostgreSQL's

## The problem

A shared lane would be a second way to run statements, and nothing that we had could show it wrong. [The fuzzer](random-sql.md) throws rows away.
[Random schedules](random-schedules.md) and `clients/protocol_fuzz.rs` compare with PostgreSQL, but on fixed tables, and the latter sends no parameters and compares only an error's code.

## Options

| Option | Verdict |
|---|---|
| Compare under the fuzzer's own grammar | Not tried. It is full of functions that lie, process ids and OIDs on purpose, so most of its statements have no one answer. Its notation, catalog and generator are reused with a new grammar. |
| Use `tokio-postgres` | It hides tags and the transaction status, and chooses the messages itself. We use `verify`'s connection and write the messages. |
| Let writers race | There would be many right transcripts, and no shrinking. Only a reader and a writer overlap, at places that the case fixes. Races stay with `verify` and the interleavings. |
| Compare two groups with each other | Needless: both are held against PostgreSQL. |

## What differed

No wrong answer was found. Three differences were, each within the first four cases of some run:

- **The routine of an error.** `currval` before `nextval` names `interlock`, and not `currval_oid`. We had guessed that the field could be compared whole. Now only `RevalidateCachedQuery` is, by which drivers prepare again.
- **A row's address in an error's detail,** for an index row that is too long. Addresses are documented to differ.
- **A gap in a sequence.** It shrank to five statements: a table with an identity key and a domain, two inserts, `ALTER DOMAIN ... ADD CONSTRAINT`, and an insert that got 4 where PostgreSQL gave 3.
  Gaps after a schema change are documented, but we had read that as needing concurrent sales. Hiding generated keys would hide too much, so a case sets its sequences after each schema change.

After that, four runs of 5,000 statements on one member, and three of 10,000 on three, had no difference. About 85% of statements succeed. The rest fail with some twenty SQLSTATEs, over a third of them only because their block had failed.

## Overlapping writers, and a profile for applications

[The first lane](first-lane.md) got 53 of 16,000 statements. Nearly every table had a domain, a trigger or a generated column, and a quarter of transactions were simple queries. The profile `application` has plainer tables with more rows.

A lane keeps many transactions in one process, so writers had to overlap. But a group may rightly settle a conflict otherwise than PostgreSQL does.

| Option | Verdict |
|---|---|
| Accept a `40001` from the group | Not built: it would hide every needless one. |
| Give each writer its own keys | Not built: unique values and foreign keys still meet. |
| Shuffle whole transactions, and drop those that wait on PostgreSQL | Not enough. A write after a rival's commit does not wait there, and gets `40001` here. |
| The same, but all write before any commits | Chosen. Every conflict is then a wait, which a `lock_timeout` shows. The case is run again without them, since they drew from sequences. |

The new profile met one more documented difference in its second case: a pipeline that inserts, updates and then fails is run twice, and its insert gets 2 where PostgreSQL gives 1. Those are left out too.

It was not tried against a planted bug in the server. Its test plants a different `DateStyle` on one side.
