# Connections that had not logged in used all of a member's descriptors

**State:** mended

**Scripts:** `strangers-use-all-descriptors.py`, in `tests/scripts`.

**How it showed.** Under a low limit, a burst of idle connections left the member unable to open a file for a moment.

**Cause.** A loop closes the oldest login when it has too many. But up to 1,024 accepted sockets could be on their way to each loop, and nobody counted those.

**Fix.** The listener accepts none while the gateway holds 256 more than its share. The others wait in the kernel's backlog.

**Test.** `rights::sessions::strangers_leave_the_member_its_descriptors`.

**Cost.** None.

**Independent attack.** Strangers came to the ports for clients, members and HTTP, one by one and all at once, under limits of 1,024 to 4,096 descriptors. Under 1,024, all at once still used them up: the allowances were fixed numbers, and
together too large. HTTP now gets at most a sixteenth of the limit, and sockets on their way to a loop an eighth of the gateway's share. The script has strangers on the HTTP port too, and failed before that.
A second reader found the changed script stricter: it keeps its limit and its check, and adds strangers.

**A later check (K32).** Strangers opened some hundreds of sockets a second to each member of three, and kept up to 1,200 on each, for 6 s in each of eleven ways: idle, half a startup packet, an unanswered challenge, unknown roles, cancels and junk on the clients' port;
idle and junk on the peers'; idle, `/status` and `/metrics` over HTTP. Each of about 800 logins with a sale and a `/ready` beside them succeeded within 0.15 s, and nothing was logged. TLS and heavier floods were not tried.
