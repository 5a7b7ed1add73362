// The command line. It parses arguments and prints results; the work is done in libraries.

mod allocator;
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
use interlock_member::{Config, Error, Owner, admin};

const CONFIG_FILE: &str = "/etc/interlock/interlock.toml";

/// The exit status of `run` if its settings are invalid, as for invalid arguments. The systemd unit then gives up.
const INVALID_SETTINGS: u8 = 2;

/// The extension, in an executable that `cargo install` has built. Otherwise it is empty.
static EXTENSION: &[u8] = include_bytes!(concat!(env!("OUT_DIR"), "/extension.so"));

/// Five to nine PostgreSQL servers as one database, in which every member accepts writes.
#[derive(Parser)]
#[command(version)]
struct Cli {
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
enum Command {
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
    /// Compare all members' schema and rows at one position, while writes go on
    Check(operator::Check),
    /// Copy the database of the member on this machine, while writes go on
    Backup(operator::Backup),
    /// Look into the archive that `init --from-archive` restores from
    #[command(subcommand)]
    Archive(archive::ArchiveCommand),
    /// Copy a running PostgreSQL into the group, and follow its changes
    MoveIn(interlock_move_in::MoveIn),
    /// Turn the stopped member on this machine, or a backup, into a plain PostgreSQL
    Eject(eject::Eject),
    /// Finish a rolling upgrade
    #[command(subcommand)]
    Upgrade(upgrade::UpgradeCommand),
    /// Fail, and say why, if the group would stop without the member on this machine
    CanStop(ConfigFile),
    /// Declare that no running member's disk is an old copy, so that they may vote again
    Vouch(ConfigFile),
    /// Declare that the copied database of the member on this machine is whole, so that it is used
    AcceptCopy(ConfigFile),
    /// Go on from the survivors, when a majority is gone for good
    Recover(operator::Recover),
    /// Give up a commit that no member can apply
    Void(void::Void),
    /// Write shell completions or manual pages
    #[command(subcommand)]
    Generate(generate::Generate),
    /// Run groups on this machine, and inflict faults on them
    Dev(interlock_dev::cli::DevArgs),
    /// Put a group through random faults under load, and check that it keeps its promises
    Verify(interlock_verify::cli::Verify),
    /// Send random SQL through all members at once, and check what it leaves
    Fuzz(interlock_fuzz::cli::Fuzz),
    /// Sell seats through a group, under load and faults, and audit the result
    Bench(interlock_bench::cli::BenchArgs),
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
        Owner::of_settings(&self.config).map(Owner::assume).transpose()?;
        self.load()
    }

    fn client(&self) -> anyhow::Result<admin::Client> {
        Ok(admin::Client::for_member(&self.load()?)?)
    }
}

fn main() -> ExitCode {
    let cli = Cli::parse();
    logging::start();
    if let Some(major) = option_env!("EXTENSION_MAJOR").and_then(|it| it.parse().ok()) {
        interlock_member::Installation::embed_extension(major, EXTENSION);
    }
    let is_run = matches!(cli.command, Command::Run(_));
    if is_run && let Ok(file) = std::fs::File::open("/dev/shm/speed-sw") {
        std::thread::spawn(move || loop {
            let mut bytes = [0; 4];
            let _ = std::os::unix::fs::FileExt::read_at(&file, &mut bytes, 0);
            interlock_member::SW.store(u32::from_le_bytes(bytes), std::sync::atomic::Ordering::Relaxed);
            std::thread::sleep(std::time::Duration::from_millis(20));
        });
    }
    match execute(cli.command) {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) => {
            eprintln!("error: {error:#}");
            match error.downcast_ref() {
                Some(Error::Settings(_)) if is_run => ExitCode::from(INVALID_SETTINGS),
                _ => ExitCode::FAILURE,
            }
        }
    }
}

fn execute(command: Command) -> anyhow::Result<()> {
    match command {
        Command::Init(init) => init.run(),
        Command::Join(join) => join.run(),
        Command::Run(file) => Ok(interlock_member::run(file.load_as_owner()?)?),
        Command::Status(status) => status.run(),
        Command::Inspect(inspect) => inspect.run(),
        Command::Member(command) => command.run(),
        Command::Certificate(command) => command.run(),
        Command::Check(check) => check.run(),
        Command::Backup(backup) => backup.run(),
        Command::Archive(command) => command.run(),
        Command::MoveIn(move_in) => move_in.run(),
        Command::Eject(eject) => eject.run(),
        Command::Upgrade(command) => command.run(),
        Command::CanStop(file) => status::can_stop(&file),
        Command::AcceptCopy(file) => operator::accept_copy(&file),
        Command::Vouch(file) => operator::vouch(&file),
        Command::Recover(recover) => recover.run(),
        Command::Void(void) => void.run(),
        Command::Generate(generate) => generate.run(),
        Command::Dev(args) => interlock_dev::cli::run(args),
        Command::Verify(verify) => verify.run(),
        Command::Fuzz(fuzz) => fuzz.run(),
        Command::Bench(args) => interlock_bench::cli::run(args),
    }
}
