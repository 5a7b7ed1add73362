# A table that has got other keys can still fail a write that has no rival

**State:** open

**Found by** reading [the fix of K67](untouched-row-loses-to-a-rename.md).

**How it shows.** Within one transaction's time, a table loses a row and then gets another name or key. That transaction's insert of any key gets `40001`. So does its update or delete after a rewrite, or after a new name or key if another has locked some row of the table without writing it. In a table without a primary key any change of an index counts for that, where only those of unique indexes need to. From `2b2115ab` to `7ce0a2f1` even a comment did: its test is in `transactions::first_writer`. Any write can get it after a rename of its schema.

**Cause.** Those rivals have left no version to look at, and their claims are under the former keys. A schema's rename passes for a change of the table's types, which a parameter's value may be older than.

**Weighed, and not built.** Keeping each table's former names and keys, and asking the certifier under each. A key whose type has changed cannot be worked out from the new row.

**Test.** `open::schema::a_new_key_loses_to_the_delete_of_another_that_came_before_a_rename`.
