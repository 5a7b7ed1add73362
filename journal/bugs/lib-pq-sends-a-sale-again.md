# lib/pq stored a lone statement twice when its member died

**State:** mended

**Scripts:** `lib-pq-books-a-sale-twice` (K360).

**Found by** an independent test of 0.2.0 as a user.

**How it showed.** Four kills stored 6 to 19 sales twice, and the program saw no error.

**Cause.** lib/pq turns the end of the stream into `driver.ErrBadConn`, also after a `FATAL` error, and `database/sql` sends the statement again to a live member. After a reset it reports an error.

**Fix.** `shell/farewell.rs` gives each session's socket a linger time of zero, so the kernel resets it when the member is killed. An orderly end takes that back first, so a last error such as `57P01` is read as before.
After `08007` the gateway waits until the client has acknowledged the error, and then resets the connection.
A load balancer need not pass a reset on. For that, `examples/pqguard` reports the end of the stream as a failure of the network, unless the connection had ended before the statement was sent.

**Test.** `clients::farewells`, and `clients::cuts::lib_pq_with_its_guard`.

**Cost.** Two system calls for each session. Answers that a killed member had written, and not yet sent, are dropped, so their client must ask for the outcome.
Without TLS, `pqguard` also reports an error after `57P01`, where a second try would have been safe. `make test` needs Go.

**Independent attack.** After a planned stop, the guard failed the next statement of each idle connection, since the unread `57P01` hid the end of the stream (`pqguard-fails-every-idle-connection-after-a-planned-stop.py`).
On Linux it now asks for the socket's state. The test is `the_guard_of_lib_pq_replaces_an_idle_connection_after_a_planned_stop`.
