# The leader's briefly full disk cost another member its database

**State:** mended

**Scripts:** `leaders-briefly-full-disk-costs-another-member-its-database.py` (K198).

**Found by** an independent test of faults under load.

**How it showed.** A member had missed 100 MB, and the other follower had the whole log. It fetched a database all the same.

**Cause.** A log gives way when its disk fills, and a follower gets entries only from the leader.

**Fix.** Before a member gives up a sound database, it asks the others where their logs begin. If a voter's reaches back, it asks for the lead to move there (`transfer/longer_log.rs`).

**Rejected.** Trimming only after a lasting shortage: the disk could fill meanwhile, and a leader that has lately had a transfer has a short log too. Fetching entries from a follower, which needs new messages and a new argument for consensus.

**Test.** `faults::state_transfer::a_member_keeps_its_database_if_a_followers_log_reaches_back_though_the_leaders_does_not`.

**Cost.** A change of leader. A transfer begins up to 15 s later if the lead does not move, or a connected member does not answer.
