# A newcomer that could not start stopped all sales

**State:** mended

**Scripts:** `newcomer-that-cannot-start-stops-all-sales.py` (K196)

**Found by** an independent test of the operator's tools.

**How it showed.** Its PostgreSQL lacked a library, so it exited, but it was a voter by then. A lone founder, or three with one dead, sold nothing and could not remove it.

**Cause.** The leader promoted a learner that had the files and the log.

**Fix.** A learner also says when its database is applying the log, and only then is promoted (`member/src/enrolment.rs`). It calls itself `online` once it votes.

**Options.** To deny that it holds a database until then would have needed no message, but would have kept it a suspect.

**Test.** `operations::changes::a_newcomer_gets_no_vote_until_its_database_works`.

**Cost.** One more message. A newcomer is ready about 0.2 s later.
