# A literal with `;--` let a read pass for a lone `SET`

**State:** mended

**Scripts:** `literal-hides-a-read-behind-a-set.py`

**Found by** an independent test of clients.

**How it showed.** On a member that was cut off, `SET app.note = 'a; -- b'; SELECT ...` returned old rows (B8).

**Cause.** `Words::is_last` began at the first semicolon, even in a literal, and took the rest for a comment.

**Fix.** A comment counts only if the tokens end at that semicolon, and no backslash leaves that in doubt. That also mends the search for chains and the choice of riders.

**Test.** `clients::losers::a_literal_hides_no_read_behind_a_set`.

**Cost.** None.
