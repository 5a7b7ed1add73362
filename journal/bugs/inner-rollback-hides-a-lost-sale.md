# psycopg 3 and Django confirm a sale if its member dies in an inner rollback

**State:** mended

**Scripts:** `psycopg-confirms-a-sale-that-a-dead-member-dropped` (K358), `django-confirms-a-sale-that-a-dead-member-dropped` (K359).

**Found by** an independent test of 0.2.0 as a user.

**How it showed.** A transaction's last step ignores a duplicate in an inner block. Its member dies between that error and the end of the rollback to the savepoint. The outer block ends without an exception, and nothing is stored. Under repeated kills psycopg lost 26 of 2,481 confirmed sales, and Django with a list of hosts 16 of 3,327.

**Cause.** Both swallow the failure of the inner rollback. psycopg's outer block then does nothing on a closed connection. Django's sends no `COMMIT` and connects again, which succeeds on the next member.

**Fix.** No server can prevent it: both ignore a reset as they do an orderly close. `examples/psycopg_guard.py` and `examples/django_guard.py` raise an error from a block that ends without one on a broken connection.
A program that does not load its guard still has the fault.

**The same kind elsewhere.** `with psycopg.connect()` and both asynchronous forms lose a sale likewise, and the guard covers them. psqlODBC 13.2 confirms a commit if the connection ended while it freed a statement.
With `UseServerSidePrepare=0` it frees none. SQLAlchemy 1.4 on psycopg2, and Postgres.js 3.4.7, went wrong at no message, and neither did Postgres.js 3.4.8 or 3.4.13. Rails was not tried.

**Test.** `clients::cuts` ends the connection at each message of a sale, in both directions. Each library must lose a sale without its guard, and none with it. That replaces two expected failures, which killed a member at one such point.

**Cost.** A block of psycopg or Django now also raises if the program has caught the loss of its connection inside it. ODBC prepares no statements in the server.
