# The certifier's history: generations of hash tables

## The problem

Certification needs the last writer of every key since the oldest snapshot it still accepts. That
history must be bounded, must be forgotten at the same point on every member, must be saved in
checkpoints without stopping sales, and is consulted about ten times for each sale on every member.
Group Replication collects its history every 60 s, which shows as a dip in throughput, and lets a
slow member pin it. Galera keeps 16,384 write sets, half a second at our load.

## The options

Only the last was built; the others were rejected on paper.

1. **One hash table and a queue of keys to delete.** Exact, but each key costs a second random
   access when it expires, the table never fits a cache, and a checkpoint has to copy all of it
   while certification stands still.
2. **A fixed set-associative table**, where a full bucket evicts its oldest key and remembers that
   it did. One cache line for each lookup and no collection at all. This was the first choice,
   until we did the sum. With 2 million slots in buckets of four, at 90,000 keys a second, a given
   bucket overflows within 5 s with a chance of about 0.2%. That is fine for a sale, but a
   transaction of a million rows would meet 2,000 such buckets and could never commit.
3. **Generations.** Keys go into the newest table until it holds 114,688; the 33rd oldest is
   dropped whole.

## Why generations

- A sale's snapshot is milliseconds old, so it reads only the newest table, about 2 MB.
- Forgetting is one `free`.
- Full generations never change, so a checkpoint shares them and copies only the newest.
- The horizon depends only on the log, and is exact: a snapshot is too old or it is not.
- The lookup that finds no conflict has also found the last commit that the write set depends on.
  The appliers need that to overlap batches, and get it for nothing.

The cost falls on old snapshots, which search one table for each generation they span.

## What we missed at first

A transaction that only locks rows (`FOR UPDATE`) has no changes, and the first plan skipped
applying it. But a snapshot's position is that of the last applied batch. On a quiet group no later
snapshot would ever pass that commit, and every writer of those rows would lose to it, for ever.
Such commits now go through a batch like any other. We saw this while writing the scheduler.
