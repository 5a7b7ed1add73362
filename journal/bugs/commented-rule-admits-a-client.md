# A rule below a comment that ends in a backslash admits a client

**State:** mended

**Found by** a reading of the rules for addresses against PostgreSQL's source.

**How it showed.** PostgreSQL ignored a rule below such a comment. A member let that role in.

**Cause.** PostgreSQL joins a line that ends in a backslash to the next before it looks for comments or quotes. We read line by line.

**Fix.** `hba.rs` joins lines first too. Refusing such a file would have refused continued rules that people have.

**Test.** `hba::tests::a_backslash_continues_a_rule_or_a_comment`.
