# A very large load holds up the other writers of its table

**State:** open

**Scripts:** none (K46).

**Found by:** our own measurements of loads.

**How it showed.** A transaction with over 4 million claims keeps all other writers off its largest tables while it commits, for 12 to 25 s, and their `COMMIT` cannot be canceled.
One that takes locks does so from its 4 millionth lock on, or from its 2 millionth if the leader changes. No data is lost.

**Cause.** The certifier and the lock manager tell a rival from a bystander by keys in memory, and that is bounded.

**Fix.** None. [Folds](locks-stop-at-a-size.md) made the wait longer, since the load used to go on without its locks. Keeping the keys on disk was not built: a verdict or a grant would then wait for a read.

**What to avoid.** Beside sales, commit a load in parts of 100,000 keys.

**Test.** `open::rows::a_very_large_load_holds_up_the_sale_of_another_row`.

**Cost.** None.
