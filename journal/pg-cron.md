# Running pg_cron's jobs once

## The problem

pg_cron's launcher starts in every PostgreSQL that preloads it. Its source (1.4.2 and 1.6.7) shows four ways in which that cannot work in a group. Every member would run every job.
The launcher writes `cron.job_run_details` from a background worker, which cannot commit. It notices new jobs through a trigger, which appliers do not fire.
And `cron.unschedule()` deletes its row with `simple_heap_delete`, which capture does not see.

## Who runs the jobs

None of these was measured. They differ in what they can promise.

| Option | For | Against |
|---|---|---|
| Let background workers commit | It would serve other extensions too. | Retries, commits in place, schema changes and locks all need the gateway, so each would be built twice. Every member would still fire. |
| Keep the launcher, and point its connections at the gateway | pg_cron keeps reading its own schedules. | A connection does not say which firing it is for. The launcher's own writes, its sequence and its cache would each need a patch from outside. |
| **The member schedules, as a client of its own gateway** | A job is an ordinary client, so rights, retries and procedures need no new code. Nothing is added to a commit. | We read cron's syntax ourselves, and must follow what later versions add. |

The gateway gained one thing: a connection in memory that logs in without a password. We did not have a superuser's session `SET ROLE`, since the job could reset that.

## Who has a firing

| Option | Against |
|---|---|
| The Raft leader runs it | A deposed leader does not know that it is, and its successor does not know what it ran. |
| A unique row in `cron.job_run_details` | Users empty that table, often from a job, and can turn it off. |
| A new command in the log | A new format, and it could not be atomic with the check that the job still exists. |
| **An update of one row for each job, in a replicated table** | One more table in the schema `cron`. |

The claim is `UPDATE ... SET claimed = $time WHERE claimed < $time`, and the certifier lets one of two such updates commit. That alone gives "never twice".
An advisory lock picks one scheduler, so that "a job never overlaps itself" and "mark what was running as failed" stay as simple as in pg_cron. Each run holds a second advisory lock,
which is lost with its member's registration. So a member that was paused in the middle of a run cannot commit it behind its successor's back.

The price is that a run is lost when its member is evicted from the lock table, which takes only 700 ms of silence. We chose at most once over at least once because
a procedure may have committed half of its work, and because that is what pg_cron does after a crash.

## What failed

Due firings were first started in the order of their times. But a later firing replaces one that is still waiting, so all had the same time, and with 60 jobs
that fired every second some had not run after two minutes. They now start in the order in which their jobs last ran.

## Ported

This was written in `b1fc1ab`, and ported later. Until then pg_cron was refused.
