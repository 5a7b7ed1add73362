# `interlock verify` gave up if creating its tables got `40001`

**State:** mended

**Scripts:** none.

**How it showed.** `a_short_run_passes_and_its_history_can_be_checked_again` failed once, with four runnable processes for each core. Before any fault and any recorded transaction,
the tables' creation got `40001`, "its locks were lost".

**Cause.** The tool did not run that transaction again, as [every client must](../../docs/applications.md#what-each-error-means). Why the member lost its locks is **not known**, since its log was not kept.
By reading, it does so if the lock manager has not heard from it for 0.7 s, or has not yet heard that it is online.

**Fix.** The set-up's transactions are tried up to five times after `40001`, and after nothing else, and each retry is printed. The faults, the workload, the seed and all checks are unchanged.

**Test.** None forces this.

**Cost.** A `40001` in the set-up no longer fails a run. The checker has always allowed one in the workload.

**A second reader** found the tool wrong, the retry correct and the checks as strict, but warns that it may hide a bug of the system. **Only the tool is mended.** The loss of locks is neither reproduced nor
mended, and counts against D27 and D34 if it had no fault. A member's first gossip as online can come late, or be overwritten by older news at second hand, and `Manager::tick` then evicts it at once.
The fix to try is to ignore `Health::Down` for the first 0.7 s of a new registration.
