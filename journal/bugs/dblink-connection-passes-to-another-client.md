# A new client inherits another's `dblink` connection

**State:** mended

**Scripts:** `new-client-inherits-anothers-dblink-connection.py` (K34)

**Found by** an independent trial of the known bugs.

**How it showed.** Ann left a connection open, in a transaction. Bob connected "unless connected", got hers, and three of his six confirmed writes were never stored.

**Cause.** What a library keeps in memory stayed with the pooled backend.

**Fix.** A backend that runs a volatile function of an unknown library, any interpreter but PL/pgSQL's, or `LOAD`, reports that it is private. The gateway replaces it rather than lend it to another client.
An open `dblink` connection also pins its session, until it is closed.

**Options.** To pin every such session for good would keep PL/Python's `GD` too. But thousands of connections that each call `dblink_exec` once would then get `53300`.

**Test.** `clients::caches::a_dblink_connection_stays_with_its_client_until_that_closes_it`, which failed on `b3742c03`.

**Cost.** On a busy member, a transaction that runs such code usually costs the start of a backend.

**Independent attack.** `isn_weak(true)` reached other clients, since it is declared immutable (`isn-weak-reaches-other-clients.py`). It now makes its backend private. Another library that lies so would still leak.
The test is `clients::caches::a_client_does_not_get_anothers_tolerance_of_wrong_check_digits`.
