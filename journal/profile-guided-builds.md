# Profile-guided builds

**The question.** A prototype, from before the lane, spent 7% less CPU on a sale when compiled with a profile. Is that worth a second way to build?

| Option | Verdict |
|---|---|
| Keep a profile in the repository | It is 21 MB, and goes stale with every change to the code or the compiler. |
| Train during the build | Tried. The commit "Try training a profile-guided build on six workloads" has the script. |
| **No profile** | Chosen. |

The script compiles an instrumented server, runs six scenarios of `interlock bench` for 8 s each, and merges the counts. We then compiled again, and measured with a driver that had no part in the training.
Three members and the driver shared four cores of a busy machine. Both builds are of `00249686`, and took turns.

| The servers' CPU for a sale, µs | Release | With the profile |
|---|--:|--:|
| Optimistic | 330 / 352 / 375 | 329 / 354 / 364 |
| Of that, three members' appliers | 94 / 100 / 106 | 88 / 94 / 98 |
| The default mode, then without the lane | 1,352 / 1,331 / 1,369 | 1,270 / 1,348 / 1,398 |
| Of that, appliers | 159 / 158 / 160 | 140 / 152 / 152 |

Appliers gain 4 to 12%, and the whole about 1%, which is within the noise.

**What went wrong.** The gateway and consensus gained nothing, and only then did we look into the profile. It has the extension's counts, and next to none of the member's own process.
Counts are written at an orderly exit, and we think that the benchmark ends its members without one. **So this measures a profile of the extension alone.** The member's threads are 45% of an optimistic sale,
much of it in the kernel. If they gained as appliers do, the whole would gain 3% more. That is an estimate, and we did not run it again.

**Why it is left out.** A few percent would take two full builds, a group that must run on the build machine, and an `llvm-profdata` of the compiler's own LLVM. And no two packages of one commit would be the same code, or the code that was tested.
