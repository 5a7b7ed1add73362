# How many backends, and who waits

**The problem.** The prototype was fastest with four backends a loop when clients were on the same
machine, and needed far more when they were 1.5 ms away. Idle transactions and long queries must not
take the last backend either.

**Options**, weighed on paper. A fixed size suits one distance only. Growing whenever someone waits
ends with a backend for every client, since under saturation someone always does.

**Chosen: limit what is running, not what is lent.** A loop admits a transaction while fewer than
four short statements are executing. A backend that waits for its client, or has run for 5 ms, does
not count. The four is the prototype's figure; it has not been tuned here.

**The path of a statement**, read from `strace` with one client: one `recv`, one `send` and one
`epoll_wait` each way, and nothing else. BEGIN takes no backend. Backend sockets are watched for
reading only, because a Unix socket reports itself writable whenever its peer reads. In a profile of
the loops during `sale`, 72% of the samples were in the kernel and no function of ours had 2%.

**Measured** on five members, on a 32-core machine that other work kept at a load average of 40 to
110. Single runs; the rates say little, and the memory figures include a few new backends' buffers.

| | |
|---|---|
| The member's memory for each idle connection | 4.8 KB (5,000 of them); 12.4 KB with TLS (1,500) |
| 14,000 logins at once, each with its own settings, beside 200 selling clients | All in within 3.2 s, none refused; the longest gap between sales was 38 ms |

That storm came from separate processes that stretch the password once.

**What went badly.** In `interlock bench overload`, sales nearly stopped for three seconds, and then
ran at about 10,000/s against a peak of 14,000/s. One member's pool filled with transactions waiting
for their clients, and evicted 112. We suspect the driver, which stretches 14,000 passwords in the
process that also runs the sales, since the storm above had no such effect; it was not proven. The
same member refused 484 logins, most likely shed while they queued behind transactions. Logins
now go first.

A second run had that fix, and a driver that stretches passwords on other threads. It committed
17,900/s under three times a measured peak of 13,300/s (the machine's other work varied), refused no
login and evicted nobody on that member, and p99 was under 40 ms four seconds after the load fell.
That driver also counts what is still queued inside it as failed when the load falls, which makes
recovery look better than in the first run.

The queue was then first come, first served, with a deadline of 500 ms. What replaced that is in
[overload.md](overload.md).
