//! Runs the simulation, the fuzzers or the model for longer than the tests do.

use std::process::ExitCode;

use clap::{Args, Parser, Subcommand, ValueEnum};
use interlock_simulation::model::Restarts;
use interlock_simulation::model::growth::Growth;
use interlock_simulation::{
    Bug, DrawBug, LockBug, Tally, fuzz, run_seeds, simulate, simulate_draws, simulate_locks,
};

#[derive(Parser)]
struct Cli {
    #[arg(long, global = true, default_value_t = 4)]
    threads: usize,
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
enum Command {
    /// Runs groups under random faults, and checks the promises.
    Faults {
        #[command(flatten)]
        seeds: Seeds,
        /// Plants a bug, which should then be caught.
        #[arg(long, value_enum)]
        plant: Option<Bug>,
        /// Prints every fault and message.
        #[arg(long)]
        trace: bool,
    },
    /// The same, while clients use the lock manager.
    Locks {
        #[command(flatten)]
        seeds: Seeds,
        #[arg(long, value_enum)]
        plant: Option<LockBug>,
    },
    /// The same, while clients draw from a sequence.
    Draws {
        #[command(flatten)]
        seeds: Seeds,
        #[arg(long, value_enum)]
        plant: Option<DrawBug>,
    },
    /// Feeds running members garbled messages.
    FuzzPeers(Seeds),
    /// Opens and reads damaged logs.
    FuzzLog(Seeds),
    /// Checks the rule for restarted members exhaustively.
    Model(Restarts),
    /// Checks the rule for a group that is short of its size exhaustively.
    Growth(Growth),
}

#[derive(Args)]
struct Seeds {
    #[arg(long, default_value_t = 0)]
    first: u64,
    #[arg(long, default_value_t = 1000)]
    count: u64,
    /// Stops after this many seeds have failed.
    #[arg(long, default_value_t = 1)]
    failures: usize,
}

fn main() -> ExitCode {
    let Cli { threads, command } = Cli::parse();
    let passed = match command {
        Command::Faults { seeds, plant, trace } => {
            run(&mode("faults", plant), &seeds, threads, |seed| simulate(seed, plant, trace))
        }
        Command::Locks { seeds, plant } => {
            run(&mode("locks", plant), &seeds, threads, |seed| simulate_locks(seed, plant))
        }
        Command::Draws { seeds, plant } => {
            run(&mode("draws", plant), &seeds, threads, |seed| simulate_draws(seed, plant))
        }
        Command::FuzzPeers(seeds) => run("fuzz-peers", &seeds, threads, fuzz::peer_protocol),
        Command::FuzzLog(seeds) => run("fuzz-log", &seeds, threads, fuzz::log_reader),
        Command::Model(model) => {
            let verdict = model.check(threads);
            println!(
                "{} states; a forgetful member can be cleared: {}",
                verdict.states, verdict.heals
            );
            verdict.counterexample.iter().flatten().for_each(|step| println!("unsafe: {step:?}"));
            verdict.counterexample.is_none()
        }
        Command::Growth(model) => {
            let (states, counterexample) = model.check(threads);
            println!("{states} states");
            counterexample.iter().flatten().for_each(|step| println!("unsafe: {step:?}"));
            counterexample.is_none()
        }
    };
    if passed { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}

/// The arguments that replay a failure.
fn mode(command: &str, plant: Option<impl ValueEnum>) -> String {
    let planted = plant.and_then(|bug| bug.to_possible_value());
    planted.map_or(command.into(), |bug| format!("{command} --plant {}", bug.get_name()))
}

fn run(mode: &str, seeds: &Seeds, threads: usize, each: impl Fn(u64) -> Tally + Sync) -> bool {
    let range = seeds.first..seeds.first.saturating_add(seeds.count);
    let (tally, failures) = run_seeds(range, threads, seeds.failures, each);
    print!("{tally}");
    failures.iter().for_each(|failure| println!("{}", failure.report(mode)));
    println!("{} of {} seeds failed", failures.len(), tally.get("seeds"));
    failures.is_empty()
}
