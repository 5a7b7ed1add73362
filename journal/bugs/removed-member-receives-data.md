# A removed member went on receiving the database

**State:** mended

**Scripts:** `removed-member-goes-on-receiving-data.py`

**How it showed.** A state transfer outlasted `member remove`, and delivered a booking that was made afterwards.

**Cause.** Membership was checked only when a stream was opened.

**Fix.** It is checked before each step of every visit.

**Test.** `rights::secrets::a_state_transfer_ends_when_its_recipient_is_removed`.

**Cost.** None.

**A member that was away during the removal** cannot know of it, and nothing could tell it but the log. But it learns of the removal before it applies anything that was written later,
and now drops the removed member's streams at that point, as it did its other connections. So it can give away only what that member had a right to.

**Independent attack.** The script passes. By reading, every kind of visit goes through the same check.
