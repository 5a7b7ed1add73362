# A cap on applying that was left on looked like a slow machine

**State:** mended

**Scripts:** none (K77)

**Found by** its authors.

**How it showed.** Neither the status nor the metrics named it.

**Cause.** It was only a number in the replicator.

**Fix.** `interlock status` notes it, and the JSON and the metrics have `apply_rate_cap`.

**Test.** `operations::stalls::the_status_shows_a_cap_on_applying`.

**Cost.** None.
