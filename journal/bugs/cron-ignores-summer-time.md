# Jobs fired an hour late in the zone CET

**State:** mended

**Scripts:** none

**Found by** a reading of the code against other programs' sources.

**How it showed.** With `cron.timezone = 'CET'`, a job for noon fired at one in summer. pg_cron 1.6.8's `cron.match_dom_and_dow` did nothing, so a job for the first Sunday of a month ran on ten or eleven days.

**Cause.** `AT TIME ZONE` tries a name as an abbreviation first, and pg_cron loads the zone. The second setting was never read.

**Fix.** The scheduler's query sets `TimeZone` for its own transaction, and also returns the second setting (`member/src/cron/local_times.sql`).

**Test.** `ddl::pg_cron::a_zone_that_is_also_an_abbreviation_has_summer_time` runs that query, and `a_setting_makes_a_day_match_both_of_its_fields` the match. Debian 12 has pg_cron 1.4, so neither was compared with a running 1.6.8.

**Cost.** One backend plans its statements again once a minute, unless the two zones are the same.
