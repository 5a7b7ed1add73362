# With HTTP on a private address, no command worked

**State:** mended

**Scripts:** `private-http-address-disables-commands.sh`

**Found by** an independent test of daily operation.

**How it showed.** Each said that it must come from the member's own machine.

**Cause.** Only loopback counted as that.

**Fix.** So does a call from the very address that it goes to. The token is needed as before.

**Test.** The script failed before, and passes. The unit test `a_call_to_a_private_address_…` covers only the new rule, since tests have no such address.

**Cost.** None.
