# An `auto` or `local` read goes by the rights that its member has

**State:** open

**Found by** a reading of [the fix for revoked rights](transaction-commits-by-a-revoked-right.md).

**How it shows.** A session that is already open reads a table on a member that is behind or cut off, after its `REVOKE` was acknowledged.

**Cause.** Such a read passes no barrier, and has no commit at which a claim could lose.

**Fix.** None is known that lets a `local` read go on without the group. A lease would have it depend on a clock.

**Test.** `open::modes::a_local_read_goes_by_no_revoked_right`.
