//! The scheduler's own session, and all that it reads and writes in the schema `cron`.

use jiff::Timestamp;
use jiff::tz::Offset;
use tokio_postgres::types::{ToSql, Type};
use tokio_postgres::{Client, Error, Row};

use super::SCHEDULER_LOCK;
use super::schedule::Minute;
use super::session::Outcome;
use super::timetable::Job;
use crate::member::Member;

pub const IS_INSTALLED: &str = "SELECT FROM pg_extension WHERE extname = 'pg_cron'";

/// The last firing of each job that was claimed. `cron.job_run_details` cannot serve, since users
/// empty it or turn it off. As a part of the extension, the table is dropped with it and not dumped.
const INSTALL: &str = "
    DO $$ BEGIN
        IF NOT EXISTS (SELECT FROM pg_depend WHERE classid = 'pg_class'::regclass
                       AND objid = to_regclass('cron.interlock_firing') AND deptype = 'e') THEN
            CREATE TABLE cron.interlock_firing (jobid int8 PRIMARY KEY, schedule text NOT NULL, claimed int8 NOT NULL);
            ALTER EXTENSION pg_cron ADD TABLE cron.interlock_firing;
        END IF;
    END $$";

const FAIL_ORPHANS: &str = "
    UPDATE cron.job_run_details SET status = 'failed', return_message = 'server restarted'
    WHERE status IN ('starting', 'connecting', 'sending', 'running')";

/// It also lists what is left of jobs that are inactive or gone, without a schedule.
const JOBS: &str = "
    SELECT jobid, job.schedule, CASE WHEN job.schedule = firing.schedule THEN claimed END
    FROM (SELECT * FROM cron.job WHERE active) job FULL JOIN cron.interlock_firing firing USING (jobid)
    WHERE job.schedule IS NOT NULL OR firing.schedule <> '' OR jobid NOT IN (SELECT jobid FROM cron.job)";

/// A job that is reactivated or given another schedule starts afresh, but not before its last claim.
const ENROL: &str = "
    WITH gone AS (DELETE FROM cron.interlock_firing WHERE jobid NOT IN (SELECT jobid FROM cron.job))
    INSERT INTO cron.interlock_firing AS old
    SELECT jobid, CASE WHEN active THEN schedule ELSE '' END, $1 FROM cron.job
    ON CONFLICT (jobid) DO UPDATE
    SET schedule = excluded.schedule,
        claimed = CASE WHEN old.claimed > $2 THEN $1 ELSE greatest(old.claimed, $1) END
    WHERE old.schedule <> excluded.schedule OR old.claimed > $2";

const LOCAL_TIMES: &str = include_str!("local_times.sql");

/// A longer command could make its claim too large to commit, and so stop all other jobs.
const COMMAND_CHARACTERS_MAX: i32 = 1 << 20;

const TASK: &str = "
    SELECT username, database, left(command, $2),
        CASE WHEN length(command) > $2 THEN format('cannot run a command of more than %s characters', $2)
             WHEN nodename NOT IN ('', 'localhost', '127.0.0.1', '::1', current_setting('cron.host'))
                 AND nodename NOT LIKE '/%' THEN 'cannot run a job on another server' END
    FROM cron.job
    WHERE jobid = $1 AND coalesce(current_setting('cron.launch_active_jobs', true)::bool, true)
        AND (coalesce(current_setting('cron.enable_superuser_jobs', true)::bool, true)
             OR NOT EXISTS (SELECT FROM pg_roles WHERE rolname = username AND rolsuper))";

/// The lock on the job makes this conflict with any change to it that the snapshot missed.
const CLAIM: &str = "
    WITH job AS (
        SELECT * FROM cron.job
        WHERE jobid = $1 AND active AND (username, database, left(command, $6)) = ($3, $4, $5) FOR SHARE
    ), claim AS (
        UPDATE cron.interlock_firing firing SET claimed = $2 FROM job
        WHERE firing.jobid = job.jobid AND firing.schedule = job.schedule AND claimed < $2
        RETURNING nextval('cron.runid_seq') AS runid
    ), details AS (
        INSERT INTO cron.job_run_details (jobid, runid, username, database, command, status, start_time)
        SELECT $1, runid, $3, $4, $5, 'running', now() FROM claim WHERE current_setting('cron.log_run')::bool
    )
    SELECT runid FROM claim";

const RECORD: &str = "
    UPDATE cron.job_run_details SET status = $2, return_message = $3, end_time = now() WHERE runid = $1";

/// What a job runs, and as whom.
pub struct Task {
    pub role: String,
    pub database: String,
    pub command: String,
    /// Why its runs must fail, if they must.
    pub refusal: Option<String>,
}

/// A superuser's session through the gateway, so that its writes are replicated.
pub struct Tables(Client);

impl Tables {
    pub async fn connect(member: &Member) -> Result<Self, Error> {
        member.log_in("pg_cron scheduler", "synchronized").await.map(Self)
    }

    pub fn is_closed(&self) -> bool {
        self.0.is_closed()
    }

    async fn query(
        &self,
        sql: &str,
        values: &[(&(dyn ToSql + Sync), Type)],
    ) -> Result<Vec<Row>, Error> {
        self.0.query_typed(sql, values).await
    }

    /// Whether `CREATE EXTENSION pg_cron` has been run.
    pub async fn exist(&self) -> Result<bool, Error> {
        Ok(!self.query(IS_INSTALLED, &[]).await?.is_empty())
    }

    /// Makes this the group's scheduler, unless there is one. Returns how many jobs may run at once.
    pub async fn try_take_over(&self) -> Result<Option<usize>, Error> {
        let sql = format!(
            "SELECT current_setting('cron.max_running_jobs')::int8 WHERE pg_try_advisory_lock({SCHEDULER_LOCK})"
        );
        let Some(row) = self.query(&sql, &[]).await?.pop() else { return Ok(None) };
        // This waits until no run of the last scheduler can commit any more.
        let [high, low] = interlock_link::SCHEDULED_RUN_LOCK;
        self.0.batch_execute(&format!("SELECT pg_advisory_xact_lock({high}, {low})")).await?;
        self.0.batch_execute(INSTALL).await?;
        self.0.batch_execute(FAIL_ORPHANS).await?;
        Ok(Some(row.try_get::<_, i64>(0)?.max(1) as usize))
    }

    /// The active jobs, and whether any other is still enrolled.
    pub async fn jobs(&self) -> Result<(Vec<Job>, bool), Error> {
        let rows = self.query(JOBS, &[]).await?;
        let mut jobs = Vec::new();
        for row in &rows {
            if let Some(schedule) = row.try_get(1)? {
                jobs.push(Job { id: row.try_get(0)?, schedule, claimed: row.try_get(2)? });
            }
        }
        let has_others = jobs.len() < rows.len();
        Ok((jobs, has_others))
    }

    /// Brings `cron.interlock_firing` into line with `cron.job`.
    pub async fn enrol(&self, (from, void_after): (i64, i64)) -> Result<(), Error> {
        self.query(ENROL, &[(&from, Type::INT8), (&void_after, Type::INT8)]).await.map(drop)
    }

    /// Pairs each time with its local time in `cron.timezone`.
    pub async fn local_times(&self, times: &[i64]) -> Result<Vec<(i64, Minute)>, Error> {
        if times.is_empty() {
            return Ok(Vec::new());
        }
        let civil =
            |time| Offset::UTC.to_datetime(Timestamp::from_second(time).unwrap_or_default());
        let rows = self.query(LOCAL_TIMES, &[(&times, Type::INT8_ARRAY)]).await?;
        let read = |row: &Row| {
            let (local, needs_both_days) = (civil(row.try_get(1)?), row.try_get(2)?);
            Ok((row.try_get(0)?, Minute { local, needs_both_days }))
        };
        rows.iter().map(read).collect()
    }

    /// What a job would run now, unless pg_cron's settings forbid it.
    pub async fn task(&self, job: i64) -> Result<Option<Task>, Error> {
        let Some(row) = self
            .query(TASK, &[(&job, Type::INT8), (&COMMAND_CHARACTERS_MAX, Type::INT4)])
            .await?
            .pop()
        else {
            return Ok(None);
        };
        Ok(Some(Task {
            role: row.try_get(0)?,
            database: row.try_get(1)?,
            command: row.try_get(2)?,
            refusal: row.try_get(3)?,
        }))
    }

    /// Claims the firing at `time` and returns its run's id, unless that or a later one has been
    /// claimed, or the job has changed.
    pub async fn claim(&self, job: i64, time: i64, task: &Task) -> Result<Option<i64>, Error> {
        let values: [(&(dyn ToSql + Sync), _); _] = [
            (&job, Type::INT8),
            (&time, Type::INT8),
            (&task.role, Type::TEXT),
            (&task.database, Type::TEXT),
            (&task.command, Type::TEXT),
            (&COMMAND_CHARACTERS_MAX, Type::INT4),
        ];
        self.query(CLAIM, &values).await?.pop().map(|row| row.try_get(0)).transpose()
    }

    /// Completes a run's row in `cron.job_run_details`.
    pub async fn record(&self, run: i64, outcome: &Outcome) -> Result<(), Error> {
        let (status, message) = match outcome {
            Ok(message) => ("succeeded", message),
            Err(error) => ("failed", &error.message),
        };
        let values: [(&(dyn ToSql + Sync), _); _] =
            [(&run, Type::INT8), (&status, Type::TEXT), (message, Type::TEXT)];
        self.query(RECORD, &values).await.map(drop)
    }
}
