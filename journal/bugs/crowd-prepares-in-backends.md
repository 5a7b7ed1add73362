# A crowd that prepares its statements stays out of the lanes

**State:** mended

**Scripts:** `interlock bench surge`

**Found by:** a trace of that benchmark's turns, places and backends, at `f4f4dea6`.

**How it showed.** Under a surge, a third or less of the sales ran in lanes. All backends were taken, for 0.4 s at a time, and refusals took up to 18 s.

**Cause.** A driver prepares each statement in the first transaction that uses it, and a named Parse needed a backend. Kiosks kept theirs while they thought. Each such Parse in a lane was a fallback, so the predictor kept even the prepared sales away. Those that only prepared were never shed.

**Fix.** While a role is short of backends or has a crowd, [a lane answers the Parse](../../crates/gateway/src/lane/README.md#preparing). [The surge](../surge.md#named-statements) has the options.

**Test.** `transactions::lane_parses`.

**Cost.** In such a time a Parse later in a block keeps no table lock until its Bind, as the first already did not. The lane has one more request, which no member sends to another.
