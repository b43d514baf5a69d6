//! `farside rehearse`: runs a job all-local, and then in falling budgets on a private cluster, and compares the runs.

mod cluster;
mod curve;
mod forecast;
mod kin;
mod sizes;
mod summary;
mod take;

use std::ffi::OsString;
use std::fs::File;
use std::io::Write;
use std::os::unix::fs::FileTypeExt;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use farside_cache::MIN_BUDGET_BYTES;
use farside_launch::Stats;
use signal_hook::consts::SIGTERM;
use signal_hook::iterator::Signals;

use super::run::stats_file;
use cluster::{Lenders, PrivateCluster};
use curve::{Needs, Point, TARGETS};
use farside_cluster::values::{self, show_size};
use forecast::RealJob;
use summary::Summary;
use take::Take;

/// By default a far run is stopped at this slowdown, but not before that time.
const MAX_SLOWDOWN: f64 = 10.0;
const LEAST_TIME_LIMIT: Duration = Duration::from_secs(60);
/// Children as small as a shell and its tools fit beside any budget.
const HARMLESS_CHILDREN_BYTES: u64 = 32 << 20;
/// The status if a run was stopped or exceeded its budget, after others had passed in larger ones; or if a forecast has no figures.
const EXIT_TOO_SLOW: i32 = 3;

const EXAMPLES: &str = "\
Examples:
  farside rehearse -- ./job.tuned MEDIUM-INPUT
  farside rehearse --local-memory 512MiB --compare scores.csv -- python3 job.py
  farside rehearse --scale 250 --deadline 8h -- python3 job.py MEDIUM-INPUT

The job runs up to seven times, and the lenders take three times the memory that it maps. The exit status is 0 only if
every far run ends in time, succeeds, stays within its budget, and gives the local run's output. It is 3 if all did so
but the last, which was stopped at the time limit or exceeded its budget; if mapped files exceeded one; or if --scale can name no budget.";

#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub struct Options {
    /// Try only this budget [default: the job's code, plus 50% down to 4% of its data]
    #[arg(long, value_name = "SIZE", value_parser = values::size)]
    local_memory: Option<u64>,
    /// Also compare this file, which the job writes. May be repeated
    #[arg(long, value_name = "FILE")]
    compare: Vec<PathBuf>,
    /// Give this file to each run as its standard input [default: none]
    #[arg(long, value_name = "FILE")]
    stdin: Option<PathBuf>,
    /// Keep the last far run's figures in this file, for `farside report`
    #[arg(long, value_name = "FILE")]
    stats: Option<PathBuf>,
    /// Stop any run after this long [default: a far run after ten times the local one, or a minute if that is more]
    #[arg(long, value_name = "TIME", value_parser = values::time)]
    time_limit: Option<Duration>,
    #[command(flatten)]
    real_job: RealJob,
    #[command(flatten)]
    lenders: Lenders,
    /// The program and its arguments
    #[arg(required = true, trailing_var_arg = true)]
    command: Vec<OsString>,
}

/// Returns the exit status.
pub fn run(options: &Options) -> Result<i32> {
    let (name, arguments) = options.command.split_first().context("no program was given")?;
    // What would stop the far run should not have to wait for the local one.
    super::run::program::find(name)?;
    farside_cache::check(options.local_memory.map_or(Ok(MIN_BUDGET_BYTES), usize::try_from)?)?;
    super::run::program::runtime()?;
    farside_cluster::host::check_addresses()?;
    for path in options.compare.iter().chain(&options.stdin) {
        ensure!(!path.is_dir(), "{} is a folder, and --compare and --stdin take only files", path.display());
    }
    end_runs_with_us()?;
    let folder = crate::scratch::folder_in(&std::env::temp_dir(), "farside-rehearsal-")?;
    let input = options.stdin.as_deref().map(|path| rereadable(path, folder.path())).transpose()?;
    let prepare = |path: &PathBuf| {
        stats_file::prepare(path, &Stats::default()).with_context(|| format!("cannot write {}", path.display()))
    };
    // A stream cannot be read back.
    let (stats_path, stats_stream) = match options.stats.as_ref().map(prepare).transpose()? {
        Some((path, None)) => (path, None),
        other => (folder.path().join("stats.json"), other.and_then(|(_, stream)| stream)),
    };
    let record = |label: &str, command: &mut Command, limit| {
        Take::record(command, limit, input.as_deref(), &options.compare, &folder.path().join(label))
    };
    let run_locally = |label| {
        let local = record(label, Command::new(name).args(arguments), options.time_limit)?;
        ensure!(!local.was_stopped, "the job did not end within --time-limit in local memory");
        ensure!(local.status.success(), "the job failed in local memory ({})", local.status);
        Ok(local)
    };

    eprintln!("farside: running the job with all its memory local");
    let local = run_locally("local")?;
    let limit =
        options.time_limit.unwrap_or(LEAST_TIME_LIMIT.max(Duration::from_secs_f64(MAX_SLOWDOWN * local.seconds)));
    let cluster = PrivateCluster::start(&options.lenders, &local)?;
    let (mut points, mut stats, mut reserved_bytes, mut difference) = (Vec::new(), Stats::default(), 0, None);
    let (mut overrun, mut exceeded_by_inputs) = (None, None);
    for budget_bytes in options.local_memory.map_or_else(|| local.needs().budgets(), |bytes| vec![bytes]) {
        eprintln!("farside: running it with {} of local memory", show_size(budget_bytes));
        let (mut command, earlier_bytes) = (cluster.farside(), cluster.moved_bytes()?);
        command.args(["run", &format!("--local-memory={budget_bytes}"), "--stats"]).arg(&stats_path);
        let far = record("far", command.arg("--").args(&options.command), Some(limit))?;
        // Whatever this run has done, what the larger budgets have shown still holds.
        if !far.status.success() && !far.was_stopped {
            if !points.is_empty() {
                print!("{}", Summary { local: &local, points: &points, stats: &stats, reserved_bytes });
            }
            bail!("the job failed on far memory ({}). If an allocation was refused, raise --capacity", far.status);
        }
        if is_exceeded_by_inputs(&far, budget_bytes, local.needs()) {
            exceeded_by_inputs.get_or_insert(budget_bytes);
        } else if let Err(error) = check_budget(&far, budget_bytes) {
            if points.is_empty() {
                return Err(error);
            }
            difference = if far.was_stopped { None } else { local.first_difference(&far)? };
            overrun = Some(error);
            break;
        }
        if !far.was_stopped {
            cluster.await_jobs(far.deadline)?;
        }
        let text = std::fs::read(&stats_path).with_context(|| format!("cannot read {}", stats_path.display()))?;
        stats = serde_json::from_slice(&text).context("cannot understand the far run's statistics")?;
        if !far.was_stopped {
            reserved_bytes = reserved_bytes.max(stats.peak_reserved_bytes).max(cluster.peak_reserved_bytes()?);
            difference = local.first_difference(&far)?;
        }
        let point = Point {
            budget_bytes,
            slowdown: far.seconds / local.seconds,
            was_stopped: far.was_stopped,
            resident_data_bytes: far.sizes.data_bytes,
            moved_bytes: cluster.moved_bytes()?.saturating_sub(earlier_bytes),
        };
        points.push(point);
        if difference.is_some() || point.was_stopped || point.clearly_misses(TARGETS[1]) {
            break;
        }
    }
    drop(cluster);
    if let Some(stream) = stats_stream {
        File::from(stream).write_all(stats.to_json().as_bytes()).context("cannot write to --stats")?;
    }

    print!("{}", Summary { local: &local, points: &points, stats: &stats, reserved_bytes });
    ensure!(
        !points[0].was_stopped,
        "no far run ended in time, so no output was compared. Raise --local-memory or --time-limit"
    );
    let Some(difference) = difference else {
        let forecast = options.real_job.forecast(local.needs(), local.seconds, &points, reserved_bytes);
        if let Some(forecast) = &forecast {
            print!("{forecast}");
        }
        if let Some(budget) = exceeded_by_inputs.map(show_size) {
            println!("\nMapped files took the job over its budget of {budget}. See docs/reference/limits/memory.md.");
        }
        if let Some(stopped) = points.iter().find(|point| point.was_stopped) {
            let budget = show_size(stopped.budget_bytes);
            println!("\nIn {budget} the job did not end in time. In the larger budgets its outputs are the same.");
            return Ok(EXIT_TOO_SLOW);
        }
        if let Some(overrun) = overrun {
            println!("\nIn the last run {overrun}.\nIn the larger budgets its outputs are the same.");
            return Ok(EXIT_TOO_SLOW);
        }
        println!("\nThe outputs are the same.");
        return Ok(if exceeded_by_inputs.is_some() || forecast.is_some_and(|it| !it.has_figures()) {
            EXIT_TOO_SLOW
        } else {
            0
        });
    };
    println!("\nTHE OUTPUTS DIFFER, first at {difference}.");
    eprintln!("farside: running the job locally once more, to see whether it is repeatable");
    let cause = match local.first_difference(&run_locally("local-again")?)? {
        Some(_) => "Two local runs differ too, so the job is not repeatable. Fix its order, and print times to stderr.",
        None => {
            "Two local runs agree. Unless the job prints addresses or has a data race, please report this as a bug."
        }
    };
    println!("{cause}\nAll outputs are kept in {}", folder.keep().display());
    Ok(1)
}

/// A signal may be sent to this process alone. The private cluster ends by itself.
fn end_runs_with_us() -> Result<()> {
    let mut signals = Signals::new([SIGTERM])?;
    std::thread::spawn(move || {
        for signal in &mut signals {
            kin::kill_all();
            let _ = signal_hook::low_level::emulate_default_handler(signal);
        }
    });
    Ok(())
}

/// A mapped file can be read faster than its pages are given back. Such a run is over its budget, but still shows what the job needs.
fn is_exceeded_by_inputs(far: &Take, budget_bytes: u64, needs: Needs) -> bool {
    let peak_bytes = far.peak_bytes.max(far.sizes.total_bytes);
    check_budget(far, budget_bytes).is_err()
        && far.sizes.data_bytes <= budget_bytes
        && peak_bytes <= budget_bytes + needs.input_bytes
}

fn check_budget(far: &Take, budget_bytes: u64) -> Result<()> {
    let sizes = &far.sizes;
    ensure!(
        sizes.childrens_bytes <= HARMLESS_CHILDREN_BYTES || sizes.total_bytes <= budget_bytes,
        "the job exceeded its budget of {}: its child processes took {} of local memory. \
         See docs/reference/limits/processes.md",
        show_size(budget_bytes),
        show_size(sizes.childrens_bytes)
    );
    let peak_bytes = far.peak_bytes.max(sizes.data_bytes.min(sizes.total_bytes));
    ensure!(
        peak_bytes <= budget_bytes,
        "the job exceeded its budget of {}: it took {} of local memory. Its globals, stacks and some mappings cannot be \
         far; see docs/reference/limits/memory.md. Rehearse with a --local-memory that holds them",
        show_size(budget_bytes),
        show_size(peak_bytes)
    );
    Ok(())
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
