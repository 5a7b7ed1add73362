# Sales stop until a transfer is whole, if another member dies during it

**State:** open

**Scripts:** `majority-waits-for-a-whole-transfer.py`

**How it showed.** One of three members was away for longer than the log reaches, and fetched the database. Another died. No sale committed until the copy was whole, which for 800 GB takes 70 minutes.

**Cause.** Promise 1 says that a commit is on a majority, *each with a database to apply it to*. Here only one running member has one.

**No fix keeps promise 1.** Say A gives to C, and B is dead. A commit now is flushed beside one database, where the promise asks for two. That is not only a matter of words. A cannot tell whether B's disk still exists,
so whatever it does, it also does when that disk is gone. The loss of A's disk, a minority, then loses the commit, since C's log leads on from a database that nobody has. Raft has the same rule: a follower
acknowledges nothing until its snapshot is whole.

**Tried.** In the simulation, the recipient's acknowledgements were counted, and no log was trimmed or restarted past the commit. Sales went on during the transfer, and with all 20 seeds one further lost disk left no database that held them:
`transfers::a_commit_that_counted_the_log_of_a_recipient_would_be_lost_with_one_disk`. Pinning the logs helps only if B comes back with its disk, and that is a weaker promise.

The audit's run with seed 3 met this wait after every disk had been replaced by a copy that may be torn. The operator accepts one, and the others must fetch it, so those transfers were no bug.

**Test.** `open::recovery::a_majority_sells_while_one_of_it_fetches_the_database`, which is expected to fail.

**A second reader** agrees that no fix keeps promise 1, whose first sentence forbids such a commit. The loss in the example needs B's disk to have gone *before* the commit and A's after it, so it shows that an acknowledged commit would no longer
survive one further loss. It does not show that waiting saves any data: in the simulation the earlier commits go with those two disks either way.

**Tried on real members** (K38), with a build in which a quorum commits if one of it has a database. The script passed. It was then extended: after a sale during the transfer, A lost its disk.

| B's disk | Afterwards |
|---|---|
| Intact | B caught up from C's log, and had the sale. |
| Lost before the sale | No member had a database. The sale had been acknowledged, and went with the one disk that was lost after it. |

A sees the same in both runs, so it cannot sell in the first alone. The change was undone. It would also need C's log pinned for as long as B is away, and does nothing for a recipient that has rebooted, which is a suspect until it has a database.

## What to avoid

Run five members, of which one may fetch a database while another is dead. Ask `interlock can-stop` before any stop. Set `log_retention` so that a member that is away
for a usual repair catches up from the log.
