//! `farside budget`: raises or lowers a running job's `--local-memory`. The order goes through the directory to the job's agent.

use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use farside_cluster::cluster::{self, ClusterOptions};
use farside_cluster::directory::{BudgetAnswer, BudgetOrder, BudgetSize, Directory, JobRecord, LEASE_TIME, printable};
use farside_cluster::values::{self, show_size};
use farside_cluster::{host, jobs};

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
    #[arg(value_parser = parse_size)]
    size: BudgetSize,
    /// Its new --local-memory-max [default: as it is, or none if the budget is lowered]
    #[arg(long, value_name = "SIZE", value_parser = values::size)]
    max: Option<u64>,
    #[command(flatten)]
    cluster: ClusterOptions,
}

fn parse_size(text: &str) -> Result<BudgetSize, String> {
    match text.strip_prefix('+') {
        Some(more) => values::size(more).map(BudgetSize::More),
        None => values::size(text).map(BudgetSize::Exactly),
    }
}

pub fn run(options: &Options) -> Result<()> {
    let directory = options.cluster.directory()?;
    let job = find(&printable(&options.job), &directory)?;
    let bytes = options.size.bytes_from(job.local_memory_bytes);
    let (name, wanted, least_bytes) = (&job.name, show_size(bytes), farside_cache::MIN_BUDGET_BYTES as u64);
    ensure!(bytes >= least_bytes, "{wanted} is too little. A job needs at least {}", show_size(least_bytes));
    ensure!(options.max.is_none_or(|max| max >= bytes), "--max must not be below the budget of {wanted}");

    let by = format!("{}@{}", host::user(), host::name());
    let order = BudgetOrder { id: fastrand::u64(..), by, size: options.size, ceiling_bytes: options.max };
    directory.order_budget(job.id, &order).map_err(cluster::with_cure)?;
    let answer = await_answer(&job, &order, &directory)?;
    let (wanted, granted) = (show_size(answer.wanted_bytes), show_size(answer.granted_bytes));
    ensure!(
        answer.granted_bytes >= answer.wanted_bytes,
        "{name} now has {granted}, as its machine or its cgroup allows no more. Raise that limit for {wanted}"
    );
    ensure!(
        answer.granted_bytes == answer.wanted_bytes,
        "{name} now has {granted}, as it cannot evict enough for {wanted}: stacks, code, pinned memory, small processes and what forked \
         workers share stay local, and a stopped process evicts nothing"
    );
    match answer.ceiling_bytes.filter(|&max| max > answer.granted_bytes) {
        Some(max) => eprintln!("{name} now has {granted} of local memory, and may grow to {}.", show_size(max)),
        None if job.max_local_memory_bytes.is_some() => {
            eprintln!("{name} now has {granted} of local memory, and no longer grows by itself.");
        }
        None => eprintln!("{name} now has {granted} of local memory."),
    }
    if let Some(bytes) = answer.process_bound_bytes {
        eprintln!("But {}.", values::explain_process_bound(bytes));
    }
    Ok(())
}

fn find(wanted: &str, directory: &Directory) -> Result<JobRecord> {
    let mut jobs =
        jobs::list_awaiting_living(wanted, directory, &cluster::secret()?).map_err(cluster::with_cure)?.leased;
    jobs.retain(|job| job.has_started() && (job.name == wanted || job.id.to_string() == wanted));
    if jobs.len() > 1 {
        let ids = Vec::from_iter(jobs.iter().map(|job| format!("{} ({})", job.id, job.owner)));
        bail!("several jobs are called {wanted}. Give one's id: {}", ids.join(", "));
    }
    jobs.pop().with_context(|| format!("no running job is called {wanted}. `farside status` lists the jobs"))
}

/// Waits until the job's entry answers the order. That takes as long as the job goes on evicting, for this order or an earlier one.
fn await_answer(job: &JobRecord, order: &BudgetOrder, directory: &Directory) -> Result<BudgetAnswer> {
    let mut deadline = Instant::now() + ANSWER_TIME;
    while Instant::now() < deadline {
        let jobs = directory.jobs().map_err(cluster::with_cure)?.leased;
        for answer in jobs.into_iter().filter(|it| it.id == job.id).flat_map(|it| it.budget_answers) {
            if answer.is_pending {
                deadline = Instant::now() + ANSWER_TIME;
            } else if answer.order == order.id {
                return Ok(answer);
            }
        }
        ensure!(!directory.has_exited(job.id).map_err(cluster::with_cure)?, "{} has ended", job.name);
        std::thread::sleep(POLL_INTERVAL);
    }
    bail!("{} has not answered. The order stands for an hour", job.name)
}
