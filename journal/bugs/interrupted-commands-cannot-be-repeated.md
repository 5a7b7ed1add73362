# An interrupted `init` or `member replace` could not be repeated

**State:** mended

**Scripts:** `interrupted-init-cannot-be-repeated.py` (K202), `interrupted-member-replace-cannot-be-repeated.py` (K203)

**Found by** an independent test of the operator's tools.

**How it showed.** After Ctrl-C, `init` was refused for the files that it had left, and `run` waited for a donor for ever. `member replace` was refused for its invitation, and then since the old member was gone.

**Cause.** Both cleaned up only after an error.

**Fix.** `init` and `join` write their settings as a draft, and name them last. The next try takes back what goes with a draft (`member/src/setup/unfinished.rs`). A removal that has been made succeeds, and an invitation replaces one for the same member and address.

**Options.** A handler for SIGINT would not help after SIGKILL or a power cut. The data directory is emptied only if it has the random group id of the draft, and no member has run in it.

**Test.** `operations::changes::an_init_that_was_interrupted_can_be_repeated` and `a_replacement_can_be_repeated_however_far_it_got`.

**Cost.** None.
