//! The command line. It parses arguments and prints results; the work is done in libraries.

mod archive;
mod certificate;
mod eject;
mod generate;
mod logging;
mod operator;
mod status;
mod upgrade;
mod void;

use std::path::PathBuf;
use std::process::ExitCode;

use clap::{Args, Parser, Subcommand};
use interlock_member::{Config, Owner, admin};

const CONFIG_FILE: &str = "/etc/interlock/interlock.toml";

/// Five to nine PostgreSQL servers as one database, in which every member accepts writes.
#[derive(Parser)]
#[command(version = interlock_member::RELEASE)]
struct Cli {
    #[command(subcommand)]
    command: CliCommand,
}

#[derive(Subcommand)]
enum CliCommand {
    /// Create a group, with this machine as its first member
    Init(operator::Init),
    /// Set up this machine as a member that was invited
    Join(operator::Join),
    /// Run a member in the foreground, until SIGTERM
    Run(ConfigFile),
    /// Show the members and their states
    Status(status::StatusArgs),
    /// Open a read-only psql on the member on this machine, whatever state the group is in
    Inspect(operator::Inspect),
    /// Add, remove or replace members while the group runs
    #[command(subcommand)]
    Member(operator::MemberCommand),
    /// Renew the members' certificates while the group runs
    #[command(subcommand)]
    Certificate(certificate::CertificateCommand),
    /// Finish an upgrade of the group
    #[command(subcommand)]
    Upgrade(upgrade::UpgradeCommand),
    /// Compare all members' schema and rows at one position, while writes go on
    Check(operator::Check),
    /// Copy the database of the member on this machine, while writes go on
    Backup(operator::BackupArgs),
    /// Turn the stopped member on this machine, or a backup, into a plain PostgreSQL
    Eject(eject::Eject),
    /// Look into the archive that `init --from-archive` restores from
    #[command(subcommand)]
    Archive(archive::ArchiveCommand),
    /// Fail, and say why, if the group would stop without the member on this machine
    CanStop(ConfigFile),
    /// Declare that no running member's disk is an old copy, so that they may vote again
    Vouch(ConfigFile),
    /// Declare that the copied database of the member on this machine is whole, so that it is used
    AcceptCopy(ConfigFile),
    /// Go on from the survivors, when a majority is gone for good
    Recover(operator::Recover),
    /// Give up a commit that no member can apply
    Void(void::VoidArgs),
    /// Run groups on this machine, and inflict faults on them
    Dev(interlock_dev::cli::DevArgs),
    /// Put a group through random faults under load, and check that it keeps its promises
    Verify(interlock_verify::cli::Verify),
    /// Send random SQL through all members at once, and check what it leaves
    Fuzz(interlock_fuzz::cli::Fuzz),
    /// Sell seats through a group, under load and faults, and audit the result
    Bench(interlock_bench::cli::BenchArgs),
    /// Write shell completions or manual pages
    #[command(subcommand)]
    Generate(generate::Generate),
}

#[derive(Args)]
struct ConfigFile {
    /// The member's settings
    #[arg(long, env = "INTERLOCK_CONFIG", default_value = CONFIG_FILE)]
    config: PathBuf,
}

impl ConfigFile {
    fn load(&self) -> anyhow::Result<Config> {
        Ok(Config::load(&self.config)?)
    }

    /// For the commands that write the member's files, or run what its settings name.
    fn load_as_owner(&self) -> anyhow::Result<Config> {
        Owner::of(&self.config).map(Owner::assume).transpose()?;
        self.load()
    }

    fn client(&self) -> anyhow::Result<admin::Client> {
        Ok(admin::Client::for_member(&self.load()?)?)
    }
}

fn main() -> ExitCode {
    let cli = Cli::parse();
    match logging::start().and_then(|()| execute(cli.command)) {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) => {
            eprintln!("error: {error:#}");
            ExitCode::FAILURE
        }
    }
}

fn execute(command: CliCommand) -> anyhow::Result<()> {
    match command {
        CliCommand::Init(init) => init.run(),
        CliCommand::Join(join) => join.run(),
        CliCommand::Run(file) => Ok(interlock_member::run(file.load_as_owner()?)?),
        CliCommand::Status(status) => status.run(),
        CliCommand::Inspect(inspect) => inspect.run(),
        CliCommand::Member(command) => command.run(),
        CliCommand::Certificate(command) => command.run(),
        CliCommand::Upgrade(command) => command.run(),
        CliCommand::Check(check) => check.run(),
        CliCommand::Backup(backup) => backup.run(),
        CliCommand::Eject(eject) => eject.run(),
        CliCommand::Archive(command) => command.run(),
        CliCommand::CanStop(file) => status::can_stop(&file),
        CliCommand::AcceptCopy(file) => operator::accept_copy(&file),
        CliCommand::Vouch(file) => operator::vouch(&file),
        CliCommand::Recover(recover) => recover.run(),
        CliCommand::Void(void) => void.run(),
        CliCommand::Dev(args) => interlock_dev::cli::run(args),
        CliCommand::Verify(verify) => verify.run(),
        CliCommand::Fuzz(fuzz) => fuzz.run(),
        CliCommand::Bench(args) => interlock_bench::cli::run(args),
        CliCommand::Generate(generate) => generate.run(),
    }
}
