# What a sale costs in the gateway and the lane

## The problem

A sale of the default mode took about 870 µs of the servers' time: 350 in the gateway, and 160 in lanes. The goal of 30,000 a second needs about 580 in all, so these two were to fall towards 250.
**They fell to 414, and to 354 in a trained build.**

## The floor

| For one sale, at `f4f4dea6` | Counted | Needed |
|---|--:|--:|
| `recv` and `send` of the loop | 6.4 and 6.8 | 6 and 6, and one of each for a lane's batch |
| `epoll_wait`; writes that wake another thread | 0.7; 0.4 | Next to none |
| `futex` and `sched_yield`, for a contended mutex | 0.5 and 0.4 | None |
| Stays of the loop on its core; of the lane | 2.4; 1.5 | The fewer the better |

The calls were traced on a busy machine. So there were hardly any to save. Over half of the gateway's time is in the kernel, and four fifths of that are the six round trips with its client.
That is about 150 µs, and the driver needs 200 for the other end of them. The largest part wakes the client's thread, on a core that has halted. PostgreSQL's own code is half of a lane's time, or 80 µs.
**The floor is thus 230 µs,** with nothing at all for our own code.

## What each change gains

A quiet virtual machine of 32 EPYC cores, with five members of 5 cores, and the yardstick on the other 7. Builds have 16 code generation units.
Its speed changed by up to half from one run to the next, as its host got busy. The driver's time for a sale changes with it, and so tells which runs can be compared.

| Change | Gain |
|---|---|
| Tasks that other threads have woken run first. Tokio ran each alone, and after each the tasks that send a note or write to the lane for all. | Batches in a lane: 1.5 to 0.9 a sale. Stays of the loop: 2.4 to 1.8. |
| A wakeup for a lane's answer, a grant or a barrier leaves the conversation alone, and a waiting statement is not read again. | A write's message is examined once, not four or five times. |
| A lane's reply is decoded once, not four times. A prepared text is judged once. The write set is put together in one pass. | These took 8% of the gateway's samples. |
| A lane keeps its subtransaction from batch to batch, and releases only the locks. | That took 4% of its samples, and a system call for each batch. |
| **Those four together.** They were not timed apart. | See below. |
| A loop and its busy lane run under `SCHED_BATCH`. | 3.4% more sales with 600 clients, and 5.6% with 100. It was switched at random within a run, without the other four. With them it was 0 to 3%, which is within the noise. |

| 700 clients, four runs of 4 s in the two quietest minutes | Sales a second | p99, ms | Gateway, µs | Lanes and appliers, µs |
|---|--:|--:|--:|--:|
| `f4f4dea6` | 18,945 to 20,301 | 59 to 63 | 337 to 352 | 310 to 335 |
| With the four | 20,486 to 21,081 | 55 to 57 | 306 to 314 | 292 to 307 |

Three builds then took turns, each twice, with 700 clients for 5 s. All have mimalloc. A run with 800 clients followed each, and passed its check. None of those kept its p99 within 50 ms.

| | Sales a second | p99, ms | Gateway, µs | Lanes | Appliers | Consensus | Replicator | The driver |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| Before, at `13da017f` | 19,014 / 20,951 | 59 / 54 | 345 / 323 | 168 / 160 | 171 / 157 | 94 / 90 | 58 / 54 | 217 / 203 |
| All five changes | 22,332 / 21,226 | 50 / 59 | 278 / 284 | 131 / 135 | 150 / 150 | 79 / 86 | 49 / 51 | 191 / 192 |
| The same, trained | 25,993 / 25,380 | 43 / 46 | 241 / 251 | 106 / 109 | 139 / 142 | 71 / 75 | 42 / 43 | 183 / 189 |

The driver's time fell too, so some of these gains may be the machine's. Larger batches also wake the driver less often.

## A trained build

A flat profile of cold code is what profile-guided optimization is for. `scripts/build-trained` builds with counters, runs four workloads of `interlock bench` for 4 s each, and builds again.
The yardstick is not among them, but the first is a sale of the same shape. Two use ordinary backends or an ORM's statements, so that those paths do not count as cold.

It gained 18% with 700 clients and 6% with 800. The servers' time for a sale fell by 13% and 6%.

| Option | Verdict |
|---|---|
| Keep a profile in the repository | It is binary, and goes stale with each change. |
| Train in `make build` | That would take over twice as long, start a group, and need `llvm-profdata`. |
| **A script beside it** | Chosen then. Since then [the profile lies in the repository](profile-guided-builds.md), and the script is `scripts/record-profile`. |

## What failed

Each was tried with 650 clients, in at least two groups.

| Trial | Result |
|---|---|
| The member's and the extension's code on huge pages | No gain: 301 and 138 µs, against 295 and 139. |
| A batch waits for up to three turns of the loop, while each adds to it | 2% less in the gateway and 4% in lanes, and no rate that could be told apart. `SCHED_BATCH` has the same effect. |
| Only the lane under `SCHED_BATCH` | The loop waits less for its core, and the lane more. No gain. |
| Lanes may leave their loops' cores | 12% more time in lanes, and 4% fewer sales. |
| Loops may too | 10% more in both, and 4% fewer sales, although they wait less. |

**The wrong guess** was that a flat profile hid repeated work worth half of the time. Most samples of our own code fall on the first touch of a client's state, or of a function. A client is woken
about twenty times for a sale, and each time a lane, the kernel and thirty other clients have used the caches since. Reading a message a second time costs little beside that.

## What stands in the way

- **The floor.** Of the 414 µs that are left, 230 are the kernel's and PostgreSQL's. No function of ours has over 3% of either thread's samples. The guards around calls into PostgreSQL are the largest item, with 7% of a lane.
- **More clients do not fill the cores.** With 700 and with 1,000, the members' main threads used 16 to 17 of their 25 cores. So the rate rises only as the cost falls.
- Why ORMs leave the lane was not looked into.
