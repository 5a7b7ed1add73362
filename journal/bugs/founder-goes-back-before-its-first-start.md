# A founder's snapshot from before its first start sold a seat twice

**State:** mended

**Scripts:** `founders-snapshot-from-before-its-first-start-sells-a-seat-twice.py` (K193)

**Found by** an independent test of the operator's tools.

**How it showed.** The founder went back to a snapshot from between `init` and its first start, on a kernel that had not rebooted. It served alone. When it met the others, it often stayed a voter with its own buyer.

**Cause.** The proof of a first start was the boot id, and lay on the disk that went back. Both histories then used term 2, so their logs were spliced.

**Fix.** The proof is a file in `/dev/shm`, which the first start removes (`peer/src/founding_token.rs`). And up to four voters that may all be old disks draw their term at random, so their history is told from any other.

**Options.** `runtime_dir` would be the natural place, but a service has none before its first start. The gap of 2³² terms that follows an operator's order would turn outcomes into `unknown` after every reboot.

**Test.** `faults::forming::a_founder_whose_log_goes_back_to_before_its_first_start_waits_for_an_operator`, and `disks_that_go_back_together_do_not_use_a_term_again` in the simulation.

**Cost.** A founder whose `init` ran in another container than its first start needs `interlock vouch`. Two histories still share a term about once in a million times for each term that one of them has used.
