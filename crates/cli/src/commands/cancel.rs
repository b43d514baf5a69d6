//! `farside cancel`: ends a job from any machine. This only posts the order in the directory; the job's agent sends the signals.
//!
//! A job that has merely lost its lease may still be running, so the notice of its exit is awaited. But in a container the agent
//! dies with the job, and posts none. So it confirms the order first, and then the end of the grace is the end of the job,
//! unless something still shows that it is there.

use std::time::{Duration, Instant};

use anyhow::{Result, bail, ensure};
use farside_cluster::directory::{Cancellation, Directory, Error, JobRecord, LEASE_TIME, printable};
use farside_wire::{JobId, Secret};

use farside_cluster::cluster::{self, ClusterOptions};
use farside_cluster::liveness_probe::{Caller, Presence};
use farside_cluster::{host, jobs, reruns, values};

const POLL_INTERVAL: Duration = Duration::from_millis(200);
/// Beyond the grace, for the agent's own delays.
const KILLING_TIME: Duration = Duration::from_secs(5);

#[derive(clap::Args)]
#[command(after_help = "Examples:\n  farside cancel nightly-join\n  farside cancel --grace 0 5f1c03a97be24d10")]
pub struct Options {
    /// The job's name or id, as `farside status` shows it
    #[arg(value_parser = farside_cluster::directory::whole_name)]
    job: String,
    /// How long the job has after SIGTERM, before it is killed
    #[arg(long, value_name = "TIME", default_value = "30s", value_parser = values::time)]
    grace: Duration,
    /// For a silent job that is known to be dead: take its memory back now
    #[arg(long, conflicts_with = "grace")]
    forget: bool,
    #[command(flatten)]
    cluster: ClusterOptions,
}

pub fn run(options: &Options) -> Result<()> {
    let (directory, secret, wanted) = (options.cluster.directory()?, cluster::secret()?, printable(&options.job));
    let (jobs, silent) = candidates(options, &directory, &secret)?;
    let job = match &jobs[..] {
        [] => bail!("no job is called {wanted}. `farside status` lists the jobs"),
        [job] => job,
        several => {
            let ids: Vec<_> = several.iter().map(|job| format!("{} ({})", job.id, job.owner)).collect();
            bail!("several jobs are called {wanted}. Give one's id: {}", ids.join(", "))
        }
    };
    if options.forget {
        ensure!(silent.contains(&job.id), "{wanted} is alive, as it holds its lease. Cancel it without --forget");
        let look = || jobs::presence(job, &mut Caller::default(), &directory, &secret).map_err(cluster::with_cure);
        // One that has just been killed may still be closing its connections.
        if look()? == Some(Presence::Running) {
            std::thread::sleep(KILLING_TIME);
        }
        match look()? {
            None => bail!("no lender answers, so {wanted} may be alive. `farside doctor` shows why"),
            Some(Presence::Running) => {
                bail!("{wanted} is alive: it has lost only its lease. It is process {} on {}", job.pid, job.host)
            }
            Some(Presence::Stopped) if job.name == wanted => {
                bail!(
                    "{wanted} may still be connected, and only suspended. To take its memory all the same, give its id, {}",
                    job.id
                )
            }
            Some(_) => {}
        }
        reruns::forget(job, &directory, &secret).map_err(cluster::with_cure)?;
        eprintln!("The lenders are taking back the memory of {wanted}.");
        return Ok(());
    }

    let order = Cancellation { by: format!("{}@{}", host::user(), host::name()), grace: options.grace };
    let deadline = Instant::now() + options.grace + 3 * LEASE_TIME;
    directory.cancel_job(job.id, &order).map_err(cluster::with_cure)?;
    ensure!(
        ends_by(deadline, job, &directory, &secret).map_err(cluster::with_cure)?,
        "{wanted} is not known to have ended; the order stands for an hour. Look at process {} on {}. If that is dead, \
         `farside cancel --forget` frees its memory",
        job.pid,
        job.host
    );
    eprintln!("{wanted} has left the cluster.");
    Ok(())
}

/// The jobs that may be meant, and the ids of all that have no lease.
fn candidates(options: &Options, directory: &Directory, secret: &Secret) -> Result<(Vec<JobRecord>, Vec<JobId>)> {
    let wanted = printable(&options.job);
    let is_named = |job: &JobRecord| job.name == wanted || job.id.to_string() == wanted;
    let listed = if options.forget {
        jobs::list_awaiting(is_named, directory, secret)
    } else {
        jobs::list_awaiting_living(&wanted, directory, secret)
    };
    let mut listed = listed.map_err(cluster::with_cure)?;
    // A rerun can wait for a job that is no longer shown. But those must not get in the way of a name.
    if options.forget && !listed.lapsed.iter().any(is_named) {
        listed = jobs::with_dormant(directory).map_err(cluster::with_cure)?;
    }
    let silent: Vec<_> = listed.lapsed.iter().map(|job| job.id).collect();
    let mut jobs = jobs::all(listed);
    jobs.retain(is_named);
    // A dead job stays listed until its room is needed, and must not get in the way of the next night's of that name.
    let is_meant = |job: &JobRecord| silent.contains(&job.id) == options.forget;
    if jobs.iter().any(is_meant) {
        jobs.retain(is_meant);
    }
    Ok((jobs, silent))
}

/// Waits until the job has ended.
fn ends_by(deadline: Instant, job: &JobRecord, directory: &Directory, secret: &Secret) -> Result<bool, Error> {
    let mut killed_at = None::<Instant>;
    let mut caller = Caller::default();
    loop {
        if directory.has_exited(job.id)? {
            return Ok(true);
        }
        let confirmed = directory.confirmed_cancellation(job.id)?;
        killed_at =
            killed_at.into_iter().chain(confirmed.map(|order| Instant::now() + order.grace + KILLING_TIME)).min();
        if killed_at.is_some_and(|at| Instant::now() >= at)
            && directory.jobs()?.leased.iter().all(|it| it.id != job.id)
            && jobs::presence(job, &mut caller, directory, secret)? == Some(Presence::Unknown)
        {
            return reruns::forget(job, directory, secret).map(|()| true);
        } else if Instant::now() >= deadline {
            return Ok(false);
        }
        std::thread::sleep(POLL_INTERVAL);
    }
}
