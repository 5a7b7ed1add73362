# A statement that did not fit in memory crashed its member, or its PostgreSQL

**State:** mended

**Scripts:** `long-query-ends-the-member-under-a-memory-cap.py` and `wide-value-crashes-postgres-under-a-memory-cap.py`, from the stress test of `de37ec2`.

**How it showed.** With 512 MB for each process, a query of 250 MB aborted the member, and a value of 130 MB aborted its backend and so restarted PostgreSQL.
By reading, a wide value that got past its backend could abort every member at once, since each holds it three times in its trial.

**Cause.** A failed allocation in Rust aborts the process.

**Fix.**

| Where | What happens now |
|---|---|
| A backend copies a value into its write set | The buffer grows by `try_reserve`, and the statement gets `53200` (`pg/allocation.rs`). |
| Any other allocation of the extension's | Our allocator raises `FATAL` with `53200`, so only that session ends. It first frees a megabyte that was set aside. State that was borrowed at that moment is not touched again: the exit's callbacks get its first value. |
| The gateway holds a long message or row | At each further megabyte it asks the kernel how much is left (`replicator/src/memory.rs`), and closes that client with `53200` if the copies would not fit. |
| A member reads a wide row of a job | It asks likewise, and aborts the job with `53200`. Any row over a megabyte makes a job, so that comes before the commit. |

**A second crash, found while testing this.** A schema change with a comment of 20 MB ended in a segmentation fault. pgrx copies an error before it takes its own handler off PostgreSQL's stack.
If that copy runs out of memory, the next error jumps into a frame that is gone. `pg/rethrow.rs` now puts the handlers back itself, around every hook and every call that runs a user's statement.

**Rejected.**

- *A panic for every failed allocation* would fail only the statement, everywhere. An allocator may not unwind, and `set_alloc_error_hook` is not in stable Rust.
- *Trying the allocation to see if there is room.* The kernel grants more than it has, and a trial that just succeeds starves the member's other threads.
- *A fixed share of `machine.memory`.* That setting only sizes the buffers, and may be far from what the process can get.

**What stays.** The member's own process still [aborts if one of its small allocations fails](small-allocation-ends-a-member.md), as when another program has taken all memory. The kernel may kill a backend that outgrows the machine, as on PostgreSQL.
A member that missed a job's trial, and has too little memory for one of its rows, cannot apply it. Only `ulimit -d` was tested, and neither a control group's limit nor `vm.overcommit_memory = 2`.

**Cost.** Nothing below a megabyte, but a comparison for each allocation. It was not measured.

**Tests.** `faults::memory`, and `interlock verify --faults out-of-memory`.
