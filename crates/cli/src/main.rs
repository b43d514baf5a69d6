//! The `farside` command.
//!
//! **Invariant:** it links no LLVM, so that a lender's machine needs only this one file. What needs the compiler is
//! handed to `farside-tune`, which lies beside it.

mod commands;
mod kernel;
mod scratch;
mod table;
mod tuner;

use std::ffi::OsString;
use std::process::ExitCode;

use crate::commands::{budget, cancel, doctor, drain, lend, playground, quota, rehearse, report, resize, run, status};
use clap::{CommandFactory, Parser};
use farside_cluster::{transient, variables};
use farside_supervisor::{agent, gatekeeper};

const EXAMPLES: &str = "\
From source to a job on far memory:
  farside-cc -O2 job.c -o job                      (or farside-c++, or cargo farside build --release)
  farside tune -o job.tuned -- ./job SMALL-INPUT
  farside rehearse -- ./job.tuned MEDIUM-INPUT
  farside playground -- farside run --local-memory 256MiB -- ./job.tuned BIG-INPUT

`farside help COMMAND` has examples for each command.";

/// Run ordinary programs with most of their memory on other machines.
#[derive(Parser)]
#[command(name = "farside", version, after_help = EXAMPLES)]
enum Command {
    /// Run a program with a bound on its local memory
    Run(run::Options),
    /// Profile a program on a small input, and relink it for far memory
    #[command(disable_help_flag = true)]
    Tune(HandedOn),
    /// Show a tuned program's sections, and why each other loop was left alone
    #[command(disable_help_flag = true)]
    Explain(HandedOn),
    /// Run a job all-local and on a private cluster; compare the outputs, and show the slowdown and its causes
    Rehearse(rehearse::Options),
    /// Turn a run's --stats file into an HTML page
    Report(report::Options),
    /// Start a whole cluster on this machine
    Playground(playground::Options),
    /// Lend this machine's memory to a cluster
    Lend(lend::Options),
    /// Show a cluster's lenders and jobs
    Status(status::Options),
    /// End a job, on whichever machine it runs
    Cancel(cancel::Options),
    /// Raise or lower a running job's --local-memory
    Budget(budget::Options),
    /// Show or set how much far memory an owner's jobs may have together
    Quota(quota::Options),
    /// Empty a lender, keeping two copies of everything
    Drain(drain::Options),
    /// Lower a running lender's capacity, or raise it again
    Resize(resize::Options),
    /// Check this machine and the cluster, and say how to cure what is wrong
    Doctor(doctor::Options),
    /// Print completions for a shell
    #[command(after_help = "Example:\n  farside completions bash > ~/.local/share/bash-completion/completions/farside")]
    Completions {
        /// The shell to complete for
        shell: clap_complete::Shell,
    },
    /// Hold a job's lease; started by `farside run`
    #[command(hide = true)]
    Agent,
    /// Pass a job its system calls on far memory; started by `farside run`
    #[command(hide = true)]
    Gatekeeper,
    /// Serve a job's forked children; started by its agent
    #[command(hide = true)]
    Guardian,
}

/// The arguments of a command that another program parses.
#[derive(clap::Args)]
struct HandedOn {
    /// See `--help` after the command's name
    #[arg(trailing_var_arg = true, allow_hyphen_values = true)]
    arguments: Vec<OsString>,
}

fn main() -> ExitCode {
    let command = Command::parse();
    if !matches!(&command, Command::Playground(options) if options.is_for_keeper()) {
        variables::warn_of_unknown();
    }
    let is_run = matches!(command, Command::Run(_));
    let status = execute(command).unwrap_or_else(|error| {
        // The reader of `farside status | head -1` has all that it wanted.
        if error.downcast_ref::<std::io::Error>().is_none_or(|error| error.kind() != std::io::ErrorKind::BrokenPipe) {
            eprintln!("farside: {error:#}");
        }
        match is_run {
            true if transient::is_transient(&error) => farside_launch::EXIT_TRY_AGAIN,
            true => farside_launch::EXIT_REFUSED,
            false => 1,
        }
    });
    ExitCode::from(u8::try_from(status).unwrap_or(u8::MAX))
}

/// Returns the exit status.
fn execute(command: Command) -> anyhow::Result<i32> {
    match command {
        Command::Run(options) => match run::run(options)? {},
        // The original arguments, for parsing swallows a leading `--`.
        Command::Tune(_) | Command::Explain(_) => match tuner::hand_over(std::env::args_os().skip(1))? {},
        Command::Playground(options) => return playground::run(&options),
        Command::Rehearse(options) => return rehearse::run(&options),
        Command::Doctor(options) => return doctor::run(&options),
        Command::Report(options) => report::run(&options)?,
        Command::Lend(options) => lend::run(&options)?,
        Command::Status(options) => status::run(&options)?,
        Command::Cancel(options) => cancel::run(&options)?,
        Command::Budget(options) => budget::run(&options)?,
        Command::Quota(options) => quota::run(&options)?,
        Command::Drain(options) => drain::run(&options)?,
        Command::Resize(options) => resize::run(&options)?,
        Command::Completions { shell } => {
            let mut script = Vec::new();
            clap_complete::generate(shell, &mut Command::command(), "farside", &mut script);
            std::io::Write::write_all(&mut std::io::stdout(), &script)?;
        }
        Command::Agent => agent::serve()?,
        Command::Gatekeeper => gatekeeper::keep()?,
        Command::Guardian => agent::guardian::serve()?,
    }
    Ok(0)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_options_are_consistent() {
        Command::command().debug_assert();
    }
}
