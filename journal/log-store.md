# The log store

## Making a flush cheap

Every commit waits for `fdatasync`. On ext4 a write that grows a file also needs the file system's
journal, which PostgreSQL shares. 1,500 writes of 24 KB, each flushed; three alternating runs on a
busy virtual machine; median microseconds.

| File | Latency | CPU (mean) |
|---|---|---|
| Appended to | 584 / 532 / 713 | 138 / 117 / 155 |
| `fallocate`d | 563 / 582 / 527 | 130 / 121 / 117 |
| Filled with zeros, 1 MB at a time | 395 / 453 / 390 | 95 / 86 / 94 |
| **Filled with zeros, 4 KB at a time** | 415 / 325 / 361 | 101 / 77 / 83 |
| The same, written with `O_DIRECT` and `O_DSYNC` | 392 / 306 / 310 | 75 / 71 / 67 |

`fallocate` gains next to nothing. Direct I/O is a little better again, and had the lower p99 in two
runs of three, but needs frames padded to blocks and would send every catching-up reader to the device.
It is the next thing to try if flushes show in a profile.

Zeros double what is written, until the log reaches its retention and trimmed files are reused. A
fixed large segment would waste gigabytes on 180 quiet members, so segments start at 1 MB and double
up to 32 MB, and the next file is prepared only as fast as the present one fills.

## Telling a tear from corruption

One flush writes one frame, and the next is not begun until it returns. So a bad frame with no frame
after it is a tear, and one with a frame after it is corruption. Frames carry a salt of their
segment, so leftovers in a reused file are not mistaken for either. Damage to the very last frame
looks like a tear; the member is a suspect after any start, so that is safe too, except for a sole
voter, who loses that frame unawares. ([Mended since](bugs/log-that-lost-its-end.md).)

A log never goes on in the segment that it was opened with, and replacing entries never overwrites
them. Otherwise frames beyond a tear could come back to life.

## Starting without reading 40 GB

Each segment opens with the terms, membership entries and ballot so far, so a start reads one
segment. The price is that damage in older ones is found only when they are read. Nothing scrubbed them [at first](bugs/old-segments-were-never-read.md).
