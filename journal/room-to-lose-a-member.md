# Saying when the group could not lose a member

**The problem.** The slow spells of long runs were queues. With one member of three down, p99 was 10 to 32 ms at 55% of the survivors' peak, 21 to 86 ms at 70%, and 1.1 s at 90%.
With all three up, the last of those loads looked healthy, and nothing told the operator that one restart would ruin it.

## Options

| Option | Verdict |
|---|---|
| An alert on the `queue` stage | It rises only near the peak, so by itself it says that the group is overloaded, and not that it would be. |
| The highest rate seen so far | Most groups never see their peak, and it depends on the mix of transactions. |
| The machine's busy share | Wrong in a container with a quota, and an idle group on a busy machine would warn. |
| **The member's own processor time, against that plus the idle time of its cores** | Chosen, with the pinned cores and the queues as further limits. |
| Each member multiplies its own figure by n/(n-1) | No messages, but it warns falsely when one member has all the clients, or when sizes differ. |
| **The leader asks all for their status** | Chosen. One request to each member in ten seconds, and no change to any format. |

The time of appliers is not told apart, though it would not move to the survivors. That errs on the safe side, and so the threshold is 1 and not less.

## Against the real peak

Three members with a core each and a debug build, on a very busy host, in one run. Two of them peaked at 1,500 sales a second before it, and at 1,700 after. All three then took a share of the first figure.

| Share of the survivors' peak | Each member's utilization | Without one |
|---|--:|--:|
| 15% | 0.28 to 0.30 | 0.45 |
| 30% | 0.47 to 0.50 | 0.73 |
| 50% | 0.64 to 0.72 | **1.01** |
| 70% | 0.75 to 0.84 | 1.16 |

We had guessed that it would cross 1 at about 70%. It does at half, because small batches cost more for each sale. That is a little under the 55 to 60% up to which latency stayed good
whatever the host did, so we kept it. Five members cross at a utilization of 0.8, and so later. That was not measured, nor were pinned loops, or a member that its disk limits.
