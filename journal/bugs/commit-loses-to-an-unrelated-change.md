# A schema change fails the COMMIT of a writer whose table it does not lock

**State:** mended

**Found by** reading who claims the catalog, while [locks were put before fences](../locks-before-fences.md).

**How it shows.** A table has an index that calls a user's function, or a `reg*` column. A transaction writes it, another table is dropped or changed, and the writer gets `40001` at its `COMMIT`.
An update of an extension, an operator family or a base type does that to all writers. Nothing wrong is stored, but [knex and Lucid](knex-confirms-a-lost-commit.md) take a failed `COMMIT` for a success.

**Cause.** PostgreSQL does not record what such a function looks up, so its writers claim the whole catalog. No lock stands for that claim.

**Considered.** Locking every such table for each change would let any role stop any other's writes.

**Fix.** A writer claims only the names that it spells, a change locks the tables whose functions spell what it changes, and every other claim on the schema [has a lock](../locks-for-schema-claims.md).

**Test.** `ddl::commits`.

**The same claims** were behind K6, the loser of two related migrations, and K114. `a_composite_value_in_flight_…` rehearses lost locks, and its `COMMIT` raced the applier of a rename. It now waits for its member,
and expects a loss only where the rows were encoded under the old name. The one failure's output was cut off, so that this was its cause rests on runs with late appliers.
