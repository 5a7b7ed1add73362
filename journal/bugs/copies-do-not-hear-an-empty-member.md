# Two copied disks and an empty one waited for a member that was running

**State:** mended

**Scripts:** none.

**How it showed.** Two of three members were moved to other machines by copying, and the third started empty. Status said "no word from 3" for good, and named no command. `interlock vouch` then reported a failure and
advised `interlock recover`, though the group resumed.

**Cause.** Since [such copies wait for an operator](first-members-go-back-together.md), they do not canvass. An empty member knows of no voters, and spoke only in answer to that.

**Fix.** It also answers the word that a waiting copy sends. Status then asks for `interlock vouch`, or for a forced recovery if most disks are empty. `vouch` counts every member that has been heard,
as it does in its other cases, so that it does not fail because one was slow for three seconds.

**Test.** `faults::forks::two_copies_and_an_empty_disk_ask_for_a_vouch_and_resume`.

**Cost.** None.
