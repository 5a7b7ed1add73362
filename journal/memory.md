# A member that grew although what it held did not

**The problem.** In a steady half hour, members grew by 3 to 6 MiB in ten minutes after the certifier's
history had stopped growing.

**Wrong guesses,** by reading: the window of outcomes, which fills only with named transactions, and
the log's frame maps, which are full once eight segments are.

**What it was.** One member took updates of 100 rows for 46 s, with `log_retention=64MB` to make
checkpoints frequent, while a preloaded library logged `mallinfo2` each second. One run each:

| | In use once history is full | Resident then | Resident 8 s later |
|---|---|---|---|
| glibc as it comes | 87 MiB | 150 MiB | 177 MiB |
| Thresholds fixed at 1 and 2 MiB | 88 MiB | 91 MiB | 91 MiB |

Nothing leaked. Freeing a large block raises glibc's threshold for `mmap`, after which a checkpoint's
buffer comes from the heap of whichever thread encodes it, and stays there. The member now fixes both
thresholds when it starts. The second row set them through the environment.

Encoding a checkpoint straight to its file was rejected on paper: state transfer wants the bytes, and
large write sets leave the same holes.

**Not shown.** The half hour was not run again, so a second, slower cause is not ruled out.
