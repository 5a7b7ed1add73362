# Memory, and the slow seconds

## Code on huge pages

The profile blamed functions that do next to nothing, which suggested misses on their addresses. Backends take turns on a core, and in a
virtual machine each miss walks two sets of page tables. Groups taking turns on Xeon, the median of four runs of 2 s:

| | Sales a second | Backends, µs a sale |
|---|--:|--:|
| Before | 35,000 | 252 |
| **PostgreSQL's code copied onto huge pages** (with the change to WAL below) | 38,700 | 223 |
| And the first 2 MB of each busy backend's heap | 38,700 | 219 |

The heap was left out: it costs each backend memory and a stall, for a gain that we could not see. The price of the rest is that profilers
no longer know PostgreSQL's symbols, and that the one shared copy counts as anonymous memory in every process, so sums of `RssAnon`,
as in the charts of `interlock bench`, overstate. A member with less than 512 MB of buffers does none of this.

## Fresh memory is slow

Touching a gigabyte that the machine had not used lately took 3.5 to 5 s, and 0.12 s the second time: the host supplies it on
demand, and takes freed pages back. Five members were filling the kernel's cache with WAL that nobody reads. Finished segments are now
dropped from it. This went in together with the huge pages, and has no figure of its own. The group's log keeps its cache, since a recycled
segment that was not cached would have to be read before each write.

## Pages of zeroes

With those changes, two minutes at 30,000 a second had a p99 of 63 ms, and 8 seconds above 50. Sampling each second showed
dirty memory growing by 45 MB/s to 1.9 GB, and falling by hundreds of megabytes in just those seconds. PostgreSQL paces a checkpoint's own writes, but
extends a file by writing zeroes, and those all go out with the checkpoint's flush. A worker now sends them on as files grow. Dirty memory then stayed near 30 MB.

The next run was worse, with a p99 of 1,049 ms: it had one slow second in its first 90, and then the disk's flushes took two to four times as long
until the end. Other work may have been deleting files then; we do not know. The run after that had a p99 of 29 ms, and one second at 52.
In its slowest seconds a vacuum often ran, and the disk took up to 400 MB/s more, so autovacuum's cost limit was halved, without a comparison of its own.

Three runs since had a p99 of 303, 20 and 19 ms. The bad one was not sampled.

**Still there:** when a member ends its crash recovery it writes all its buffers at once. On a disk shared with the others, that stopped sales for 204 ms.
