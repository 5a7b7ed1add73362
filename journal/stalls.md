# A stall is never green

**The problem.** A member's state compares it with the others. When all wait for the same thing, none lags, so all said
`online` while nothing was sold. And a login waited for a read barrier, which is just what cannot pass then.

**Where it is noticed.** The member samples its parts five times a second, and a pure function turns a sample into a cause. Timing each
commit would be exact, but costs every sale a clock reading, and misses those who wait in PostgreSQL or for a
backend. Sampling costs a sale two stores for each batch. A stall is reported after 1.0 to 1.2 s.

**What counts as waiting.** A commit in the log that is not applied, a commit without a verdict, a writer that a fence turned away, or a queue for backends that
does not move. The first version missed the commonest stall of all: while a schema change is tried, writers of that table wait for its lock inside PostgreSQL, and
no part of the member knows. So while a job is open and nothing commits, PostgreSQL is asked. A client that only waits for its own schema change is not counted,
or every migration on a quiet group would page somebody.

**`/ready` stays 200.** A stall mostly hits all members at once. A load balancer would then drop them all, readers too, and send everybody back at the same moment.

**Letting an operator in.**

| Option | Verdict |
|---|---|
| Skip the barrier for everybody after a while | A withdrawn password would work for every application during any stall. |
| Skip it for superusers | The most dangerous password to get wrong, and monitoring roles would be shut out. |
| **Skip it after a second for `interlock.consistency = local`** | Chosen. A lagging or cut-off member already let such clients in by the roles it had. |
| The same on a `recovering` member | Refused: its disk may be months old. |
| **`interlock inspect`, on the private socket** | Chosen for that case. Whoever reaches the socket can read the files anyway. Its writes are handed off like any client's, and nobody is there to take them. |
