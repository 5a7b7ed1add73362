# The database's owner could lock everybody out for good

**State:** mended

**Scripts:** `owner-locks-everybody-out-for-good.py`

**How it showed.** After `ALTER ROLE ALL IN DATABASE ... SET local_preload_libraries` nobody could log in to undo it.

**Cause.** Only `ALTER DATABASE` was refused that setting.

**Fix.** `ALTER ROLE ALL` is refused it too, which few would send: `postgres.settings` does the same. So is `interlock_system`, which must also keep its name and its rights. That last check is carried over from [the work that was set aside](../set-aside-work.md).

**Test.** `rights::sessions::nobody_can_lock_everybody_out`.

**Cost.** None.

**Independent attack.** The setting in capitals, `FROM CURRENT` and in a `DO` block was refused, and so were the database's limit, name and `ALLOW_CONNECTIONS`. Timeouts of 1 ms, `role`, `session_authorization`,
`exit_on_error` and read-only transactions for all roles were each undone from a new session. A member restarted and applied under most of them, and with an expired `interlock_system` that had a limit of 0.
