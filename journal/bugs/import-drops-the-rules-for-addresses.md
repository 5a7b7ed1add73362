# `init --from` dropped the source's `pg_hba.conf`

**State:** mended

**Scripts:** none.

**Found by** a review of what 0.2.0 assumes of other software.

**How it showed.** A role that the source rejected logged in to the group, and none of `init`'s notes said so.

**Cause.** The file was not read, and a member without rules admits every role from everywhere.

**Fix.** `init` rewrites the rules into `imported_hba.conf`, and names that in the founder's settings. `trust` and `password` become SCRAM. A rule with another method or with options rejects. One that admits by a host name is left out, and one that rejects by a host name makes `init` refuse.

**Test.** `operations::import_settings::a_role_that_the_server_rejected_cannot_log_in_after_an_import`, and the unit tests of `hba_import.rs`.

**Cost.** A client that the old server did not admit is not admitted by the group either, until the operator adds its address. Further members need the file too, as a note says.
