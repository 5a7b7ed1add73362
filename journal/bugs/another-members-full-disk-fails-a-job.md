# A client of a sound member got `53100` because another member's disk was full

**State:** mended

**Scripts:** none. Run 7 of the recorder found it, as a false error.

**How it showed.** A large transaction through member 3 was rolled back with `53100`. It was member 4 whose disk had filled. No program retries after that code.

**Cause.** A trial that fails aborts its job, and its error went to the client as it was.

**Fix.** If the disk of a member other than the origin is full, failing or damaged, the client gets `40001`, as when that member loses its PostgreSQL. The detail names the member and the error.

**Test.** `ddl::jobs::another_members_full_disk_gives_an_error_that_says_to_try_again`.

**Cost.** Jobs still fail for as long as that member stays in service. They are not committed without it, since the job may be what fills the disks. [That has since changed](one-short-disk-fails-every-load.md).

**Independent attack.** By reading only. The job is aborted on all members either way. Another member's lack of memory or descriptors, or a disk that has turned read-only, still reaches the client under its own code, with that member named in the detail.
