//! The verbs of `interlock dev`. Scripts rely on their names, their flags and what they print.

use std::io::Write;
use std::path::PathBuf;
use std::time::Instant;

use anyhow::Result;
use clap::{Args, Subcommand};

use crate::{
    DevGroup, Disk, Link, MemberId, MemberStatus, Plan, Rig, Setting, Site, map_in_parallel,
};

/// Groups that are asked for their status at once.
const STATUS_THREADS: usize = 16;

#[derive(Args)]
pub struct DevArgs {
    /// Where the groups are kept
    #[arg(long, global = true, env = "INTERLOCK_DEV_DIR")]
    #[arg(default_value_os_t = std::env::temp_dir().join("interlock-dev"))]
    dir: PathBuf,
    /// The group that is meant [default: 1, but all for status and heal]
    #[arg(long, global = true)]
    group: Option<u64>,
    #[command(subcommand)]
    verb: Verb,
}

#[derive(Subcommand)]
enum Verb {
    /// Start new groups, and return once all members accept writes
    Up(Up),
    /// Print the members' URLs on one line, separated by commas
    Urls {
        /// Log in as a superuser, instead of as the owner of the database
        #[arg(long)]
        superuser: bool,
    },
    /// Show how each member is
    Status {
        #[arg(long)]
        json: bool,
    },
    /// Kill a member and its PostgreSQL without warning
    Kill {
        #[command(flatten)]
        member: Member,
        // It rehearses a power cut. It is off because a process that dies keeps its witness. Give
        // it to test suspects. There is no gain to measure. See `journal/witness.md`.
        /// As if its machine had rebooted, so that it comes back as a suspect
        #[arg(long)]
        reboot: bool,
    },
    /// Stop a member as an operator would: with SIGTERM, and SIGINT after 2 s
    Stop(Member),
    /// Start a member again, and return once its process runs
    Start(Member),
    /// Freeze a member and its PostgreSQL
    Pause(Member),
    /// Wake a frozen member
    Resume(Member),
    /// Kill a member if need be, and empty its disk
    Wipe(Member),
    /// Have a member run another executable from its next start on, to rehearse an upgrade
    Install {
        #[command(flatten)]
        member: Member,
        executable: PathBuf,
    },
    /// Cap the transactions that a member applies each second
    Slow {
        #[command(flatten)]
        member: Member,
        /// 0 lifts the cap
        #[arg(long)]
        apply_rate: u64,
    },
    /// Make a member's disk slow or failing; without options, sound again
    Disk {
        #[command(flatten)]
        member: Member,
        #[command(flatten)]
        disk: Disk,
    },
    /// Make a member's link to the others slow; without options, fast again
    Link {
        #[command(flatten)]
        member: Member,
        #[command(flatten)]
        link: Link,
    },
    /// Set a member's clock; without options, right again
    Clock {
        #[command(flatten)]
        member: Member,
        /// How far it is ahead of this machine's; negative for behind
        #[arg(long, default_value_t = 0, allow_negative_numbers = true)]
        offset_s: i32,
    },
    /// Carry the bytes between members; "up --rig links" starts this
    #[command(hide = true)]
    Relay,
    /// Cut these members from the others, until heal
    Partition {
        #[arg(required = true, value_delimiter = ',', value_parser = member_id)]
        ids: Vec<MemberId>,
    },
    /// End all partitions
    Heal,
    /// Add a member to the running group, and print its id
    Add {
        /// Make it a replica
        #[arg(long)]
        replica: bool,
    },
    /// Remove a member from the running group for good
    Remove(Member),
    /// Stop everything and delete the data
    Down,
}

#[derive(Args)]
struct Up {
    /// Members in each group
    #[arg(long, default_value_t = 5)]
    members: u64,
    /// Replicas in each group, beside those
    #[arg(long, default_value_t = 0, value_parser = clap::value_parser!(u64).range(..=7))]
    replicas: u64,
    #[arg(long, default_value_t = 1)]
    groups: u64,
    /// The first of three ports for each member; 0 finds free ones
    #[arg(long, default_value_t = 15432)]
    port: u16,
    // It lets many groups share a machine; the memory saved was not measured. It is off because
    // such a group is slow under load. Give it for tests, and never for figures. See
    // `journal/test-tooling.md`.
    /// Give each member the least that works, instead of its share of this machine
    #[arg(long)]
    small: bool,
    /// Override a setting, such as clients.loops=4 or postgres.settings.work_mem=8MB
    #[arg(long = "set", value_name = "NAME=VALUE")]
    settings: Vec<Setting>,
    /// Prepare the members for "dev disk", "dev link" or "dev clock"
    #[arg(long = "rig", value_delimiter = ',', value_name = "WHAT")]
    rigs: Vec<Rig>,
}

#[derive(Args)]
struct Member {
    /// Members count from 1
    #[arg(value_parser = member_id)]
    id: MemberId,
}

fn member_id(text: &str) -> Result<MemberId> {
    Ok(MemberId(text.parse()?))
}

pub fn run(DevArgs { dir, group: number, verb }: DevArgs) -> Result<()> {
    let group = || DevGroup::open(&dir, number.unwrap_or(1));
    let groups = || match number {
        Some(_) => Ok(vec![group()?]),
        None => Site::open(&dir).map(|site| site.groups()),
    };
    match verb {
        Verb::Up(options) => up(dir, options),
        Verb::Urls { superuser } => {
            let group = group()?;
            let url = |id| if superuser { group.superuser_url(id) } else { group.url(id) };
            print(&group.members().into_iter().map(url).collect::<Result<Vec<_>>>()?.join(","))
        }
        Verb::Status { json } => {
            let statuses = map_in_parallel(&groups()?, STATUS_THREADS, DevGroup::status);
            let members = statuses.into_iter().collect::<Result<Vec<_>>>()?.concat();
            print(&if json { serde_json::to_string_pretty(&members)? } else { table(&members) })
        }
        Verb::Kill { member, reboot: false } => group()?.kill(member.id),
        Verb::Kill { member, reboot: true } => group()?.cut_power(member.id),
        Verb::Stop(Member { id }) => stop(&group()?, id),
        Verb::Start(Member { id }) => group()?.start(id),
        Verb::Pause(Member { id }) => group()?.pause(id),
        Verb::Resume(Member { id }) => group()?.resume(id),
        Verb::Wipe(Member { id }) => group()?.wipe(id),
        Verb::Install { member, executable } => group()?.install(member.id, &executable),
        Verb::Slow { member, apply_rate } => group()?.slow(member.id, apply_rate),
        Verb::Disk { member, disk } => group()?.set_disk(member.id, disk),
        Verb::Link { member, link } => group()?.set_link(member.id, link),
        Verb::Clock { member, offset_s } => group()?.set_clock(member.id, offset_s.into()),
        Verb::Relay => group()?.run_relay(),
        Verb::Partition { ids } => group()?.partition(&ids),
        Verb::Heal => groups()?.iter().try_for_each(DevGroup::heal),
        Verb::Add { replica: true } => print(&group()?.add_replica()?.to_string()),
        Verb::Add { replica: false } => print(&group()?.add_member()?.to_string()),
        Verb::Remove(Member { id }) => group()?.remove_member(id),
        Verb::Down if Site::exists(&dir) => Site::open(&dir)?.down(),
        Verb::Down => Ok(()),
    }
}

fn stop(group: &DevGroup, id: MemberId) -> Result<()> {
    if let Ok(Some(hazard)) = group.admin(id)?.stop_hazard() {
        eprintln!("warning: {hazard}");
    }
    group.stop(id)
}

fn up(dir: PathBuf, options: Up) -> Result<()> {
    let Up { members, replicas, groups, port, small, settings, rigs } = options;
    let start = Instant::now();
    let plan = Plan {
        replicas,
        groups,
        port: (port != 0).then_some(port),
        is_small: small,
        is_temporary: false,
        settings,
        rigs,
        ..Plan::new(dir, members)
    };
    let first = DevGroup::up(&plan)?.status_of(MemberId(1))?;
    let (count, seconds) = (members * groups, start.elapsed().as_secs_f64());
    let what =
        if count == 1 { "1 member accepts".into() } else { format!("{count} members accept") };
    eprintln!("{what} writes, after {seconds:.1} s.");
    eprintln!("  Connect:  psql {}", first.url);
    eprintln!("  Watch:    {}", first.http);
    eprintln!("  Remove:   interlock dev down --dir {}", plan.dir.display());
    Ok(())
}

fn table(members: &[MemberStatus]) -> String {
    let shown = |figure: Option<u64>| figure.map_or("-".to_owned(), |figure| figure.to_string());
    let mut table = "GROUP  ID  STATE         ROLE         APPLIED       LAG  HTTP".to_owned();
    for member in members {
        let MemberStatus { group, id, state, http, .. } = member;
        let role = match &member.answer {
            Some(status) if status.is_replica() => "replica",
            _ if member.leader => "leader",
            _ => "",
        };
        let (applied, lag) = (shown(member.applied), shown(member.lag));
        table +=
            &format!("\n{group:>5} {id:>3}  {state:<13} {role:<8} {applied:>11} {lag:>9}  {http}");
        if let Some(reason) = member.answer.as_ref().and_then(|status| status.reason.as_ref()) {
            table += &format!("  {reason}");
        }
    }
    table
}

/// Unlike `println!`, does not panic when the reader has gone.
fn print(text: &str) -> Result<()> {
    Ok(writeln!(std::io::stdout(), "{text}")?)
}
