# A reader rode in a convoy, and so could get `08007`

**State:** mended

**Found by** one run of `interlock verify`, which failed on an unexpected `08007` (K109). Its history was not kept.

**Cause.** By reading, and so only likely for that run. The checker allows `08007` for a transaction that writes and has sent its commit. We found one way for any other to get it: a reader rode in a convoy if sales
began with the same query, or if its connection had just lost a hot row. Every rider is told when the convoy's outcome is unknown. Six runs of 90 s under faults had 71 such answers, and none to a reader.

**Fix.** A transaction without an `INSERT`, `UPDATE`, `DELETE` or the like has one more cue, for all its statements together. It rides only once that cue has led to a write of a hot row, as `SELECT sell()` soon has.

**What is left.** A function that writes only in some calls rides in all, and any of them can get `08007`. That answer is true.

**Test.** `transactions::hot_rows::a_reader_does_not_ride_because_sales_begin_with_its_query` saw about 70 readers ride in each run before the fix. It forces no fault.

**Cost.** The first call of a selling function after its row has become hot takes a turn of its own.
