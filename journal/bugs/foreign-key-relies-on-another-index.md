# Once a member's OIDs had wrapped around, a foreign key could never be made

**State:** mended

**Scripts:** none

**How it showed.** `40001` each time, if two unique indexes fitted the key and the wraparound lay between them. The members did not come to differ.

**Cause.** PostgreSQL takes the index with the lowest OID. That member's replay took the other, and failed the comparison with its origin.

**Fix.** A statement names the index of each foreign key that it makes, and a replay moves its key to that one (`footprint/relied_on.rs`).

**Test.** `ddl::local_state::a_foreign_key_relies_on_the_same_index_…`, which plants the order that a wraparound leaves.

**Cost.** A new field in the log.

**Independent attack.** As for [its sibling](partition-attaches-another-index.md), with a real wraparound. Nothing was found.
