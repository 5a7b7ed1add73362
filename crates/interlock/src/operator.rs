//! The commands that set up a group and look after it.

use std::net::SocketAddr;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use clap::builder::BoolishValueParser;
use clap::{Args, Subcommand};
use interlock_member::setup::{self, Founding, Installation, Invitation, Login, Origin, Recovery};
use interlock_member::{Owner, SKIPPED_VALUES_DEFAULT, secret};
use interlock_writeset::MemberId;

use crate::certificate::Signing;
use crate::{CONFIG_FILE, ConfigFile};

const PACKAGED_UNIT: &str = "/lib/systemd/system/interlock.service";

#[derive(Args)]
pub struct InstallationArgs {
    #[command(flatten)]
    file: ConfigFile,
    /// Where the member keeps its database and its log
    #[arg(long, default_value = "/var/lib/interlock")]
    data_dir: PathBuf,
    /// The port for PostgreSQL clients
    #[arg(long, default_value_t = 5432)]
    port: u16,
    /// Where to serve /ready, /metrics and /status
    #[arg(long, default_value = "127.0.0.1:8432")]
    http: SocketAddr,
}

impl InstallationArgs {
    fn place(self) -> Installation {
        let Self { file, data_dir, port, http } = self;
        Installation { config_file: file.config, data_dir, client_port: port, http }
    }
}

fn say_how_to_start(place: &Installation) {
    let file = &place.config_file;
    match file == Path::new(CONFIG_FILE) && Path::new(PACKAGED_UNIT).exists() {
        true => println!("Start it with: systemctl enable --now interlock"),
        false => println!("Start it with: interlock run --config {}", file.display()),
    }
}

#[derive(Args)]
pub struct Init {
    /// The HOST:PORT at which other members will reach this one
    #[arg(long)]
    address: String,
    /// How many members the group is to have. Until it has them, it waits for an operator after a power cut
    #[arg(long, value_name = "N", default_value_t = 5)]
    members: usize,
    /// The database to create, or with --from the one to replicate
    #[arg(long)]
    database: String,
    /// The role that owns the new database [default: named as the database]
    #[arg(long, conflicts_with = "from")]
    owner: Option<String>,
    /// The locale by which text is sorted, such as de_DE.UTF-8 [default: by bytes, as in C]
    #[arg(long, conflicts_with = "from")]
    locale: Option<String>,
    /// Whether the second writer of a row waits and commits, as on PostgreSQL, in place of getting 40001
    /// [default: off, or what a restored group had]
    #[arg(long, value_name = "on|off", value_parser = BoolishValueParser::new(), hide_possible_values = true)]
    locking: Option<bool>,
    /// Start from a copy of a backup, or of the data directory of a PostgreSQL that is shut down
    #[arg(long, value_name = "DIR")]
    from: Option<PathBuf>,
    #[command(flatten)]
    restore: crate::archive::RestoreArgs,
    #[command(flatten)]
    place: InstallationArgs,
}

impl Init {
    pub fn run(self) -> Result<()> {
        let place = self.place.place();
        let login = |role: String| Login { role, password: secret::draw() };
        let existing = self.restore.source(&place.config_file)?.or(self.from.map(Origin::Existing));
        let origin = existing.unwrap_or_else(|| {
            let owner = login(self.owner.unwrap_or_else(|| self.database.clone()));
            let superuser = (owner.role != "postgres").then(|| login("postgres".into()));
            let is_locking = self.locking == Some(true);
            Origin::Empty(Founding { owner, superuser, locale: self.locale, is_locking })
        });
        let report = setup::init(
            &place,
            &self.address,
            self.members,
            &self.database,
            &origin,
            self.locking,
        )?;
        for finding in &report.findings {
            println!("note: {finding}");
        }
        println!("Member 1 of a new group is set up.");
        println!("{}", setup::explain_locking(report.is_locking));
        if let size @ 2.. = self.members {
            println!("Until it has {size} members, the group needs `interlock vouch` after a");
            println!("power cut. For another size, run `interlock member size N` once it is up.");
        }
        if let Some(Login { role, password }) = &report.superuser {
            println!(
                "No superuser could log in, so one has a new password. It is not shown again:"
            );
            println!("  superuser {role}: {password}");
        }
        if let Origin::Empty(Founding { owner, superuser, locale, .. }) = &origin {
            if locale.is_none() {
                println!(
                    "Text sorts by bytes, with Z before a. Only --locale gives another order."
                );
            }
            println!("These passwords are not shown again:");
            let logins = [("owner", Some(owner)), ("superuser", superuser.as_ref())];
            for (kind, login) in logins.iter().filter_map(|&(kind, it)| Some((kind, it?))) {
                println!("  {kind} {}: {}", login.role, login.password);
            }
        }
        let key = place.config_file.with_file_name("authority.key");
        println!("Keep {} somewhere safe. No other member gets it,", key.display());
        println!("and it takes that key to add members and to renew their certificates.");
        say_how_to_start(&place);
        Ok(())
    }
}

#[derive(Args)]
pub struct Join {
    /// The file that `interlock member add` wrote
    invitation: PathBuf,
    #[command(flatten)]
    place: InstallationArgs,
}

impl Join {
    pub fn run(self) -> Result<()> {
        let place = self.place.place();
        setup::join(&place, &Invitation::load(&self.invitation)?)?;
        println!("The member is set up. Delete every copy of {}.", self.invitation.display());
        say_how_to_start(&place);
        Ok(())
    }
}

#[derive(Subcommand)]
pub enum MemberCommand {
    /// Add a member, and write the invitation that `interlock join` needs on its machine
    Add(Newcomer),
    /// Remove a member for good. One that runs first finishes its transactions
    Remove {
        id: u64,
        #[command(flatten)]
        file: ConfigFile,
    },
    /// Remove a member and add another in its place
    Replace {
        old_id: u64,
        #[command(flatten)]
        newcomer: Newcomer,
    },
    /// Make a replica a voter, which takes writes
    Promote {
        id: u64,
        #[command(flatten)]
        file: ConfigFile,
    },
    /// Say how many members the group is to have, not counting replicas
    Size {
        #[arg(value_name = "N")]
        size: usize,
        #[command(flatten)]
        file: ConfigFile,
    },
    /// Make a member the leader
    Lead {
        id: u64,
        #[command(flatten)]
        file: ConfigFile,
    },
}

#[derive(Args)]
pub struct Newcomer {
    /// A number that no member of this group has had
    id: u64,
    /// The HOST:PORT at which the others will reach it
    #[arg(long)]
    address: String,
    /// The file to write. It holds the new member's keys
    #[arg(long, value_name = "FILE")]
    invitation: PathBuf,
    /// Make it a replica, which serves reads, and neither votes nor takes writes
    #[arg(long)]
    replica: bool,
    #[command(flatten)]
    signing: Signing,
    #[command(flatten)]
    file: ConfigFile,
}

impl MemberCommand {
    pub fn run(self) -> Result<()> {
        match self {
            Self::Add(newcomer) => newcomer.admit(None),
            Self::Replace { old_id, newcomer } => newcomer.admit(Some(MemberId(old_id))),
            Self::Remove { id, file } => remove(&file, MemberId(id)).map(|()| say_size(&file)),
            Self::Promote { id, file } => {
                file.client()?.promote(MemberId(id))?;
                println!("Member {id} votes, and takes writes.");
                say_size(&file);
                Ok(())
            }
            Self::Size { size, file } => {
                file.client()?.resize(size)?;
                println!("The group is to have {size} members.");
                Ok(())
            }
            Self::Lead { id, file } => Ok(file.client()?.hand_over(Some(MemberId(id)))?),
        }
    }
}

fn remove(file: &ConfigFile, id: MemberId) -> Result<()> {
    file.client()?.remove_member(id)?;
    println!("Member {id} is removed. Stop it, and delete its settings and its data.");
    Ok(())
}

/// Says how the group's members compare with its size, after a change. That change stands even if
/// this member cannot be asked any more.
fn say_size(file: &ConfigFile) {
    let Some(status) = file.client().ok().and_then(|client| client.status().ok()) else { return };
    let (members, size) = (status.addresses.len() - status.replicas.len(), status.size);
    if members < size {
        println!("The group has {members} of its {size} members. Add the rest, or run");
        println!("`interlock member size {members}` if it is to stay so.");
    } else if members > size && size > 0 {
        println!(
            "The group has {members} members, and its size is {size}. Delete the snapshots from"
        );
        println!("when it was smaller: put back together, they would serve old data.");
        println!("If it is to stay so, run `interlock member size {members}`.");
    }
}

impl Newcomer {
    fn admit(self, instead_of: Option<MemberId>) -> Result<()> {
        let (id, path) = (MemberId(self.id), &self.invitation);
        ensure!(
            instead_of != Some(id),
            "a replacement needs a new id; to keep the old one, \
            just start that member on an empty data directory"
        );
        let config = self.file.load()?;
        ensure!(
            instead_of != Some(config.id),
            "a member cannot add its own replacement once it is removed; run this on another"
        );
        // Written first, so that a bad path leaves the group as it was.
        Invitation::new(&config, &self.signing.signer(&config)?, id, &self.address)?.save(path)?;
        let change = || -> Result<()> {
            let client = self.file.client()?;
            if let Some(old) = instead_of {
                let group = client.status()?;
                // Otherwise an earlier try has removed it, and may have added the new one too.
                if group.addresses.contains_key(&old) {
                    ensure!(
                        group.replicas.contains(&old) == self.replica,
                        "give --replica to replace a replica, and only then"
                    );
                    client.require_unused(id)?;
                }
                remove(&self.file, old)?;
            }
            match self.replica {
                true => Ok(client.add_replica(id, &self.address)?),
                false => Ok(client.add_member(id, &self.address)?),
            }
        };
        change().inspect_err(|_| drop(std::fs::remove_file(path)))?;
        if config.peers.seeds.is_empty()
            && let Err(error) = setup::name_first_seed(&self.file.config, &self.address)
        {
            println!("Add {} to peers.seeds in this member's settings: {error}.", self.address);
        }
        let duty = if self.replica { "serve reads" } else { "vote" };
        println!("Member {id} is added, and will {duty} once it has caught up.");
        println!("Copy {} to its machine, and run there: interlock join FILE", path.display());
        say_size(&self.file);
        Ok(())
    }
}

#[derive(Args)]
pub struct Check {
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    file: ConfigFile,
}

impl Check {
    pub fn run(self) -> Result<()> {
        let report = self.file.client()?.check()?;
        match self.json {
            true => println!("{}", serde_json::to_string_pretty(&report)?),
            false => println!("{report}"),
        }
        ensure!(report.differences.is_empty(), "the members differ");
        ensure!(report.passed(), "not every member was checked");
        Ok(())
    }
}

#[derive(Args)]
pub struct Backup {
    /// A directory that is empty or does not exist
    target: PathBuf,
    /// Copy what this member has, without catching up with the group. It needs no majority
    #[arg(long)]
    accept_stale: bool,
    #[command(flatten)]
    file: ConfigFile,
}

impl Backup {
    pub fn run(self) -> Result<()> {
        if let Some(owner) = Owner::of_settings(&self.file.config).filter(|_| !self.target.exists())
        {
            let context = || format!("could not create \"{}\"", self.target.display());
            std::fs::create_dir_all(&self.target).with_context(context)?;
            owner.give(&self.target)?;
        }
        if let Some(first) =
            setup::back_up(&self.file.load_as_owner()?, &self.target, self.accept_stale)?
        {
            let why = if self.accept_stale { "has not caught up" } else { "is stuck" };
            println!(
                "note: this member {why}, so the copy may lack commits from position {first} on"
            );
        }
        println!(
            "Restore it into a new group with: interlock init --from {}",
            self.target.display()
        );
        Ok(())
    }
}

#[derive(Args)]
pub struct Inspect {
    #[command(flatten)]
    file: ConfigFile,
    /// Passed on to psql
    #[arg(last = true)]
    arguments: Vec<String>,
}

impl Inspect {
    pub fn run(self) -> Result<()> {
        match setup::inspect(&self.file.load_as_owner()?, &self.arguments)? {}
    }
}

#[derive(Args)]
pub struct Recover {
    /// The members that are left, this one included
    #[arg(long, value_name = "ID,ID", value_delimiter = ',', required = true)]
    survivors: Vec<u64>,
    // It lets a minority sell again. It is off because commits that only the lost members held are
    // then gone. Give it once they cannot come back. The time gained was not measured. See the
    // forced recovery in `journal/simulation.md`.
    /// Go ahead, though acknowledged commits may be lost
    #[arg(long)]
    accept_loss: bool,
    /// Move each sequence on by so many values, which the lost members may have handed out
    #[arg(long, value_name = "COUNT", default_value_t = SKIPPED_VALUES_DEFAULT)]
    skip_values: u64,
    #[command(flatten)]
    file: ConfigFile,
}

impl Recover {
    pub fn run(self) -> Result<()> {
        let loss = "commits that reached none of the survivors may be lost: normally those of the \
                    last moment, but all since the survivors were cut off or fell behind, if they did";
        ensure!(
            self.accept_loss,
            "acknowledged {loss}. Make sure that the other members stay down, and repeat this with \
             --accept-loss"
        );
        println!("Acknowledged {loss}.");
        let survivors: Vec<_> = self.survivors.into_iter().map(MemberId).collect();
        let (config, count) = (self.file.load_as_owner()?, self.skip_values);
        let Recovery { last, expelled } = setup::recover(&config, &survivors, count)?;
        if expelled.is_empty() {
            println!(
                "This member takes writes again, until it meets the site that has replaced it."
            );
            return Ok(());
        }
        let expelled: Vec<_> = expelled.iter().map(MemberId::to_string).collect();
        println!("Expelled from the group: {}. Never start those again.", expelled.join(", "));
        println!("This member's log ends at entry {last}. Whatever was committed past the end");
        println!("of the survivors' longest log is lost. Now start every survivor.");
        println!("If another of them runs with an order that names more, those survive too.");
        println!("Sequences will skip up to {count} values. Consumers of the feed must copy anew.");
        println!("The group keeps its size: add members, or run `interlock member size N`.");
        Ok(())
    }
}

pub fn accept_copy(file: &ConfigFile) -> Result<()> {
    println!(
        "If anything wrote to this database while it was copied, or it has lost part of its files, \
         or it dates from before other members joined, acknowledged commits may be lost and \
         constraints broken, on every member that takes it."
    );
    file.client()?.accept_copy()?;
    println!("This member goes on with its copy. Members that need a database may take it.");
    Ok(())
}

pub fn vouch(file: &ConfigFile) -> Result<()> {
    println!("If a disk that is vouched for is an old copy, acknowledged commits that only absent");
    println!("members have may be lost, on those members too when they return.");
    match file.client()?.vouch()? {
        true => println!("Vouched for this member and those in touch with it."),
        false => println!("The group has a leader without that, so nothing was vouched for."),
    }
    Ok(())
}
