//! The command line of `interlock bench`, and the order in which things happen.

use std::io::Write;
use std::path::PathBuf;
use std::time::Instant;

use anyhow::{Context, Result, ensure};
use clap::{Args, value_parser};
use futures_util::{StreamExt, TryStreamExt, stream};
use interlock_dev::{DevGroup, Plan, Setting, Site};
use nix::sys::resource::{Resource, getrlimit, setrlimit};

use crate::audit::{Finding, audit, audit_logs};
use crate::long_haul::LongHaul;
use crate::password::set_stretching;
use crate::railway::{Options, Railway, SEATS_PER_SERVICE};
use crate::report::{Figures, Report, grouped};
use crate::scenario::{MAIN_RATE, Pace, Scenario, Shape};
use crate::selling::Selling;
use crate::service::audit_service;
use crate::{chart, long_work, run, surge, tls};

/// The closed loop that finds the peak. Its first second is left out, while pools and caches fill.
const PEAK_SECONDS: u64 = 4;

/// Descriptors kept back from clients, for the observer, the audit and the small streams.
const SPARE_FILES: u64 = 500;

/// From this many clients on, stretching their passwords would take the driver seconds.
const CROWD_CLIENTS: usize = 2_000;

const GROUPS_LOADED_AT_ONCE: usize = 8;

#[derive(Args)]
pub struct BenchArgs {
    #[arg(value_enum, default_value_t = Scenario::Sale)]
    scenario: Scenario,
    #[command(flatten)]
    options: Options,
    /// Use the group at these URLs. An earlier run's tables there are replaced
    #[arg(long, value_delimiter = ',', conflicts_with_all = ["dir", "members", "groups", "settings"])]
    urls: Vec<String>,
    /// Use the groups that "interlock dev up" started here [default: start a group for this run]
    #[arg(long, conflicts_with_all = ["members", "groups", "settings"])]
    dir: Option<PathBuf>,
    /// Members of a group that is started for this run
    #[arg(long, default_value_t = 5)]
    members: u64,
    /// Groups to start for this run [default: 1, or 36 for many-groups]
    #[arg(long)]
    groups: Option<u64>,
    /// A setting for the members that are started, as for "interlock dev up"
    #[arg(long = "set", value_name = "NAME=VALUE")]
    settings: Vec<Setting>,
    /// How long the load lasts [default: depends on the scenario]
    #[arg(long, value_parser = value_parser!(u64).range(3..=86_400))]
    seconds: Option<u64>,
    /// Arrivals a second at each group, in an open loop [default: depends on the scenario]
    #[arg(long, value_parser = value_parser!(u32).range(1..))]
    rate: Option<u32>,
    /// Connections to each group for the main load [default: 200, 600 for long-haul and opening, or 60 a member for a hot row]
    #[arg(long, value_parser = value_parser!(u32).range(1..))]
    clients: Option<u32>,
    /// Train services of 500 seats each [default: 4000]
    #[arg(long, value_parser = value_parser!(i32).range(1..=100_000_000))]
    services: Option<i32>,
    /// Rows of the largest load in a scenario of long work. Its other steps take a quarter or a twentieth
    #[arg(long, default_value_t = 20_000_000, value_parser = value_parser!(u64).range(20..=2_000_000_000))]
    rows: u64,
    // It keeps a busy machine from failing a run. It is off because it would hide a stall. Give it
    // where only the audit matters. There is no gain to measure. See `journal/strict-checks.md`.
    /// Pass although buyers were kept waiting or turned away, as on a machine that is busy with other work
    #[arg(long)]
    any_speed: bool,
    /// Run this SQL between the load and the audit, to see whether the audit notices
    #[arg(long, value_name = "SQL", hide = true)]
    damage: Option<String>,
    /// Where to write the chart [default: SCENARIO.svg]
    #[arg(long)]
    chart: Option<PathBuf>,
    /// Print the report as JSON, with the figures of every second
    #[arg(long)]
    json: bool,
    /// Use TLS, with a certificate that is made for the group of this run
    #[arg(long, conflicts_with_all = ["urls", "dir", "tls_root"])]
    tls: bool,
    /// Use TLS, and trust the certificates in this file
    #[arg(long, value_name = "FILE")]
    tls_root: Option<PathBuf>,
    #[command(flatten)]
    long_haul: LongHaul,
}

pub fn run(mut args: BenchArgs) -> Result<()> {
    let scenario = args.scenario;
    ensure!(
        args.urls.is_empty() || !scenario.has_faults() || scenario.has_history(),
        "cannot inflict faults on a group that is given by --urls; use --dir, or neither"
    );
    let is_seat = matches!(args.options.workload, Selling::Seat | Selling::TwoRoundTrips);
    ensure!(
        is_seat || !(scenario.has_history() || scenario == Scenario::Surge),
        "{} needs the workload seat or two-round-trips",
        scenario.name()
    );
    if scenario.has_history() || matches!(scenario, Scenario::Demo | Scenario::Surge) {
        args.options.prefer_default_mode();
    }
    let identity = args.tls.then(tls::Identity::new).transpose()?;
    if let Some(identity) = &identity {
        args.settings.extend(identity.settings()?);
        args.tls_root = Some(identity.certificate.path().into());
    }
    let report = match &args.dir {
        Some(dir) => measure(&args, &Site::open(dir)?.groups())?,
        None if args.urls.is_empty() => {
            let site = start_groups(&args)?;
            let report = measure(&args, &site.groups());
            site.down()?;
            report?
        }
        None => measure(&args, &[])?,
    };

    let Some(report) = report else { return Ok(()) };
    let text = if args.json { serde_json::to_string(&report)? } else { format!("\n{report}") };
    writeln!(std::io::stdout(), "{text}")?;
    let path = args.chart.unwrap_or_else(|| format!("{}.svg", scenario.name()).into());
    chart::write(&report, &path)?;
    eprintln!("The chart is in {}", path.display());
    ensure!(report.has_passed(), "the run did not pass; see the report above");
    if scenario == Scenario::Demo {
        let interlock = std::env::args().next().unwrap_or_default();
        eprintln!(
            "\nThat group is gone. To start one of your own and connect to its first member:\n"
        );
        eprintln!("    {interlock} dev up");
        eprintln!("    psql \"$({interlock} dev urls | cut -d, -f1)\"");
        eprintln!("    {interlock} dev down");
    }
    Ok(())
}

fn start_groups(args: &BenchArgs) -> Result<Site> {
    let groups = args.groups.unwrap_or(args.scenario.groups());
    eprintln!(
        "Starting {} members, each with its own PostgreSQL",
        groups.saturating_mul(args.members)
    );
    let dir = std::env::temp_dir().join(format!("interlock-bench-{}", std::process::id()));
    let (settings, rigs) = (args.settings.clone(), args.scenario.rigs());
    Site::up(&Plan { groups, settings, rigs, ..Plan::new(dir, args.members) })
}

/// Returns no report if it was only to load the tables.
fn measure(args: &BenchArgs, groups: &[DevGroup]) -> Result<Option<Report>> {
    let scenario = args.scenario;
    let long_haul = scenario.has_history().then_some(&args.long_haul);
    let services =
        args.services.unwrap_or(long_haul.map_or(scenario.services(), LongHaul::services));
    let seconds = args.seconds.unwrap_or(scenario.seconds());
    let on_sale = match scenario {
        Scenario::Opening => args.long_haul.season(args.rate.map_or(MAIN_RATE, f64::from), seconds),
        _ => 0,
    };
    let railway = |urls: &[String]| {
        let history = long_haul.map(|it| it.history(services, on_sale)).transpose()?;
        Railway::new(urls, services + on_sale, args.options, history, args.tls_root.as_deref())
    };
    let railways = match groups {
        [] => vec![railway(&args.urls)?],
        _ => groups.iter().map(|g| railway(&g.urls()?)).collect::<Result<_>>()?,
    };
    let members = railways[0].members.len();
    let mut shape = Shape {
        seconds,
        members,
        clients: args.clients.map_or(scenario.clients(members), |clients| clients as usize),
        rate: args.rate.map(f64::from),
        connections_max: allow_most_files()?.saturating_sub(SPARE_FILES) as usize,
    };
    long_haul.map(|it| it.check(shape.seconds, groups)).transpose()?;

    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let since = Instant::now();
    let verb = if args.long_haul.resume {
        runtime.block_on(railways[0].resume())?;
        "Found"
    } else {
        let loads =
            stream::iter(&railways).map(Railway::load).buffer_unordered(GROUPS_LOADED_AT_ONCE);
        runtime.block_on(loads.try_collect::<()>())?;
        "Loaded"
    };
    let seats =
        grouped(railways.iter().map(|it| it.services as u64 * SEATS_PER_SERVICE as u64).sum());
    eprintln!("{verb} {seats} seats in {:.1} s", since.elapsed().as_secs_f64());
    if args.long_haul.load_only {
        return Ok(None);
    }
    args.long_haul.wait_for_start()?;

    if scenario.has_long_work() {
        runtime.block_on(long_work::prepare(&railways[0]))?;
    }

    let mut peak = None;
    shape.rate = match (shape.rate, scenario.pace(members)) {
        (Some(rate), _) | (None, Pace::Fixed(rate)) => Some(rate),
        (None, Pace::Closed) => None,
        (None, Pace::OfPeak(share)) => {
            Some((share * *peak.insert(find_peak(&railways, shape)?)).ceil())
        }
    };
    let streams = scenario.streams(shape);
    for stream in &streams {
        let pace = stream
            .rate
            .map_or("as fast as they can".into(), |r| format!("{}/s", grouped(r as u64)));
        eprintln!("{} clients send {}, {pace}", grouped(stream.clients as u64), stream.name);
    }
    let is_crowd = !groups.is_empty() && streams.iter().any(|it| it.clients >= CROWD_CLIENTS);
    let stretch = |is_stretched| {
        let mut railways = railways.iter().filter(|_| is_crowd);
        railways.try_for_each(|railway| runtime.block_on(set_stretching(railway, is_stretched)))
    };
    stretch(false)?;
    let mut failed_steps = None;
    let recording = run::run(&railways, groups, streams, |stage| {
        if let Some(long_haul) = long_haul {
            return long_haul.act(stage, groups, &railways[0]);
        }
        if scenario == Scenario::OldSnapshot {
            return long_work::hold_snapshots(stage, &railways[0]);
        }
        if !scenario.has_long_work() {
            return scenario.act(stage, groups, shape);
        }
        let ran = long_work::run(stage, &railways[0], args.rows, scenario == Scenario::LongWork);
        stage.end_early();
        ran.map(|failures| failed_steps = Some(failures))
    })?;
    stretch(true)?;
    if let Some(sql) = &args.damage {
        runtime.block_on(railways[0].damage(sql))?;
    }
    eprintln!("Auditing");
    let mut findings = runtime.block_on(audit(&railways))?;
    findings.extend(audit_logs(groups));
    if !args.any_speed {
        findings.extend(audit_service(scenario, &recording));
        findings.extend(long_haul.into_iter().flat_map(|it| it.audit_speed(&recording, &railways)));
    }
    findings.extend(
        failed_steps
            .map(|violations| Finding { claim: "every step of the work succeeded", violations }),
    );
    let surge = (scenario == Scenario::Surge).then(|| surge::Summary::of(&recording));
    Ok(Some(Report { surge, ..Report::new(scenario.name(), peak, recording, findings) }))
}

/// Sales a second that one group manages in a closed loop.
fn find_peak(railways: &[Railway], shape: Shape) -> Result<f64> {
    eprintln!("Finding the peak");
    let streams = Scenario::Sale.streams(Shape { seconds: PEAK_SECONDS, ..shape });
    let recording = run::run(railways, &[], streams, |_| Ok(()))?;
    let figures = Figures::of(&recording.streams[0], &(1..PEAK_SECONDS));
    let figures = figures.filter(|figures| figures.commits > 0).context("nothing was sold")?;
    Ok(figures.commits_per_s / railways.len() as f64)
}

/// Raises this process's soft limit on open files to its hard limit, and returns that.
fn allow_most_files() -> Result<u64> {
    let (_, hard) = getrlimit(Resource::RLIMIT_NOFILE)?;
    setrlimit(Resource::RLIMIT_NOFILE, hard, hard)?;
    Ok(hard)
}
