//! `farside rehearse`: runs a job all-local and then on a private cluster, and compares the two runs.

mod summary;
mod take;

use std::ffi::OsString;
use std::fs::File;
use std::io::{BufRead, BufReader};
use std::os::unix::fs::FileTypeExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use farside_cache::MIN_BUDGET_BYTES;
use farside_launch::Stats;

use crate::values::{self, show_size};
use crate::{host, variables};
use take::Take;

/// The share of a job's memory that Farside is designed to keep local.
const LOCAL_PERCENT: u64 = 8;
/// With four lenders of the job's size, there is room for two copies and for repair.
const LENDERS: u64 = 4;
/// Arenas reserve memory ahead of need, which matters for a small job.
const EXTRA_CAPACITY_BYTES: u64 = 128 << 20;

const EXAMPLES: &str = "\
Examples:
  farside rehearse -- ./job.tuned MEDIUM-INPUT
  farside rehearse --local-memory 512MiB --compare scores.csv -- python3 job.py

The job runs twice, or three times if the outputs differ. Choose an input for which it needs at most a fifth of this
machine's memory. The exit status is 0 only if both runs succeed with the same output.";

#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub struct Options {
    /// The budget of the far run [default: 8% of the local run's peak, and at least 48MiB]
    #[arg(long, value_name = "SIZE", value_parser = values::size)]
    local_memory: Option<u64>,
    /// Also compare this file, which the job writes. May be repeated
    #[arg(long, value_name = "FILE")]
    compare: Vec<PathBuf>,
    /// Give this file to each run as its standard input [default: none]
    #[arg(long, value_name = "FILE")]
    stdin: Option<PathBuf>,
    /// Keep the far run's figures in this file, for `farside report`
    #[arg(long, value_name = "FILE")]
    stats: Option<PathBuf>,
    /// The memory of each of the four lenders [default: the most that the local run had mapped, plus 128MiB]
    #[arg(long, value_name = "SIZE", value_parser = values::size)]
    capacity: Option<u64>,
    /// Added to each round trip
    #[arg(long, value_name = "TIME", default_value = "20us", value_parser = values::time)]
    latency: Duration,
    /// Limit the job's link to the lenders, each way: 10Gbit/s, 500MiB/s
    // It shows whether a job's own link would set its pace: at 25 Gbit/s `rollup` took 5.1 s, against 4.5 s with no
    // limit. Off by default because it only slows the job, and no rate suits every site. Turn it on, with the real
    // link's rate, to foresee a job's time. See journal/scale-sixteen-threads.md and journal/store-packed-replies.md.
    #[arg(long, value_name = "RATE", value_parser = values::rate)]
    job_bandwidth: Option<u64>,
    /// The program and its arguments
    #[arg(required = true, trailing_var_arg = true)]
    command: Vec<OsString>,
}

/// Returns the exit status.
pub fn run(options: &Options) -> Result<i32> {
    let (name, arguments) = options.command.split_first().context("no program was given")?;
    // What would stop the far run should not have to wait for the local one.
    crate::run::program::find(name)?;
    farside_cache::check(options.local_memory.map_or(Ok(MIN_BUDGET_BYTES), usize::try_from)?)?;
    let folder = crate::scratch::folder_in(&std::env::temp_dir(), "farside-rehearsal-")?;
    let input = options.stdin.as_deref().map(|path| rereadable(path, folder.path())).transpose()?;
    let record = |label: &str, command: &mut Command| {
        Take::record(command, input.as_deref(), &options.compare, &folder.path().join(label))
    };

    eprintln!("farside: running the job with all its memory local");
    let local = record("local", Command::new(name).args(arguments))?;
    ensure!(local.status.success(), "the job failed in local memory ({}), so it was not run far", local.status);

    let budget_bytes =
        options.local_memory.unwrap_or((local.peak_bytes * LOCAL_PERCENT / 100).max(MIN_BUDGET_BYTES as u64));
    let cluster = PrivateCluster::start(options, options.capacity.unwrap_or_else(|| capacity_for(&local)))?;
    eprintln!("farside: running it again with {} of local memory", show_size(budget_bytes));
    let stats_path = options.stats.clone().unwrap_or_else(|| folder.path().join("stats.json"));
    let mut command = cluster.farside();
    command.args(["run", &format!("--local-memory={budget_bytes}"), "--stats"]).arg(&stats_path);
    let far = record("far", command.arg("--").args(&options.command))?;
    drop(cluster);
    ensure!(
        far.status.success(),
        "the job failed on far memory ({}). If an allocation was refused, raise --capacity",
        far.status
    );

    let stats = std::fs::read(&stats_path).with_context(|| format!("cannot read {}", stats_path.display()))?;
    let stats: Stats = serde_json::from_slice(&stats).context("cannot understand the far run's statistics")?;
    print!("{}", summary::render(&local, &far, &stats)?);
    let Some(difference) = local.first_difference(&far)? else {
        println!("\nThe outputs are the same.");
        return Ok(0);
    };
    println!("\nTHE OUTPUTS DIFFER, first at {difference}.");
    eprintln!("farside: running the job locally once more, to see whether it is repeatable");
    let cause = match local.first_difference(&record("local-again", Command::new(name).args(arguments))?)? {
        Some(_) => "Two local runs differ too, so the job is not repeatable. Fix its order, and print times to stderr.",
        None => {
            "Two local runs agree. Unless the job prints addresses or has a data race, please report this as a bug."
        }
    };
    println!("{cause}\nAll outputs are kept in {}", folder.keep().display());
    Ok(1)
}

/// The `input` itself; or a copy in `folder` if it is a pipe, which the first run would empty.
fn rereadable(input: &Path, folder: &Path) -> Result<PathBuf> {
    if !input.metadata().is_ok_and(|metadata| metadata.file_type().is_fifo()) {
        return Ok(input.to_owned());
    }
    let copy = folder.join("stdin");
    let copying = || std::io::copy(&mut File::open(input)?, &mut File::create(&copy)?);
    copying().with_context(|| format!("cannot copy {}", input.display()))?;
    Ok(copy)
}

/// Each lender's memory. Mappings that the job never touched are given room only within half of the machine's free memory.
fn capacity_for(local: &Take) -> u64 {
    let affordable_bytes = host::available_bytes().unwrap_or(u64::MAX) / 2 / LENDERS;
    local.mapped_bytes.min(affordable_bytes).max(local.peak_bytes) + EXTRA_CAPACITY_BYTES
}

/// A playground that lasts until its input is closed, so that it also ends if this process is killed.
struct PrivateCluster {
    playground: Child,
    settings: Vec<String>,
}

impl PrivateCluster {
    const VARIABLES: [&str; 2] = [variables::CLUSTER, variables::SECRET_FILE];

    fn start(options: &Options, capacity_bytes: u64) -> Result<Self> {
        let mut command = crate::tools::ourselves();
        command.args(["playground", &format!("--lenders={LENDERS}")]).arg(format!("--capacity={capacity_bytes}"));
        command.arg(format!("--latency={}ns", options.latency.as_nanos()));
        command.args(options.job_bandwidth.map(|rate| format!("--job-bandwidth={rate}")));
        command.args(["--", "sh", "-c", r#"printenv "$@"; read -r _"#, "sh"]).args(Self::VARIABLES);
        let mut playground = command.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn()?;
        let output = BufReader::new(playground.stdout.take().context("the playground has no output")?);
        let cluster = Self { playground, settings: output.lines().map_while(Result::ok).take(2).collect() };
        if cluster.settings.len() < Self::VARIABLES.len() {
            bail!("the private cluster did not start. If memory is short, rehearse with a smaller input");
        }
        Ok(cluster)
    }

    fn farside(&self) -> Command {
        let mut command = crate::tools::ourselves();
        for name in [variables::ETCD_CA_FILE, variables::ETCD_CERT_FILE, variables::ETCD_KEY_FILE] {
            command.env_remove(name);
        }
        command.envs(Self::VARIABLES.iter().zip(&self.settings));
        command
    }
}

impl Drop for PrivateCluster {
    fn drop(&mut self) {
        // Waiting closes its input first.
        let _ = self.playground.wait();
    }
}
