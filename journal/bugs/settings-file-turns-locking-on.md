# One member's settings file turned locking on

**State:** mended

**Scripts:** `one-members-settings-file-turns-locking-on-and-overwrites-a-sale.py`

**Found by** an independent review of what the product assumes (K352).

**How it showed.** With `"interlock.locking" = true` under `[postgres.settings]`, that member's client overwrote a sale where it should have got `40001`. A misspelt name there was ignored without a word.

**Cause.** The file could set any name that was not reserved, and the setting's check accepted any source outside a client's backend.

**Fix.** The member accepts only listed names under `interlock.`. The extension also turns the setting down if it comes from the server's configuration.

**Test.** `postgres::settings::tests::a_member_takes_only_those_settings_of_the_extension_that_are_its_own_to_choose`, in `member`.

**Cost.** A member whose file has such a line does not start until it is removed.
