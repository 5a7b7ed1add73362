# A running majority never resumed, because its only database could not be given

**State:** mended

**Scripts:** `majority-never-resumes-after-an-earlier-void.py`, `stuck-member-gives-no-database-so-nothing-can-be-voided.py`

**How it showed.** One member of three was dead, and one was behind the log. If the third was stuck at a commit, or had restarted for the first time since
a void, it gave no database. No write, and no order to void, ever committed.

**Cause.** A donor had to apply all that was committed. A stuck one waits for a void, and one with the file `reported` waited for its own `Start`.
Both are commits, which need the recipient's database.

**Fix.** Such a member is *halted*, and gives its database as it stands. It works out the latest checkpoint that PostgreSQL is not behind from its stored one and
the log. A recipient takes that only when it finds no other, and after it has tried a failed database of its own again. Also, `reported` now holds the
position of the report, so a member that finds the void goes on at once.

**Test.** In `faults::recovery`: `a_member_that_once_reported_a_commit_gives_its_database_after_a_restart` and the two `a_stuck_member_gives_its_database_*`.
`faults::voiding::while_a_member_is_missing_*` expected a wiped member to get no database from stuck ones. It now expects that member to be stuck at the same commit.

**Cost.** A new request and a new answer between members. An empty `reported` from an earlier version means what it did.

**Independent attack.** A stuck donor with a large job open gave a database that passed the check of its digest, and the members ended identical. That is now
`a_stuck_member_gives_its_database_while_a_large_job_is_open`. The change to `while_a_member_is_missing_*` is sound: the wiped member's lack of a database was the bug, and the test now asks for one more report.
