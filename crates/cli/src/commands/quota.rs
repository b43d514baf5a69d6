//! `farside quota`: bounds what an owner's jobs reserve together. Jobs name their own owner, so it guards only against mistakes.

use std::io::Write;

use anyhow::Result;
use farside_cluster::directory::printable;

use crate::table;
use farside_cluster::cluster::{self, ClusterOptions};
use farside_cluster::jobs;
use farside_cluster::values::{self, show_size};

#[derive(clap::Args)]
#[command(after_help = "Examples:\n  farside quota\n  farside quota alice 2TiB\n  farside quota alice --remove")]
pub struct Options {
    /// Whose quota to change or show [default: show all]
    #[arg(value_parser = farside_cluster::directory::whole_name)]
    owner: Option<String>,
    /// The most that the owner's jobs may --reserve together
    #[arg(value_parser = values::large_size)]
    size: Option<u64>,
    /// Take the quota away
    #[arg(long, requires = "owner", conflicts_with = "size")]
    remove: bool,
    #[command(flatten)]
    cluster: ClusterOptions,
}

pub fn run(options: &Options) -> Result<()> {
    let directory = options.cluster.directory()?;
    if let Some(owner) = options.owner.as_ref().filter(|_| options.remove || options.size.is_some()) {
        directory.set_quota(owner, options.size).map_err(cluster::with_cure)?;
    }
    let quotas = directory.quota_entries().map_err(cluster::with_cure)?;
    let jobs = jobs::all(jobs::list(&directory, &cluster::secret()?)?);
    let shown =
        quotas.into_iter().filter(|(owner, _)| options.owner.as_ref().is_none_or(|wanted| printable(wanted) == *owner));
    let rows = shown.map(|(owner, quota)| {
        let [running, waiting] = [false, true].map(|is_waiting| {
            let own = jobs.iter().filter(|job| job.owner == owner && job.is_waiting == is_waiting);
            show_size(own.map(|job| job.reserved_bytes).sum())
        });
        let quota = quota.inspect_err(|error| eprintln!("farside: {error}")).map_or("?".to_owned(), show_size);
        [owner, quota, running, waiting]
    });
    Ok(write!(std::io::stdout(), "{}", table::render(["OWNER", "QUOTA", "RESERVED", "WAITING"], 1, rows))?)
}
