# Once a member's OIDs had wrapped around, its schema came to differ without a word

**State:** mended

**Scripts:** none

**How it showed.** A partition had two equal indexes, with the wraparound between them. After `ATTACH PARTITION`, or `CREATE INDEX` on the parent, one member had attached the other. Only `interlock check` said so.

**Cause.** PostgreSQL takes the index with the lowest OID, and a replay did not compare its choice with the origin's.

**Fix.** A statement that attaches an existing index names what it attached, and a replay exchanges its own choice for that (`footprint/attached.rs`).

**Test.** `ddl::local_state::a_member_whose_oids_have_wrapped_around_attaches_…`, which plants the order that a wraparound leaves.

**Cost.** A new field in the log.

**Independent attack.** The tests of `ddl::local_state` passed on groups whose counter of OIDs began 16 short of a real wraparound, and two rounds of the fuzzer on groups that began 500 short.
