//! A rehearsal's private cluster.

use std::io::{BufRead, BufReader};
use std::process::{Child, Command, Stdio};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail};
use serde::de::DeserializeOwned;

use super::take::Take;
use farside_cluster::directory::EndedJob;
use farside_cluster::values::{self, show_size};
use farside_cluster::{host, variables};

const LENDERS: u64 = 4;
/// So much of the heap, on each of them, is room for two copies and for repair.
const CAPACITY_PERCENT: u64 = 72;
/// Arenas reserve memory ahead of need, which matters for a small job.
const EXTRA_HEAP_BYTES: u64 = 96 << 20;

#[derive(clap::Args)]
pub struct Lenders {
    /// The memory of each of the four lenders [default: what the job needs, up to an eighth of this machine's free memory]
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
}

/// What each lender commits at its start, and its capacity.
///
/// Looks at the local run can miss a mapping, so they only spare the far runs the time of committing. Mappings that the job never
/// touched are given room within half of the machine's free memory, whether or not they were seen.
fn sizes_for(local: &Take) -> [u64; 2] {
    let share_of = |heap_bytes| (heap_bytes + EXTRA_HEAP_BYTES) / 100 * CAPACITY_PERCENT;
    let affordable_bytes = host::available_bytes().unwrap_or(u64::MAX) / 2 / LENDERS;
    // The kernel's own peak shows what the looks have missed.
    let missed_bytes = local.needs().data_bytes - local.sizes.data_bytes;
    let seen_bytes = share_of(local.sizes.mapped_bytes + missed_bytes);
    let capacity_bytes = affordable_bytes.max(share_of(local.needs().data_bytes));
    [seen_bytes.min(capacity_bytes), capacity_bytes]
}

/// A playground that lasts until its input is closed, so that it also ends if this process is killed.
pub struct PrivateCluster {
    playground: Child,
    settings: Vec<String>,
}

impl PrivateCluster {
    const VARIABLES: [&str; 2] = [variables::CLUSTER, variables::SECRET_FILE];

    pub fn start(options: &Lenders, local: &Take) -> Result<Self> {
        let [first_bytes, capacity_bytes] = options.capacity.map_or_else(|| sizes_for(local), |bytes| [bytes; 2]);
        eprintln!(
            "farside: starting lenders, which take {} of this machine's memory{}",
            show_size(LENDERS * first_bytes),
            if first_bytes < capacity_bytes { ", or more if the job needs it" } else { "" }
        );
        let mut command = farside_supervisor::os::tools::ourselves();
        command.args(["playground", &format!("--lenders={LENDERS}")]).arg(format!("--capacity={capacity_bytes}"));
        command.arg(format!("--deferred-bytes={}", capacity_bytes - first_bytes));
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

    /// A job lasts as long as a child that it has left behind, and keeps its room meanwhile.
    pub fn await_jobs(&self, deadline: Instant) -> Result<()> {
        loop {
            if self.status::<serde_json::Value>(&[])?["jobs"].as_array().is_none_or(Vec::is_empty)
                || Instant::now() > deadline
            {
                return Ok(());
            }
            std::thread::sleep(Duration::from_millis(100));
        }
    }

    /// The most that any job which has ended had on the lenders. Unlike its `--stats`, this counts steps that outlive its first process.
    pub fn peak_reserved_bytes(&self) -> Result<u64> {
        let jobs: Vec<EndedJob> = self.status(&["--history"])?;
        Ok(jobs.iter().map(|job| job.peak_reserved_bytes).max().unwrap_or(0))
    }

    /// What all jobs so far have read, and one copy of what they have written. Unlike their `--stats`, this counts what forked
    /// children read of their parents' memory, and steps that outlive a first process.
    pub fn moved_bytes(&self) -> Result<u64> {
        let status: serde_json::Value = self.status(&[])?;
        let lenders = status["lenders"].as_array().context("the private cluster has no lenders")?;
        let sum = |key: &str| lenders.iter().filter_map(|lender| lender[key].as_u64()).sum::<u64>();
        Ok(sum("served_bytes") + sum("written_bytes") / 2)
    }

    fn status<T: DeserializeOwned>(&self, options: &[&str]) -> Result<T> {
        let status = self.farside().args(["status", "--json"]).args(options).output()?.stdout;
        serde_json::from_slice(&status).context("the private cluster has failed")
    }

    pub fn farside(&self) -> Command {
        let mut command = farside_supervisor::os::tools::ourselves();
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
