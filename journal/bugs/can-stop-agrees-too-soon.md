# `can-stop` agreed to a stop that ended all sales

**State:** mended

**Scripts:** `can-stop-agrees-and-sales-stop.py`, `can-stop-allows-a-stop-that-ends-sales.py`

**How it showed.** While one of three members fetched the database, `can-stop` succeeded on both others. After the stop, nothing committed until the transfer was whole.

**Cause.** It counted every voter that was no suspect. A commit needs a majority with a database, and an answer needs a majority that applies.

**Fix.** Only voters that are `online` count. The refusal names each of the others with its state. The warnings of `status` and of a shutdown follow the same rule.

**Test.** `faults::recovery::can_stop_does_not_count_on_a_member_that_is_fetching_the_database`.

**Cost.** A rolling restart also waits for a member that is `recovering` or `lagging`.

**Independent attack.** It refused while another member was frozen, cut off or killed, both at once and 3 s later, and while one had a frozen postmaster. It agreed when all were well.
