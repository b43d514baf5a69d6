//! `farside budget`: raises or lowers a running job's `--local-memory`. The order goes through the directory to the job's agent.

use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use farside_cluster::cluster::{self, ClusterOptions};
use farside_cluster::directory::{BudgetOrder, Directory, JobRecord, LEASE_TIME, printable};
use farside_cluster::host;
use farside_cluster::values::{self, show_size};

const POLL_INTERVAL: Duration = Duration::from_millis(100);
/// An agent that is heard answers at once. Any other has lost its lease by then.
const ANSWER_TIME: Duration = LEASE_TIME.saturating_mul(3);

const EXAMPLES: &str = "\
Examples:
  farside budget nightly 12GiB
  farside budget nightly +160MiB
  farside budget nightly 4GiB --max 16GiB";

#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub struct Options {
    /// The job's name or id, as `farside status` shows it
    job: String,
    /// Its new --local-memory, or after a `+` what to add to its present one
    #[arg(value_parser = Size::parse)]
    size: Size,
    /// Its new --local-memory-max [default: as it is]
    #[arg(long, value_name = "SIZE", value_parser = values::size)]
    max: Option<u64>,
    #[command(flatten)]
    cluster: ClusterOptions,
}

#[derive(Clone, Copy)]
enum Size {
    Exactly(u64),
    More(u64),
}

impl Size {
    fn parse(text: &str) -> Result<Self, String> {
        match text.strip_prefix('+') {
            Some(more) => values::size(more).map(Self::More),
            None => values::size(text).map(Self::Exactly),
        }
    }
}

pub fn run(options: &Options) -> Result<()> {
    let directory = options.cluster.directory()?;
    let job = find(&printable(&options.job), &directory)?;
    let bytes = match options.size {
        Size::Exactly(bytes) => bytes,
        Size::More(bytes) => job.local_memory_bytes.saturating_add(bytes),
    };
    let (name, wanted, least_bytes) = (&job.name, show_size(bytes), farside_cache::MIN_BUDGET_BYTES as u64);
    ensure!(bytes >= least_bytes, "{wanted} is too little. A job needs at least {}", show_size(least_bytes));
    ensure!(options.max.is_none_or(|max| max >= bytes), "--max must not be below the budget of {wanted}");

    let by = format!("{}@{}", host::user(), host::name());
    let order = BudgetOrder { id: fastrand::u64(..), by, bytes, ceiling_bytes: options.max };
    directory.order_budget(job.id, &order).map_err(cluster::with_cure)?;
    let answer = await_answer(&job, &order, &directory)?;
    let granted = show_size(answer.local_memory_bytes);
    ensure!(
        answer.local_memory_bytes >= bytes,
        "{name} now has {granted}, as its machine or its cgroup allows no more. Raise that limit for {wanted}"
    );
    // Under a ceiling it may have grown again already.
    ensure!(
        answer.local_memory_bytes == bytes || answer.max_local_memory_bytes.is_some(),
        "{name} now has {granted}, as it cannot evict enough for {wanted}: stacks, code and small processes stay local"
    );
    match answer.max_local_memory_bytes.filter(|&max| max > answer.local_memory_bytes) {
        Some(max) => eprintln!("{name} now has {granted} of local memory, and may grow to {}.", show_size(max)),
        None => eprintln!("{name} now has {granted} of local memory."),
    }
    Ok(())
}

fn find(wanted: &str, directory: &Directory) -> Result<JobRecord> {
    let mut jobs = directory.jobs().map_err(cluster::with_cure)?.leased;
    jobs.retain(|job| !job.is_waiting && (job.name == wanted || job.id.to_string() == wanted));
    if jobs.len() > 1 {
        let ids = Vec::from_iter(jobs.iter().map(|job| format!("{} ({})", job.id, job.owner)));
        bail!("several jobs are called {wanted}. Give one's id: {}", ids.join(", "));
    }
    jobs.pop().with_context(|| format!("no running job is called {wanted}. `farside status` lists the jobs"))
}

/// The job's entry, once that names the order.
fn await_answer(job: &JobRecord, order: &BudgetOrder, directory: &Directory) -> Result<JobRecord> {
    let deadline = Instant::now() + ANSWER_TIME;
    while Instant::now() < deadline {
        let mut jobs = directory.jobs().map_err(cluster::with_cure)?.leased.into_iter();
        if let Some(answer) = jobs.find(|it| it.id == job.id && it.budget_order == Some(order.id)) {
            return Ok(answer);
        }
        ensure!(!directory.has_exited(job.id).map_err(cluster::with_cure)?, "{} has ended", job.name);
        std::thread::sleep(POLL_INTERVAL);
    }
    bail!("{} has not answered. The order stands for an hour, unless a later one has replaced it", job.name)
}
