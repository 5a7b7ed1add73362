-- What `interlock status` shows, for those who have only SQL. None of it is row data.
CREATE FUNCTION interlock.status() RETURNS json
AS 'interlock', 'interlock_status' LANGUAGE c;

COMMENT ON FUNCTION interlock.status IS 'all that this member knows of itself and its group';

CREATE VIEW interlock.this_member AS
SELECT (s->>'id')::int8 AS id,
    s->>'group' AS group_id,
    s->>'version' AS version,
    CASE WHEN s->>'state' = 'online' AND s->>'stall' IS NOT NULL THEN 'stalled' ELSE s->>'state' END AS state,
    s->>'reason' AS reason,
    s->'stall'->>'cause' AS stall_cause,
    make_interval(secs => (s->'stall'->>'seconds')::float8) AS stalled_for,
    (s->>'leader_id')::int8 AS leader_id,
    (s->>'term')::int8 AS term,
    (s->>'applied')::int8 AS applied,
    (s->>'lag')::int8 AS lag,
    (s->'replication'->>'paced')::bool AS paced,
    (s->'replication'->'tally'->>'history')::int8 AS history,
    (s->'gateway'->>'clients')::int8 AS clients,
    (s->'gateway'->'pool'->>'backends')::int8 AS backends,
    (s->'gateway'->'pool'->>'pinned')::int8 AS pinned_backends,
    (s->'gateway'->'pool'->>'queued')::int8 AS queued,
    (s->'gateway'->>'commits')::int8 AS commits,
    (s->'gateway'->>'retries')::int8 AS retries,
    (s->>'disk_free_bytes')::int8 AS disk_free_bytes,
    s->>'warning' AS warning,
    to_timestamp((s->'certificates_expire'->>'member')::int8) AS certificate_expires,
    to_timestamp((s->'certificates_expire'->>'clients')::int8) AS clients_certificate_expires
FROM interlock.status() s;

-- The others are as this member last heard from them, and null if it never has.
CREATE VIEW interlock.members AS
SELECT member.key::int8 AS id,
    member.value AS address,
    coalesce(member.key = s->>'leader_id', false) AS is_leader,
    (s->'voters')::jsonb @> member.key::jsonb AS is_voter,
    heard.standing AS state,
    heard.applied,
    heard.silent_for
FROM interlock.status() s
CROSS JOIN json_each_text(s->'addresses') member
LEFT JOIN LATERAL (
    SELECT s->>'id', s->>'state', (s->>'applied')::int8, interval '0'
    UNION ALL
    SELECT o->>'member', lower(o->>'standing'), (o->>'applied')::int8,
        make_interval(secs => (o->'silent_for'->>'secs')::int8 + (o->'silent_for'->>'nanos')::int8 / 1e9)
    FROM json_array_elements(s->'replication'->'others') o
) heard (id, standing, applied, silent_for) ON heard.id = member.key;

-- A row for each open job and each member that takes part in it.
CREATE VIEW interlock.jobs AS
SELECT job->>'id' AS id,
    job->>'label' AS command,
    (job->>'origin')::int8 AS origin_id,
    make_interval(secs => (job->'age'->>'secs')::int8) AS age,
    vote.key::int8 AS member_id,
    vote.value AS state,
    CASE vote.value WHEN 'ready' THEN 100 ELSE (job->'progress'->>vote.key)::int END AS percent_done
FROM json_array_elements(interlock.status()->'replication'->'jobs') job,
    json_each_text(job->'votes') vote;

CREATE FUNCTION interlock.cancel_job(id text) RETURNS void
AS 'interlock', 'interlock_cancel_job' LANGUAGE c STRICT;

COMMENT ON FUNCTION interlock.cancel_job IS 'ask the group to roll back an open job';

CREATE FUNCTION interlock.list_locks() RETURNS json
AS 'interlock', 'interlock_list_locks' LANGUAGE c;

-- The group's lock table. A waiter is blocked by blocking_pids[i] on blocking_members[i].
CREATE VIEW interlock.locks AS
SELECT member_id, nullif(pid, 0) AS pid, key, mode, granted, blocking_members, blocking_pids
FROM json_to_recordset(interlock.list_locks()) AS (
    member_id int8, pid int, key text, mode text, granted bool,
    blocking_members int8[], blocking_pids int[]);

-- These two count the transactions of this member's clients, since its process started.
CREATE VIEW interlock.aborts AS
SELECT key AS cause, value::int8 AS count
FROM json_each_text(interlock.status()->'gateway'->'aborts');

CREATE VIEW interlock.conflicts AS
SELECT key AS table_name, value::int8 AS count
FROM json_each_text(interlock.status()->'gateway'->'conflicts_by_table');

GRANT SELECT ON interlock.this_member, interlock.members, interlock.jobs, interlock.locks,
    interlock.aborts, interlock.conflicts
TO PUBLIC;

