# A member's process aborts if one of its small allocations fails

**State:** open

**Scripts:** none

**Found by** the work on [large allocations](failed-allocation-crashes-a-member.md) (K54).

**How it showed.** With `ulimit -d` lowered beneath a running member, a hundred half-sent queries of under a megabyte ended its process. The others go on, and no commit is lost. The systemd unit starts it again.

**Cause.** A failed allocation in Rust aborts the process. We ask beforehand only for what is over a megabyte.

**Why it stays.** Once memory is used up, the allocation that fails may be any: in tokio, rustls or raft-rs, none of which can report it. An allocator may not unwind. These options were weighed, and none was built.

| Option | Verdict |
|---|---|
| Wait in the allocator until there is room | The member hangs with its locks and its sockets open. The others notice that later than an exit, and nothing restarts it. |
| Free a reserve, and close clients | It would pass the test. It only puts the abort off if another program takes the memory. |
| Ask the kernel before each allocation | Another thread or program can take the room in between. |

Under a control group's limit, or Linux's usual overcommit, small allocations do not fail. The kernel kills a process instead, which no code of ours can prevent.

**Test.** `open::recovery::a_member_outlives_a_small_allocation_that_fails`.
