# A leader that was asked to leave drained for 90 s

**State:** mended, as far as there was a fault: the log did not say what a drain had waited for.

**Scripts:** none.

**Found by** [a recorded history](../checks-of-replicas-and-serializable.md#recorded-histories) that its time limit cut off. Its logs were not kept.

**How it showed.** Just after a member was added, the leader drained for 90 s, and had not been removed when the run was ended.

**Cause.** Very likely one long statement. A drain waits 80 s for its clients' transactions, then ten more, and then ends their sessions. It was not proved for that run.

- The same load was run again for 400 s, with members replaced under faults on a busy machine. All nine removals succeeded. One drained for 79 s, for an update of 60,000 rows that kept meeting others, and failed with `40001` after 101 s.
- By hand, a leader with a client that never finishes drained for 90 s, and was removed 0.1 s later. So was one whose client built an index concurrently.

**Wrong guesses.** The newcomer and the hand-over play no part, since the drain comes before both. With the newcomer still fetching the database, or paused, the leader was removed in half a second.
By reading, a hand-over that fails, or a request that is lost, is repeated every 50 ms for 20 s. The command then fails, and the member serves again. If the member that took the order freezes, the other stays drained for three minutes.

**Fix.** The member warns when it ends sessions, and says how many.

**Considered.** A member that drains could stop running a loser again. That would fail transactions that commit today, to shorten a wait that is bounded and stops no sale.

**Test.** `operations::changes::a_leader_whose_client_never_finishes_is_removed_just_after_a_member_was_added`. Without the fix only its look at the log fails.

**Cost.** None.
