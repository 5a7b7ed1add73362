# A client's text made a member discard its database after a crash

**State:** mended

**Scripts:** `error-text-makes-a-member-discard-its-database.py`

**How it showed.** A bad parameter with a line break in it became the cause of the next crash, and passed for damage.

**Cause.** Every line of PostgreSQL's output was parsed as if it began a message.

**Fix.** Indented lines, and the rest of a long one, belong to the message before. Long messages can still get mixed in the pipe, so nothing that PostgreSQL prints once it has served counts as damage. Its next start decides that.

**Test.** `what_a_client_sent_is_never_the_cause`, in `member/src/postgres/output.rs`.

**Cost.** Real damage to the control file costs one more start.

**Independent attack.** Messages that forged PostgreSQL's own after a line feed, a carriage return or 8 kB of filler, followed by a kill, left the database in use.
But [a function could forge an SQLSTATE](function-pretends-a-full-disk.md).
