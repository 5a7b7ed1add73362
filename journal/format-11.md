# Format 11

**Problem.** Several mends of 0.2.0 need new stored forms or messages. Format 10 is frozen, and 11 is the first that a real release reaches by a rolling upgrade.

**What the first raise showed.** A new group starts its log in format 10, and its founders' labels say 11. It used to finalize itself as an operator would, once every member answered. That had two faults which no build with one format could show:

- A group that was founded with a member down would have stayed in format 10, without the mends.
- Members called themselves online before the raise, so the first clients would have raced a schema change.

**Options.**

| | Why not, or why |
|---|---|
| Write the raise into the founding log | Its script comes from a rehearsal on the running database, and none runs then. |
| Attach the gateway only after the raise | A member that restarts cut off, with a checkpoint from before the raise, would serve no local reads. |
| **Raise by a majority, and report `recovering` until then** | Chosen. No older release can be among the founders. |

**A rehearsal uses up OIDs on one member.** A test whose premise is that two members give an enum different OIDs failed once, since the leader's rehearsal had used as many as the origin's rollback. A format without a script now only sets the extension's version, and makes no temporary object.
