-- Each of the times $1 with its local time in cron.timezone, and whether a day must match both of its fields.
-- AT TIME ZONE would take a name such as CET for an abbreviation, which has no summer time.
SELECT time, extract(epoch FROM to_timestamp(time)::timestamp)::int8,
    coalesce(current_setting('cron.match_dom_and_dow', true)::bool, false)
FROM set_config('TimeZone', coalesce(current_setting('cron.timezone', true), 'GMT'), true), unnest($1) time
ORDER BY 1
