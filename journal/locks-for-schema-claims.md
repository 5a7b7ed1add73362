# Locks for the claims on the schema

**The problem.** After [tables were locked before they were fenced](locks-before-fences.md), three claims could still fail a `COMMIT` in the default mode, which knex takes for success.

| Claim | Who lost |
|---|---|
| The catalog | A writer of `reg*` values, or of a table with an index on a user's function, to nearly any schema change |
| The schema epoch | Every writer, to an update of an extension |
| A migration's footprint | One of two related migrations that share no table lock |

One role's idle transaction must not stop another's writes, and a plain sale must pay nothing.

## The catalog

| Option | Why not |
|---|---|
| Each change locks all such tables | Any role could stop any other's writes. |
| One lock, which writers share from their statements and a change takes as it commits | `DROP TABLE` would wait for a stranger's idle transaction, with its own tables closed. |
| The same lock, shared only from the writer's commit | Such commits would wait through the trial of every change, which can take an hour. |
| Encode the rows again after such a loss | The backend has rolled back by then. |
| **Claim and lock only the names that are spelled, at both commits** | Chosen. It costs a round trip for each object that a transaction's values name, unless that is built in. |

The claim for an index's function turned out to guard nothing that an applier needs: entries travel with their rows. It only kept a statement's check and the commit's entries under one version of the function.
A lock on the table does that too, so a change now finds such tables by the functions' text. A mere word counts only if the user could lock the table anyway.

## The epoch

Its mover locks every table as it commits, which first waits for the present writers with nothing locked. A transaction that had only read by then is told at its first write.

## Migrations

| Option | Why not |
|---|---|
| Readers lock at their statements, and writers at their commits | Two that create one table deadlock at their commits. |
| Shared and exclusive locks for all | A lone statement would queue behind an open job, where the log already orders the two. |
| Lock what a statement spells before it runs | Two `ALTER TABLE` of one table then deadlock. |
| **Two modes that conflict only with each other. A block takes both after each statement, and others only the writer's, as they commit** | Chosen. |

Only the chosen options were built, and no rate was measured. A sale pays two loads for each table that it writes. A schema change pays up to three round trips.

## What it costs, and what is left

- Every word of a statement counts as read. So an idle migration now holds up changes to the objects and roles that it has spelled, where it used to lose to them. It holds up no writer.
- If an index's function calls a stranger's by a name without a schema, or by one that it computes, a change to that locks no table. An open writer's entries are then computed by the new version, and its error would be the `COMMIT`'s.
- A migration that moves the epoch can be a deadlock's victim at its `COMMIT`, if a writer waits for one of its rows.
