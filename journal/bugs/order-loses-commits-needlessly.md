# An order gave up commits that a running member had

**State:** mended

**Scripts:** none

**Found by** a review of the documents (K13), and by reading the orders for it.

**How it showed.** `recover` expelled members that were running and selling. `accept-copy` took a torn copy beside a sound database. After a `vouch`, three short logs outvoted a fourth in touch, which alone had the last sale. `vouch` and `recover --accept-loss` warned only afterwards.

**Cause.** No order asked the other members. Elections had a guard against short logs, but only for commits that the longer log knew to be committed.

**Fix.** Each says first what may go, as `void` and `accept-copy` did.

- `recover` asks each member that it leaves out, and fails if one answers that has a log.
- `accept-copy` fails if any member answers that has a database.
- `vouch` waits 2 s, and does nothing if there is then a leader. A member that counts on it helps no log to win that is behind one which a voter has lately shown.
- `void` already failed while a running member had not reported.

**Options.** A needless `vouch` exits with 0, so that scripts which run it at each boot go on working. The survivors could refuse a recovery as they start, but the command would have succeeded by then, and an order cannot be withdrawn. So a member that starts after the command is still left out.

**Test.** `operations::needless_losses`, and in the simulation `a_vouch_gives_up_no_commit_that_a_member_in_touch_has`.

**Cost.** `vouch` takes 2 s longer, and `recover` and `accept-copy` up to 10 s if a member is frozen. A member with the longest log that is heard but cannot win must be stopped.

**Independent attack.** `recover` took the answer "this member was removed" for silence, and a removed member then sold a seat again (`recover-takes-a-refusal-for-silence.py`). A refusal now shows a running member too: `a_recovery_is_refused_on_a_member_that_the_running_group_has_removed`.
It also missed a member that had joined after its own log ended (`recover-does-not-ask-a-newer-member.py`). It now asks the survivors whom they know: `…_that_only_another_survivor_knows`.
