# Connections that had not logged in used all of a member's descriptors

**State:** mended

**Scripts:** `strangers-use-all-descriptors.py`, in `tests/scripts`.

**How it showed.** Under a low limit, a burst of idle connections left the member unable to open a file for a moment.

**Cause.** A loop closes the oldest login when it has too many. But up to 1,024 accepted sockets could be on their way to each loop, and nobody counted those.

**Fix.** The listener accepts none while the gateway holds 256 more than its share. The others wait in the kernel's backlog.

**Test.** `rights::sessions::strangers_leave_the_member_its_descriptors`.

**Cost.** None.
