# Two distant keys made a GiST index fail on some members, and closed its table

**State:** mended

**Scripts:** `two-inserts-close-a-table-on-every-member.py`, `index-invalid-on-one-member-refuses-its-sales.py`, `returning-member-cannot-build-an-index-and-fetches-everything.py`

**How it showed.** A role with only `INSERT` committed two boxes near 1e200 through two members, and every member then refused all writes to that table. An entry that had been rolled
back did the same to one member. A member that had been away could not build an index that the others had, and fetched the whole database.

**Cause.** GiST's `penalty` and `picksplit` compute the area around two keys, and raise `22003` if that overflows. Which keys meet depends on the order of the rows and on
leftover entries, and both differ between members. No check at the origin can foresee that.

**Fix.** Both functions only give advice on where an entry goes, and any answer leaves the index right. So an overflow in one of PostgreSQL's own is now the greatest penalty, or
leaves the split to GiST's fallback (`table/gist.rs`). That holds in inserts and builds, for boxes, points, polygons, circles and ranges.

An extension's functions are not caught, since we cannot know that they hold nothing which an error would leak. If one fails on some member, its index is set aside there as before.
We know of none that does.

**Test.** `data::unfit_entries::distant_keys_close_no_table_on_any_member` and `a_build_over_distant_keys_succeeds_in_any_order_also_on_a_member_that_was_away`.
Three older tests of setting an index aside relied on this overflow. They now get it from an operator class whose `penalty` is an alias of the built-in one, and assert what they did.

**Cost.** An insert that PostgreSQL would fail by chance with `22003` succeeds. Each call of a built-in `penalty` passes through a guard; that was not measured.

**Rejected.** Refusing large coordinates, which would have left `numrange` and whatever else can overflow.

**Independent attack.** The unsafe code was read. An overflow is caught without a subtransaction, which is sound only while no user's code runs below it. A `subtype_diff` in PL/pgSQL would, and is refused.
What is left, by reading, is a range over a superuser's operator class whose comparison is not in C and raises `22003`.
The three changed tests are as strict as before: only the source of the overflow differs, and a new test covers the built-in class.
