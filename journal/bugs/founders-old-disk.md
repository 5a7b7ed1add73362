# A founder's old disk elected itself, and sold a seat twice

**State:** mended

**Scripts:** `founders-old-disk-sells-a-seat-twice.py`, `founders-old-disk-elects-itself-and-sells-a-seat-twice.py`

**How it showed.** A copy from before the others joined was put back and started out of their reach. It served alone.

**Cause.** One voter is "everyone", even if it knows that its disk is old.

**Fix.** A sole voter does not stand if its log is incomplete, or if it is a suspect and its settings name seeds. `member add` writes the first seed
into the founder's settings. What is left is in [another entry](founder-goes-back-with-its-settings.md).

**Test.** `faults::forks`: `a_copy_of_the_founders_disk_…` and `a_snapshot_of_the_founders_disk_…`; `the_founders_settings_name_the_first_member_that_joins`.

**Cost.** A group of one needs `interlock vouch` after its directory is moved by copying. If it has seeds, it needs it after every reboot.

**Independent attack.** Both tests of old disks fail at their main assertion without the fix, and that of the seed too. The same bug showed with [two old disks](first-members-go-back-together.md).
The simulation's planted `NoSuspects` bug used to vouch, which now skips terms. It now starts the member as trusted, and the same stories still catch it.
