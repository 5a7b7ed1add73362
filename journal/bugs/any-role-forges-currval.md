# Any role could set its `currval` to any number

**State:** mended

**Scripts:** `any-role-forges-currval.py`

**How it showed.** A role called `interlock.board` as the gateway does, and so added a traveler to somebody else's booking.

**Cause.** The function knew the gateway only by the statement's text, which a client could send too.

**Fix.** The gateway's text is now one that it passes on for no client, and it must come from a prepared statement, since a cursor could have it too. In any other call the argument is ignored.

**Test.** `rights::sessions::a_client_cannot_set_its_own_currval`.

**Cost.** None.

**Independent attack.** The script passes. By reading, neither `EXECUTE` of the gateway's statement nor a rider's deferred trigger passes for the gateway.
