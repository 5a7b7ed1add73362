# A snapshot of the whole founder, from before others joined, serves alone

**State:** open

**Scripts:** none. [The other cases](founders-old-disk.md) are mended.

**How it showed.** The founder's disk and its settings both go back to when it was alone, in a snapshot. It boots out of reach of the others, and answers from old data.

**Why it stays.** That machine is bit for bit a group of one that has rebooted. The only cure is that no group of one ever starts without an operator, not even for the first time.

**Independent attack.** The argument holds: that cure would break the promise that a group resumes once all its members are back. It extends to [the first few members](first-members-go-back-together.md).

**Test.** `open::disks::a_founder_that_goes_back_with_its_settings_serves_alone`.

## What to avoid

Delete snapshots of the first member's machine once a second member has joined. Keep the founder's `peers.seeds` filled in.
