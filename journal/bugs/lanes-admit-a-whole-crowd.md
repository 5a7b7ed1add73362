# Lanes let a whole crowd in at once

**State:** mended

**Scripts:** `interlock bench surge`

**Found by:** a trace of that benchmark's turns, places and backends, at `f4f4dea6`.

**How it showed.** With 1,200 clients on a loop, 500 to 1,400 transactions were under way there. Each step took 30 to 45 ms, regular buyers fell to a twentieth of their rate, and few were refused.

**Cause.** Only first statements were counted, and each round of the loop let 64 more in. The stricter rule for a crowd held only just after a refusal, and went by a mean, which a burst of grants does not move. A loop with few first statements also counted as idle, and gave four early refusals for each sale.

**Fix.** Later statements count. Beside regulars, a crowd enters four at a time, and only while few statements are under way. A busy lane earns no early refusals.

**Test.** `pool::simulation`.

**Cost.** Two more updates of a mean for each later statement.
