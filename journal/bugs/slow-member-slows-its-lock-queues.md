# A member that applies slowly slows the lock queues of its clients

**State:** open

**Scripts:** none (K47)

**Found by** its authors.

**How it showed.** Writers of a row on all members wait for a holder on the slow one, for good if the others are not four times as quick.

**Cause.** A lock is held while its member applies the last holder's commit.

**Considered.** Not built: to grant a lock only once its member has caught up would starve that member's clients. A lower threshold for stepping aside would take sound members out of an overloaded group.

**Test.** `open::gateway::a_member_that_applies_slowly_keeps_no_row_from_the_others`.
