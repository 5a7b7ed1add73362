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
