# Every caller of `pg_try_advisory_lock` got true

**State:** mended

**Scripts:** `every-caller-gets-the-advisory-lock.py`

**How it showed.** Once half of a member's backends were kept, the call succeeded, the session was closed with `53300`, and the lock was free for the
next. `LISTEN` reported success in the same way.

**Cause.** The limit on kept backends was checked after the replies had been sent.

**Fix.** The backend reports a session's lock or a `LISTEN` ahead of the statement's end. The gateway reserves the backend before it passes that end
on or submits a write set, or else closes the session in its place.

**Test.** `a_session_that_cannot_keep_its_backend_is_not_told_that_it_has_a_lock_or_listens`, in `clients/pools.rs`.

**Cost.** A new report on the link, `Pinning`. `53300` can now come within a transaction, which has then not committed.

**Independent attack.** With no backend left to keep: the extended protocol, a shared lock, a procedure that locks, writes and commits, `DO` blocks (one whose lock outlives a caught error, and one
with `LISTEN`), a held cursor, `FETCH`, and 3 MB of rows. Each session was closed before its statement had succeeded, and the procedure committed nothing.
