# A member that was away could not build a unique index whose function looked at an OID

**State:** mended

**Scripts:** none

**Found by** the fuzzer, in one of about 45 runs of `tools::fuzz::a_group_survives_six_thousand_random_statements`.

**How it showed.** A function that was declared `IMMUTABLE` raised an error if a table's OID was even. A unique index on it was built while one member of three was away.
That member's OID was even, so it stopped with "could not apply a commit". Such a member then has to copy another's database.

**Cause.** The origin watched for [a key that exposes an OID](unique-key-looks-up-an-oid.md) when rows were written, but not when a schema change called the function for the rows that were there.
For those we relied on the vote. Two members may agree by chance, and one that is away has no vote. A rewrite had the same gap.

**Fix.** A user's function whose query exposes an OID during an `ALTER TABLE`, an `ALTER DOMAIN`, a `CLUSTER` or the build of a unique index counts as having left the sandbox (`values/oid_watch.rs`, `schema/statement.rs`). So no replay calls it, and the rows travel.
A rewrite then succeeds with the origin's values. A constraint gets `0A000`, as every write under it would. A plain `CREATE INDEX` is as it was, since a member can do without that index.

**Test.** In `ddl::user_code`: `a_constraint_is_not_built_on_rows_whose_keys_expose_an_oid` and `a_rewrite_by_a_function_that_exposes_an_oid_sends_its_rows`, which both failed before.
One case of `a_rewrite_that_comes_out_otherwise_in_a_replay_is_aborted` now succeeds, and its value is checked. An inlined function has taken its place among those that are refused.

**Cost.** Such a rewrite must fit in a write set. The validation of a domain's constraint by such a function is refused.
A function that computes with OIDs is not immutable, and PostgreSQL's users rarely put one in a constraint.

**What remains.** The planner does not show an SQL function that is inlined, a rewrite's own `hashenum`, or PL/pgSQL's conversion in the `RETURN` of a variable. There the vote and the digests still decide, and so they do in an `ATTACH PARTITION`.
If the voters agree by chance, a member that was away stops and copies another's database, which is a [documented difference](../../docs/differences.md).

**Tried.** At first it counted in every statement. That refused a partition whose bound came from such a function, although bounds travel as values. An existing test showed it.

**Independent attack.** Of 336 mixtures of function and schema change, one kind got worse: a harmless function with `'english'::regconfig` in a variable counts as exposing an OID. A domain's new constraint that calls it is refused, and a rewrite took up to twice as long.
