# psycopg 3 and Django confirm a sale if its member dies in an inner rollback

**State:** open

**Scripts:** `psycopg-confirms-a-sale-that-a-dead-member-dropped` (K358), `django-confirms-a-sale-that-a-dead-member-dropped` (K359).

**Found by** an independent test of 0.2.0 as a user.

**How it showed.** A transaction's last step ignores a duplicate in an inner block. Its member dies between that error and the end of the rollback to the savepoint. The outer block ends without an exception, and nothing is stored. Under repeated kills psycopg lost 26 of 2,481 confirmed sales, and Django with a list of hosts 16 of 3,327.

**Cause.** Both swallow the failure of the inner rollback. psycopg's outer block then does nothing on a closed connection. Django's sends no `COMMIT` and connects again, which succeeds on the next member.

**Fix.** None has been tried yet. No server can prevent it, so what is left is a guard in `examples/`, as for knex. The scripts show one that works: at the end of the outer block, raise if `connection.closed` (psycopg) or `connection.needs_rollback` (Django) is set. `ON CONFLICT DO NOTHING` in place of the inner block also avoids it.

**Test.** `open::libraries::psycopg_confirms_no_sale_whose_member_dies_in_an_inner_block`, `open::libraries::django_confirms_no_sale_whose_member_dies_in_an_inner_block`.
