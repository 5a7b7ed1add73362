# What operators still lack, and why

Both of these need a new request between members, and so a format 9. That would be the first format that every new group reaches through its log, and we did not take that risk for them alone.

- **Other members' advisory locks in `pg_locks`.** The group's lock table has only a hash of each lock's number. Changing the hash would let two releases hold one lock, and a second lock that spells
  out the number would cost a round trip. So each member must be asked for its own rows.
- **Comparing the members in the background.** `b1fc1ab` has it, in 1,400 lines. Its cost to sales was not measured again. Run `interlock check` from a timer instead.

The status page's history does without a new request: each member asks the others for their status every ten seconds. `b1fc1ab` had a sample for each second and a list of events, which were not ported.

Rules for addresses are a file on each member, as in PostgreSQL. `b1fc1ab` replicated them as a setting. That keeps members alike, but an older release could not replay it, and it needed a switch for those who had locked themselves out.
