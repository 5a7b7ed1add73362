# Profile-guided builds

`make build`, `make package` and `make demo` optimize by `.cargo/release.profdata`, which `scripts/record-profile` records. Debug builds, `cargo build` and `cargo install` use none.

## Why the profile is in the repository

[A trained build](gateway-cost.md#a-trained-build) sold 6 to 18% more, but only whoever ran a script got one.
At `77fdf1a7` the profile [gained 16%](release-0.2.0-measured.md#sales), in the one round that was quiet for both builds.

| Option | Verdict |
|---|---|
| Train in `make build` | It fits any compiler. But it doubles a build of six minutes, starts a group, and needs `llvm-profdata`. No two packages would be the same code. |
| A script beside the Makefile | What we had. Packages and the container went without. |
| **Keep a sparse profile** | Chosen. It has the 12,000 functions that ran, in 6.9 MB, which compress to 1.1 MB. It holds no path. It fits only the Rust that recorded it, and another compiles as if there were none. |
| Fat link-time optimization too | Not judged. Its build was cut off after 450 s, as were the four beside it. |

Leaving out the functions that never ran also keeps the compiler from taking them for cold.

**The wrong guess** was that symbols are the same in every build of a commit. Cargo salts them with the features of every dependency. `make build PG=18` gives `syn` other features, which renames whatever uses a derive macro.
So `scripts/profiled-rustc` salts by the package's name and version alone. A new version of a package thus needs a new profile for that package, and so does each release.

Functions without data were counted with `-Cllvm-args=-pgo-warn-missing-function`, for a profile recorded with PostgreSQL 15.

| Build | In all | Of them, the extension's own |
|---|--:|--:|
| Where it was recorded | 21,362, and none of another shape | 2,896 |
| On another machine, at another path | 21,362, and none of another shape | |
| `PG=18`, up to the extension | 19,152 | |
| The extension for 18 | | 4,300, and 27 of another shape |

Had the executable for 18 not matched, it would have lacked some 8,000 more. Its extension loses about four in ten of its trained functions, probably those whose types name `pg18`. Its speed was not measured.

A build took 392 s with the profile and 359 s without, side by side on 32 cores. Nearly all of that is the extension, which is one unit of code generation. With 16 units a build takes 162 s,
but the profile names a private function by its unit, and an edit can renumber those.

## Is untrained work slower?

Builds of `ff31651c` took turns on five members of 5 cores. None of these loads is in the training. Runs lasted 2 to 5 s, and their data was checked.
**The host took 3 to 16% of the processors from all but the first round without the profile,** so this shows only that nothing fell far. In brackets is that share, if it was 1% or more.

| A second | Without | With |
|---|--:|--:|
| The yardstick, 100 clients | 10,972 / 5,427 (16) / 6,303 (11) | 8,314 (7) / 6,990 (12) / 7,889 (8) |
| 700 clients | 21,875 / 12,361 (16) / 16,777 (7) | 15,750 (10) / 16,629 (10) / 18,484 (7) |
| `no-lane` | 6,594 / 4,718 (7) / 4,320 (7) | 4,564 (9) / 4,958 (7) / 5,697 (4) |
| `basket` | 4,636 / 2,888 (8) / 2,802 (8) | 2,960 (10) / 3,640 (6) / 3,778 (5) |
| `lock-many-rows` | 492 / 436 / 439 | 504 / 486 / 514 |
| TPC-B | 780 / 654 / 721 | 502 (3) / 755 / 824 |
| Seconds to load 500,000 seats | 6.5 / 7.1 / 6.9 | 7.2 / 6.3 / 6.1 |

## The first trial, which chose no profile

**The question.** A prototype, from before the lane, spent 7% less CPU on a sale when compiled with a profile. Is that worth a second way to build?

| Option | Verdict |
|---|---|
| Keep a profile in the repository | It is 21 MB, and goes stale with every change to the code or the compiler. |
| Train during the build | Tried. The commit "Try training a profile-guided build on six workloads" has the script. |
| **No profile** | Chosen then. |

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

**Why it was left out.** A few percent would take two full builds, a group that must run on the build machine, and an `llvm-profdata` of the compiler's own LLVM. And no two packages of one commit would be the same code, or the code that was tested.
