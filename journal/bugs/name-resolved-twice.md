# A role without any right to a table erased its sales, or detached its partition

**State:** mended

**Scripts:** `role-without-rights-erases-acknowledged-sales.py`, `role-without-rights-detaches-a-partition.py`

**How it showed.** The role worked on an object of its own with the same name, and gave up its own schema meanwhile.

**Cause.** Rights were checked for what the name led to at first. What it led to later was logged, and appliers carry that out unchecked.

**Fix.** `REFRESH` locks its view once, and goes by that OID. A concurrent detach loses unless its name still leads to the table that was checked, and the user still owns it.
No statement can have a table emptied and reloaded unless it holds a lock on it against writers.

**Test.** The first two of `rights::names`.

**Cost.** None.

**Independent attack.** The scripts pass. `TRUNCATE`, `REFRESH`, `CREATE TABLE AS`, and the concurrent forms of drop and detach were read for a second look-up. None gains a right.
