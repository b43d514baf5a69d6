//! `farside playground`: etcd and lenders on this machine, each a process of its own.
//!
//! Other users get nothing from it: the secret and etcd's sockets lie in a private folder, and the lenders ask for the secret.

mod family;
mod folder;

use std::ffi::OsString;
use std::fs::File;
use std::io::{ErrorKind, Write};
use std::num::NonZeroUsize;
use std::os::unix::fs::OpenOptionsExt;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow, bail, ensure};
use farside_cluster::directory::{Directory, LocalEtcd};
use farside_wire::Secret;
use indicatif::{ProgressBar, ProgressFinish, ProgressStyle};
use rustix::process::Pid;
use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};

use super::lend;
use family::{Event, Family};
use farside_cluster::values::{self, show_size};
use farside_cluster::variables;
use folder::Folder;

/// Committing hundreds of gigabytes takes minutes.
const START_TIMEOUT: Duration = Duration::from_secs(600);
const START_POLL_INTERVAL: Duration = Duration::from_millis(20);
/// How long a command has to end by itself once the playground was told to stop.
const COMMAND_STOP_TIME: Duration = Duration::from_secs(3);
/// Likewise for the keeper, which also has to wait for the lenders to give their memory back.
const KEEPER_STOP_TIME: Duration = Duration::from_secs(60);

const EXAMPLES: &str = "\
Examples:
  farside playground                  (prints what to type in another terminal; Ctrl-C stops it)
  farside playground --lenders 12 --capacity 1GiB -- farside run --local-memory 256MiB -- ./job";

#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub struct Options {
    /// How many lenders to start
    #[arg(long, value_name = "COUNT", default_value = "4", value_parser = values::count)]
    lenders: NonZeroUsize,
    /// Each lender's memory. Jobs can use nearly half of all but one lender's: there are two copies, and room for repair
    #[arg(long, value_name = "SIZE", default_value = "512MiB", value_parser = values::size)]
    capacity: u64,
    /// Added to each round trip
    #[arg(long, value_name = "TIME", default_value = "20us", value_parser = values::time)]
    latency: Duration,
    /// Limit each lender's traffic each way: 10Gbit/s, 500MiB/s
    // It shows how jobs share a lender's full link; that gain was not measured. Off by default because it only slows
    // the lenders. Turn it on to try a slow or crowded link. See journal/store-credits-and-balancing.md.
    #[arg(long, value_name = "RATE", value_parser = values::rate)]
    bandwidth: Option<u64>,
    /// Limit each job's traffic with all the lenders together, each way. Their traffic with each other is not counted
    // It shows whether a job's own link would set its pace: at 25 Gbit/s `rollup` took 5.1 s, against 4.5 s with no
    // limit. Off by default because it only slows the job, and no rate suits every site. Turn it on, with the real
    // link's rate, to foresee a job's time. See journal/scale-sixteen-threads.md and journal/store-packed-replies.md.
    #[arg(long, value_name = "RATE", value_parser = values::rate)]
    job_bandwidth: Option<u64>,
    /// Encrypt the connections to the lenders
    // It shows what encryption would cost a job: the three main jobs took 10% to 46% longer. Off by default for that
    // cost, and because a playground's traffic never leaves its machine. Turn it on to try a job that will run on
    // lenders with `--tls`. See journal/transport-tls.md.
    #[arg(long)]
    tls: bool,
    /// Each lender's --deferred-bytes
    #[arg(long, hide = true, default_value_t = 0)]
    deferred_bytes: u64,
    /// Be the keeper, and use this folder
    #[arg(long, hide = true)]
    keeper_in: Option<PathBuf>,
    /// Run this in the cluster's environment, then stop everything and exit with its status
    #[arg(last = true)]
    command: Vec<OsString>,
}

impl Options {
    /// Whether these are the options that a playground passed on to its keeper.
    pub fn is_for_keeper(&self) -> bool {
        self.keeper_in.is_some()
    }
}

/// Returns the exit status.
pub fn run(options: &Options) -> Result<i32> {
    if let Some(folder) = &options.keeper_in {
        return keep(options, folder);
    }
    lend::check_capacity(options.capacity, options.lenders.get())?;
    let folder = Folder::new()?;
    let mut family = Family::found()?;
    let mut keeper = farside_supervisor::os::tools::ourselves();
    keeper.args(["playground", "--keeper-in"]).arg(folder.path()).args(std::env::args_os().skip(2));
    family.attend(family::spawn_keeper(&mut keeper)?, KEEPER_STOP_TIME)
}

fn keep(options: &Options, folder: &Path) -> Result<i32> {
    let mut family = Family::found()?;
    let (secret, secret_file) = write_secret(folder)?;
    let etcd = LocalEtcd::start_private(folder).map_err(|error| match error.kind() {
        ErrorKind::NotFound => anyhow!("etcd is not on the PATH. Install it: sudo apt-get install etcd-server"),
        _ => anyhow!("cannot start etcd: {error}"),
    })?;
    let environment = Environment { cluster: etcd.address().to_string(), secret_file };

    let lenders = start_lenders(options, &environment, folder)?;
    if let Some(signal) = wait_for_lenders(&lenders, Directory::new(etcd.cluster(), secret)?, &mut family)? {
        return Ok(128 + signal);
    }
    match options.command.split_first() {
        Some((program, arguments)) => {
            run_command(environment.apply(Command::new(program).args(arguments)), &mut family)
        }
        None => {
            announce(options, &environment)?;
            while !matches!(family.next_event(None)?, Some(Event::Signalled(_) | Event::Interrupted)) {}
            Ok(0)
        }
    }
}

/// What a process needs to find this cluster.
struct Environment {
    cluster: String,
    secret_file: PathBuf,
}

impl Environment {
    fn apply<'a>(&self, command: &'a mut Command) -> &'a mut Command {
        for name in [variables::ETCD_CA_FILE, variables::ETCD_CERT_FILE, variables::ETCD_KEY_FILE] {
            command.env_remove(name);
        }
        command.env(variables::CLUSTER, &self.cluster).env(variables::SECRET_FILE, &self.secret_file)
    }
}

fn write_secret(folder: &Path) -> Result<(Secret, PathBuf)> {
    let (text, path) = (Secret::generate_text()?, folder.join("secret"));
    let mut file = File::options().write(true).create_new(true).mode(0o600).open(&path)?;
    writeln!(file, "{text}")?;
    Ok((Secret::from_bytes(text.as_bytes()), path))
}

/// Returns each lender's process and log.
fn start_lenders(options: &Options, environment: &Environment, folder: &Path) -> Result<Vec<(Pid, PathBuf)>> {
    let given = sched_getaffinity(None)?;
    let cores: Vec<_> = (0..CpuSet::MAX_CPU).filter(|&core| given.is_set(core)).collect();
    let start = |index| {
        let log = folder.join(format!("lender-{index}.log"));
        let mut command = farside_supervisor::os::tools::ourselves();
        command.args(["lend", "--listen=127.0.0.1:0"]).arg(format!("--capacity={}", options.capacity));
        command.arg(format!("--deferred-bytes={}", options.deferred_bytes));
        // Each stands for a machine of its own, as two copies never share a host.
        command.arg(format!("--host=playground-{index}"));
        command.arg(format!("--latency={}ns", options.latency.as_nanos()));
        command.args(options.bandwidth.map(|rate| format!("--bandwidth={rate}")));
        if let Some(rate) = options.job_bandwidth {
            command.arg(format!("--job-bandwidth={rate}")).arg("--job-links").arg(folder.join("job-links"));
        }
        // Data that moves between these lenders frees nothing on their one machine.
        command.arg("--keep-free=0").args(options.tls.then_some("--tls"));
        command.stdin(Stdio::null()).stdout(Stdio::null()).stderr(File::create(&log)?).process_group(0);
        match own_cores(&cores, index, options.lenders.get()) {
            // SAFETY: the closure makes one system call, and neither allocates nor locks.
            Some(share) => unsafe { command.pre_exec(move || Ok(sched_setaffinity(None, &share)?)) },
            None => command.arg("--threads=1"),
        };
        Ok((family::spawn(environment.apply(&mut command)).context("cannot start a lender")?, log))
    };
    (0..options.lenders.get()).map(start).collect()
}

/// Lender `index`'s share of the cores, if there are enough for each to have its own, as on its own machine.
fn own_cores(cores: &[usize], index: usize, lenders: usize) -> Option<CpuSet> {
    let mut share = CpuSet::new();
    cores[index * cores.len() / lenders..(index + 1) * cores.len() / lenders].iter().for_each(|&core| share.set(core));
    (cores.len() >= lenders).then_some(share)
}

/// Waits until all have registered. Returns the signal, if one came first.
fn wait_for_lenders(lenders: &[(Pid, PathBuf)], directory: Directory, family: &mut Family) -> Result<Option<i32>> {
    let start = Instant::now();
    let style =
        ProgressStyle::with_template("Starting lenders, which commit their memory: {pos} of {len} ({elapsed})")?;
    let progress = ProgressBar::new(lenders.len() as u64).with_style(style).with_finish(ProgressFinish::AndClear);
    while let ready = directory.members()?.len()
        && ready < lenders.len()
    {
        progress.set_position(ready as u64);
        ensure!(start.elapsed() < START_TIMEOUT, "the lenders did not start within {} s", START_TIMEOUT.as_secs());
        match family.next_event(Some(START_POLL_INTERVAL))? {
            Some(Event::Signalled(signal)) => return Ok(Some(signal)),
            Some(Event::Interrupted) => return Ok(Some(libc::SIGINT)),
            Some(Event::Ended(pid, status)) => {
                let Some((_, log)) = lenders.iter().find(|(lender, _)| *lender == pid) else { continue };
                let log = std::fs::read_to_string(log)?;
                bail!(
                    "a lender ended with status {status} as it started: {}",
                    log.lines().last().unwrap_or("no message")
                );
            }
            None => {}
        }
    }
    Ok(None)
}

fn run_command(command: &mut Command, family: &mut Family) -> Result<i32> {
    match family::spawn(command) {
        Ok(child) => family.attend(child, COMMAND_STOP_TIME).and_then(|status| family.await_orphans().map(|()| status)),
        Err(error) => {
            eprintln!("farside: cannot run {}: {error}", command.get_program().display());
            Ok(if error.kind() == ErrorKind::NotFound { 127 } else { 126 })
        }
    }
}

fn announce(options: &Options, environment: &Environment) -> Result<()> {
    let (lenders, capacity, latency) = (options.lenders, show_size(options.capacity), options.latency);
    let mut output = std::io::stdout().lock();
    writeln!(
        output,
        "The playground is ready: {lenders} lenders of {capacity}, {latency:?} away. In another terminal:\n"
    )?;
    writeln!(output, "export {}={}", variables::CLUSTER, environment.cluster)?;
    writeln!(output, "export {}={}", variables::SECRET_FILE, environment.secret_file.display())?;
    writeln!(output, "farside status\nfarside run --local-memory 128MiB -- PROGRAM\n")?;
    Ok(writeln!(output, "The logs lie beside the secret. Ctrl-C stops everything.")?)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn lenders_divide_the_cores_only_if_each_gets_one() {
        let cores = [2, 3, 5, 7, 11];
        let shares: Vec<_> = (0..3).map(|index| own_cores(&cores, index, 3).unwrap()).collect();
        assert!(shares.iter().all(|share| share.count() > 0));
        assert!(cores.iter().all(|&core| shares.iter().filter(|share| share.is_set(core)).count() == 1));
        assert!((0..6).all(|index| own_cores(&cores, index, 6).is_none()));
    }
}
