# `interlock dev disk --fail` did nothing to a member with a `log_dir`

**State:** mended

**Cause.** The rig compared a file's real path with `data/log`, which is then a link.

**Fix.** It follows the link. A delayed flush now also ends when the delay is lifted, so that `verify` can hang a disk and mend it.

**Test.** `a_log_on_a_volume_of_its_own_fails_too`.

**Independent attack.** By reading only. The link is followed at each call, so it may be made after the start, and the comparison ends at a slash, so member 1's rig does not strike member 10's log.
