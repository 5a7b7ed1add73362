# Two `dev` commands at once failed, or undid each other

**State:** mended

**Scripts:** none.

**Found by** the independent recorder, in a run whose `dev heal` failed.

**How it showed.** `dev heal` ended with "No such file or directory", and left a member cut off.

**Cause.** Each command read a member's settings, wrote them to the same `.new` file, and renamed that. Of two at once, the second found no file, or dropped the first's change.
By reading, the same held for `link` and `clock`. Two `start`s could leave the id of the process that lost on record, two `add`s draw one id, and a `resume` could miss a change of the partition.

**Fix.** Each locks the member's directory, and `add` also the group's. A partition keeps the lock until it has told the member, so the last word is also the last one saved.

**Options.** A name of its own for each draft would have ended the error, and kept the lost changes.

**The server's own drafts** are written under the lock on its data directory, or by an operator's commands for set-up and certificates. Those were left as they are.

**Test.** `tools::command_line::commands_that_come_at_once_all_take_effect`. Without the fix it failed three runs of three with that error.

**Cost.** A command waits for another on the same member, which takes up to 30 s if that member does not answer.
