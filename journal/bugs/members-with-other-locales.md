# Members whose locales or time zone data differed shared indexes without a word

**State:** mended

**Scripts:** none; the documents took it on trust

**How it showed.** A member whose machine sorts otherwise served from indexes that were built in another order. One that folds otherwise built a unique index on `lower(name)` with other keys.

**Cause.** Nothing compared them.

**Fix.** Carried over from `b1fc1ab`, without its options for `init`: the database notes a fingerprint of each locale that it depends on, a member checks them at each start, and a
replay fails unless it has its origin's. Time zones were added: those that a key names, and those by which a statement reads its literals.

**Test.** `operations::locales`. A change of time zone data is planted in the notes, since a test cannot give one member other files.

**Cost.** A logged statement has a new field, and the database a new table, which a member adds to an older one. A member stays stopped after an upgrade that changes what it depends on,
until `reindex_for_locales` is set. A fingerprint samples an order, and is checked at a start only: files that are replaced under a running member go unnoticed until then.

**Independent attack.** It found that [any role could stop a member](collation-version-stops-every-member.md), and that the new query
[needed rights on catalogs](closed-catalogs-fail-schema-changes.md). By reading, a zone or a collation that only a function's body or a column's value names has no fingerprint of its own.
