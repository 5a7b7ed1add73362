# After a change of a column's type, a seat was sold twice

**State:** mended

**Scripts:** `column-type-change-swaps-indexes-and-sells-a-seat-twice.py`

**How it showed.** Two partial indexes of a partition had each other's names on one member. Entries travel by name, so that member put each into the wrong index.

**Cause.** PostgreSQL rebuilds a column's indexes in the order of their rows in `pg_depend`, which depends on when a member vacuumed. It also goes through a table's
indexes by OID, so a member whose OIDs had wrapped around swapped names in every `PARTITION OF` and `LIKE`. That had been suspected, and the second test shows it.

**Fix.** A change of type reads `pg_depend` in the order of the OIDs (`schema/order.rs`), which also decides the index that a foreign key relies on. And a statement that
makes up numbered names sends a hash of what each stands for. A replay renames its indexes to match, and fails if it cannot, or if foreign keys differ (`footprint/namesakes.rs`).
Entries still travel by name, since the names now agree.

**Test.** `ddl::local_state::a_change_of_type_rebuilds_…` and `a_member_whose_oids_have_wrapped_around_…`, which plants the order that a wraparound leaves.

**Cost.** The format of a logged statement has a new field. Members that already differed were not mended at first (K120).

**Older data.** Only format 4 had the fault, and it reaches a later build only by a restore. That gives all members the same names, but kept the misplaced entries, which `interlock check` could then no longer show.
So a restore of format 4 now builds such indexes again, and is refused if one has let a duplicate in: `operations::upgrades::indexes_that_were_swapped_in_a_backup_of_format_4_are_built_again`.

**Independent attack.** The script passes, and reading `order.rs` showed no fault. A planted wraparound with two equal unique indexes [kept a foreign key from being made](foreign-key-relies-on-another-index.md), and [had members attach different ones](partition-attaches-another-index.md).
