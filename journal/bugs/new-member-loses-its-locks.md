# A member that had just come online lost its locks with no fault

**State:** mended

**Scripts:** none.

**How it showed.** On a very busy machine, the first transaction of `interlock verify` on a new group once got `40001`, "its locks were lost". Its logs were not kept, so the cause below is the likely one
for that run, and not proved. With one member of five 150 ms away, another that came back from a cut was evicted 14 times too often in 12 returns. With the fix it never was.

**Cause.** The lock manager evicts at once a member that it believes not to serve, and two things made that belief old. Gossip at second hand is dated without its time in transit, so a relayed
"recovering" or "cut off" replaced the member's own later "online". That could also lift its fences. And a registration comes by the log, so it can overtake the member's gossip and its first connection to the manager.

**Fix.** Second-hand news changes a member's standing only if it is 350 ms newer than that member's own last word (`Monitor::hear`). A registration counts as news that its member is up, for the 700 ms that gossip
does (`locks/src/lookout.rs`). The manager logs why it evicts. `interlock verify` had been made to try its set-up again after `40001`, which only hid this, and no longer does.

**Tests.** `news_at_second_hand_counts_only_of_a_member_that_is_not_heard_directly` in `flow/simulation.rs`, and those in `lookout.rs`.

**Cost.** A member that exits within 700 ms of registering keeps its locks for the rest of that time, and not for 200 ms. One that is silent for 700 ms still loses them, also if only a busy machine is to blame.

**Independent attack.** `interlock verify` set up 24 new groups, four at a time on two cores, and none failed there. With 24 busy loops on a group's two cores for 25 s, nobody was evicted. Reading found that the fix only delays evictions, by 700 ms at most.
Without the retry the tool is as strict as it first was. Its set-up can again fail if a member is silent for 700 ms, as can any test that holds a lock.
