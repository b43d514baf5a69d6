//! `farside resize`: changes a running lender's capacity. This sees to the reservations, posts the order in the directory, and watches.

use std::net::SocketAddr;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use farside_lender::Report;
use farside_wire::{SLAB_UNIT_BYTES, SilentJobs};

use farside_cluster::admission::reservations;
use farside_cluster::cluster::{self, ClusterOptions};
use farside_cluster::values::{self, show_size};

const POLL_INTERVAL: Duration = Duration::from_millis(200);

#[derive(clap::Args)]
#[command(after_help = "Example:\n  farside resize lender7:7400 32GiB")]
pub struct Options {
    /// The lender, as `farside status` shows it
    #[arg(value_parser = values::address)]
    address: SocketAddr,
    /// Its new capacity, up to the --capacity that it was started with
    #[arg(value_parser = values::size)]
    capacity: u64,
    /// Give up when nothing has changed for this long; the order stands
    #[arg(long, value_name = "TIME", default_value = "2min", value_parser = values::time)]
    patience: Duration,
    #[command(flatten)]
    cluster: ClusterOptions,
}

pub fn run(options: &Options) -> Result<()> {
    let (directory, secret, address) = (options.cluster.directory()?, cluster::secret()?, options.address);
    let roster = directory.roster().map_err(cluster::with_cure)?;
    let record = roster.iter().find(|record| record.member.address == address);
    let record =
        record.with_context(|| format!("the cluster has no lender at {address}. `farside status` lists them"))?;
    let wanted_bytes = options.capacity / SLAB_UNIT_BYTES * SLAB_UNIT_BYTES;
    ensure!(
        wanted_bytes > 0 || options.capacity == 0,
        "{} would empty {address}. Give a unit, as in 32GiB; or 0, if you mean that",
        show_size(options.capacity)
    );
    let (wanted, most) = (show_size(wanted_bytes), show_size(record.max_capacity_bytes));
    ensure!(
        wanted_bytes <= record.max_capacity_bytes,
        "{address} was started with {most}, and cannot lend more. Restart it with --capacity {wanted}"
    );
    loop {
        // Orders that are given together must not each count on the other's memory.
        let revision = directory.revision().map_err(cluster::with_cure)?;
        if reservations::protect(&record.member, wanted_bytes, &directory, &secret)?
            && directory.begin_resize(record.member.id, wanted_bytes, revision)?
        {
            break;
        }
        std::thread::sleep(POLL_INTERVAL.mul_f64(fastrand::f64()));
    }

    let (mut last_bytes, mut changed) = (u64::MAX, Instant::now());
    loop {
        let report =
            cluster::query_patiently(&record.member, &secret, options.patience.saturating_sub(changed.elapsed()));
        let Report { counters, silent, .. } = report.with_context(|| format!("cannot ask {address}"))?;
        if counters.capacity_bytes == wanted_bytes && counters.committed_bytes <= wanted_bytes {
            eprintln!("{address} lends {wanted}.");
            return Ok(());
        }
        if std::mem::replace(&mut last_bytes, counters.committed_bytes) != last_bytes {
            changed = Instant::now();
        }
        let silent = SilentJobs(silent.iter().map(ToString::to_string).collect());
        let cause = match counters.capacity_bytes > wanted_bytes {
            true => {
                &format!("It keeps data for which no other lender in reach has room. Add a lender or end a job{silent}")
            }
            false => "Its machine cannot spare more",
        };
        let lent = show_size(counters.capacity_bytes);
        ensure!(changed.elapsed() < options.patience, "{address} still lends {lent}, and goes on trying. {cause}");
        std::thread::sleep(POLL_INTERVAL);
    }
}
