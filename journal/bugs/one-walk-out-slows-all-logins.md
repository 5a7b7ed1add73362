# One client that hangs up slows all logins

**State:** mended

**Scripts:** `interlock bench surge`

**Found by:** a trace of that benchmark's turns, places and backends, at `f4f4dea6`.

**How it showed.** During a surge the clients of a killed member could not log in elsewhere, and 300 to 1,400 logins a second were refused.

**Cause.** One client that closed its connection within a second of `53000` began the throttle, which lasted for as long as the queue was long.

**Fix.** It begins only if over a quarter of those who are shed hang up.

**Test.** `pool::tests::logins_are_slowed_only_if_many_of_those_who_are_shed_hang_up`.

**Cost.** Up to 16 clients of a loop may reconnect before it begins.
