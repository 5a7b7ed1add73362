# The opening for an hour

## The question

Can four members hold [the opening](../tools/bench/README.md#the-opening) at 30,000 sales a second for an hour in the default mode, with p99 within 50 ms, on data beyond memory, while the fifth is down and then returns?
If not, what rate do they hold, and what limits it? And what do the death of the leader, and three zones of which one is cut off, cost at that rate?

One machine cannot answer that: five members there share one disk, one cache and 32 cores with the driver. The smallest set that can is [the earlier one](the-hour.md#the-machines): five machines of 8 cores, and five drivers of 4.
Their network then carried only 25,000 sales a second to a server that does no work. So its ceiling and the disks' are measured first.
