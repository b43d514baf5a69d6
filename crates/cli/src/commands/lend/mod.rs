//! `farside lend`: a lender, listed in the directory, that takes back the memory of jobs that have gone.

mod goodbyes;
mod presence;
mod pressure;
mod readiness;
mod reclaim;
mod restart;
mod sizing;
mod workers;

use std::collections::BTreeMap;
use std::io::IsTerminal;
use std::net::SocketAddr;
use std::num::NonZeroUsize;
use std::path::PathBuf;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, PoisonError, mpsc};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use clap::builder::BoolishValueParser;
use farside_cluster::directory::{Directory, JobState, LenderRecord};
use farside_lender::{Config, JobBandwidth, Lender, caretaker};
use farside_wire::{JobId, LONGEST_RESTART, Member, SLAB_UNIT_BYTES, Secret};
use signal_hook::consts::{SIGINT, SIGTERM};
use signal_hook::iterator::Signals;
use tracing::level_filters::LevelFilter;
use tracing_subscriber::filter::Targets;
use tracing_subscriber::prelude::*;

use farside_cluster::cluster::{self, ClusterOptions};
use farside_cluster::liveness_probe::Calls;
use farside_cluster::monitoring::health;
use farside_cluster::monitoring::metrics::{self, LenderMetrics};
use farside_cluster::values::{self, show_size};
use farside_cluster::{host, variables};
use goodbyes::Goodbyes;
use presence::{Occupant, Presence};
use readiness::Readiness;
use reclaim::{Reason, Reclaimer, Signs, Sweep};
use restart::Restart;
use sizing::{Limits, Sizing, Stage, Warnings};

const STOP_SIGNALS: [i32; 2] = [SIGINT, SIGTERM];
/// The longest time between two looks at the jobs, the signals and the machine's memory.
const SWEEP_INTERVAL: Duration = Duration::from_millis(200);
/// A sweep goes through every job, so beyond forty of them the sweeps are further apart, up to a limit.
const SWEEP_INTERVAL_PER_JOB: Duration = Duration::from_millis(5);
const LONGEST_SWEEP_INTERVAL: Duration = Duration::from_secs(1);

/// Unless told otherwise, a lender leaves its machine one part in this many.
const KEEP_FREE_DIVISOR: u64 = 32;

/// The smallest slab, and the slack to repair another.
const MIN_CAPACITY_BYTES: u64 = 2 * SLAB_UNIT_BYTES;

const STAYING: &str = "staying past --stop-timeout: it may have the last copy of a job's data, as no lender that it reaches will keep another. \
                       Add a lender or end the job. SIGINT or a second SIGTERM stops it regardless";

const UNKNOWN_MACHINE: &str = "this container has a boot id of its own, so its machine is unknown, and could get both copies of a slab. \
                               Give --host with that machine's name to all of its lenders";

const EXAMPLES: &str = "\
Example:
  export FARSIDE_SECRET_FILE=/etc/farside/secret
  farside lend --capacity 64GiB --listen 0.0.0.0:7400 --advertise lender7:7400 --cluster etcd1:2379,etcd2:2379,etcd3:2379

On SIGTERM it waits until its copies have moved to other lenders. SIGINT, or a second SIGTERM, stops it at once.
If it stops with copies unmoved, it exits with status 1, and they are made again from the other copies.";

#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub struct Options {
    /// The memory to commit and lend. That includes the room which it keeps free to repair other lenders' copies
    #[arg(long, value_name = "SIZE", value_parser = values::size)]
    capacity: u64,
    /// Give memory back while the machine or the cgroup has less than this to spare; 0 never does [default: 1/32 of all]
    #[arg(long, value_name = "SIZE", value_parser = values::large_size)]
    keep_free: Option<u64>,
    /// Commit this much of the capacity only as it is granted
    // A rehearsal then needs no exact measure of its job. Off by default because committing holds requests up, and the
    // machine may by then have no memory. See journal/bugs/rehearse-fails-on-plain-numpy.md.
    #[arg(long, hide = true, default_value_t = 0)]
    deferred_bytes: u64,
    /// For tests: read this instead of the kernel's file
    #[arg(long, hide = true, default_value = host::MEMINFO)]
    meminfo: PathBuf,
    /// How long to wait after SIGTERM for its copies to move to other lenders. It stays on while it may have a last copy
    #[arg(long, value_name = "TIME", default_value = "80s", value_parser = values::time)]
    stop_timeout: Duration,
    /// Where to listen; port 0 takes a free one
    #[arg(long, value_name = "ADDRESS", default_value = "127.0.0.1:7400", value_parser = values::address)]
    listen: SocketAddr,
    /// Where jobs and other lenders reach this one [default: where it listens]
    #[arg(long, value_name = "ADDRESS", value_parser = values::public_address)]
    advertise: Option<SocketAddr>,
    #[command(flatten)]
    cluster: ClusterOptions,
    /// Encrypt every connection to this lender, or with --tls=false none. Callers follow by themselves, and the secret serves
    /// as the certificate [default: true, unless it is reached only over loopback]
    // It keeps the heap secret and whole on the network; that gain has no figure. Off by default on loopback, where only root
    // can listen in, because `join`, `rollup` and `pagerank` took 10%, 46% and 31% longer with it, and its tunnels take 3 to
    // 5 MiB of a job's budget. Turn it on there to see what it costs a job. See journal/transport-tls.md.
    #[arg(
        long,
        env = variables::TLS,
        value_name = "BOOL",
        num_args = 0..=1,
        default_missing_value = "true",
        value_parser = values::Visible(BoolishValueParser::new())
    )]
    tls: Option<bool>,
    /// Its machine; a slab's two copies never share one [default: known by the kernel's boot id, which containers share]
    #[arg(long, value_name = "NAME", value_parser = values::host)]
    host: Option<String>,
    /// Its rack or zone: hosts that may fail together. A slab's two copies go to different racks while those have room
    #[arg(long, env = variables::RACK, value_name = "NAME", value_parser = values::rack)]
    rack: Option<String>,
    /// Threads that serve requests [default: one a core, up to 8, as far as memory is left for their buffers]
    #[arg(long, value_name = "COUNT", value_parser = values::count)]
    threads: Option<NonZeroUsize>,
    /// How long a job may have neither a lease nor a connection, and not be found suspended, before its memory goes to whoever lacks room
    #[arg(long, value_name = "TIME", default_value = "1h", value_parser = values::time)]
    job_grace: Duration,
    /// For tests that stop a job to keep its copies where they are: wait this long before acting for a silent job
    #[arg(long, hide = true, value_parser = values::time)]
    job_silence: Option<Duration>,
    /// Add this to each round trip, to stand in for a network
    // With it, times taken on one machine include a network's round trip; how much truer that makes them was not
    // measured. Off by default because a real network has a delay of its own. Turn it on only for trials over loopback,
    // as the playground does with 20 µs. See journal/store-data-path.md.
    #[arg(long, value_name = "TIME", default_value = "0", value_parser = values::time)]
    latency: Duration,
    /// Limit the traffic each way, to stand in for a link: 10Gbit/s, 500MiB/s
    // It shows on one machine how jobs share a full link; that gain was not measured. Off by default because it only
    // slows a lender. Turn it on to try a slow or crowded link. See journal/store-credits-and-balancing.md.
    #[arg(long, value_name = "RATE", value_parser = values::rate)]
    bandwidth: Option<u64>,
    /// The playground's --job-bandwidth
    // Off by default, and only for the playground to turn on: its option says what this gains. See
    // journal/scale-sixteen-threads.md.
    #[arg(long, hide = true, value_parser = values::rate, requires = "job_links")]
    job_bandwidth: Option<u64>,
    /// The file through which the playground's lenders share that limit
    #[arg(long, hide = true)]
    job_links: Option<PathBuf>,
    /// Serve Prometheus metrics at http://ADDRESS/metrics, and checks at /health and /ready
    // It lets Prometheus and the rules of deploy/alerts.yml watch a lender; neither gain nor cost was measured. Off by
    // default because the port answers anyone, without the secret. Turn it on where the cluster is monitored, at an
    // address that strangers cannot reach. See journal/bugs/metrics-request-kills-lender.md.
    #[arg(long, value_name = "ADDRESS", value_parser = values::address)]
    metrics: Option<SocketAddr>,
    /// How much to log: off, error, warn, info, debug or trace
    #[arg(long, value_name = "LEVEL", default_value = "info", env = variables::LOG, value_parser = values::Visible(str::parse::<LevelFilter>))]
    log: LevelFilter,
    /// Log one JSON object a line
    // Programs can read such a log; nothing was measured, and the journal has no entry on it. Off by default because
    // people read plain lines more easily. Turn it on if the log goes to a collector.
    #[arg(long)]
    log_json: bool,
}

impl Options {
    /// A loopback port with another public address is behind a forwarder, whose callers cross a network too.
    fn is_on_a_network(&self) -> bool {
        let is_loopback = |address: SocketAddr| address.ip().to_canonical().is_loopback();
        !(is_loopback(self.listen) && self.advertise.is_none_or(is_loopback))
    }

    fn uses_tls(&self) -> bool {
        self.tls.unwrap_or(self.is_on_a_network())
    }
}

pub fn run(options: &Options) -> Result<()> {
    // Until it has joined it holds nothing, and may end at once. A container's first process gets only the signals that it handles.
    let is_starting = Arc::new(AtomicBool::new(true));
    for signal in STOP_SIGNALS {
        signal_hook::flag::register_conditional_shutdown(signal, 128 + signal, Arc::clone(&is_starting))?;
    }
    let (directory, secret) = (options.cluster.directory()?, cluster::secret()?);
    check_capacity(options.capacity, 1)?;
    let (asked, limit_bytes) = (options.threads.map(NonZeroUsize::get), workers::limit_bytes(&options.meminfo));
    let workers = workers::fit(options.capacity, limit_bytes, asked, farside_lender::default_workers())?;
    let listen = options.listen;
    ensure!(
        !options.advertise.unwrap_or(listen).ip().is_unspecified(),
        "jobs cannot connect to {listen}. Add --advertise with an address of this machine that they can reach"
    );
    let (host, hostname) = match &options.host {
        Some(host) => (host.clone(), None),
        None => (host::boot_name().context("give --host, as the machine is unknown")?, Some(host::name())),
    };
    start_logging(options)?;
    if options.host.is_none() && host::is_boot_id_covered() {
        ensure!(!options.is_on_a_network(), "{UNKNOWN_MACHINE}");
        // Lenders on loopback share a machine whatever they are called, so this can only be a trial.
        tracing::warn!("{UNKNOWN_MACHINE}");
    }

    let job_bandwidth = options.job_bandwidth.zip(options.job_links.clone());
    let config = Config {
        listen,
        tls: options.uses_tls(),
        latency: options.latency,
        bandwidth_bytes_per_s: options.bandwidth,
        job_bandwidth: job_bandwidth.map(|(bytes_per_s, file)| JobBandwidth { bytes_per_s, file }),
        deferred_bytes: options.deferred_bytes,
        workers: workers.count,
        buffer_bytes: workers.buffer_bytes,
        job_silence: options.job_silence.unwrap_or(caretaker::SILENCE),
        ..Config::new(options.capacity, secret.clone())
    };
    let lending = || format!("cannot lend {} at {listen}", show_size(options.capacity));
    tracing::info!(bytes = options.capacity, "committing the memory");
    let lender = Arc::new(farside_lender::start(config).with_context(lending)?);
    tracing::info!(address = %lender.address(), tls = options.uses_tls(), "listening");
    let warnings = Warnings::new(vec!["it has not joined the directory yet".to_owned()].into());
    let member = lender.member(&host);
    let readiness = Readiness::default();
    if let Some(address) = options.metrics {
        let (own_address, lender, warnings) = (lender.address(), Arc::clone(&lender), Arc::clone(&warnings));
        let (id, host, secret) = (lender.id(), member.host.clone(), secret.clone());
        let check = move || match farside_lender::query(id, own_address, &secret, cluster::QUERY_TIMEOUT) {
            Ok(_) => health::Health::Serving(warnings.lock().unwrap_or_else(PoisonError::into_inner).clone()),
            Err(error) => health::Health::Failing(format!("the lender does not answer at {own_address}: {error}")),
        };
        let sample = move || Some(LenderMetrics { counters: lender.counters(), host: host.clone() });
        let readiness = readiness.clone();
        let address = metrics::serve(address, sample, check, move || Some(readiness.is_reached()))?.address;
        tracing::info!(%address, "serving metrics");
    }

    let address = options.advertise.unwrap_or(member.address);
    let member = Member { address, hostname, rack: options.rack.clone(), ..member };
    let record =
        LenderRecord { member: member.clone(), pid: std::process::id(), max_capacity_bytes: member.capacity_bytes };
    if member.address != lender.address() {
        await_address(&member, &secret);
    }
    let registration = await_directory(|| {
        // It only spares a rerun a wait, and the next call fails too if etcd is down.
        let _ = farside_cluster::reruns::succeed(&member, &directory);
        directory.register_lender(&record)
    });
    let signals = Signals::new(STOP_SIGNALS)?;
    is_starting.store(false, Ordering::SeqCst);
    if options.metrics.is_some() {
        readiness.watch(member.id, options.cluster.directory()?, cluster::secret()?);
    }
    let (own_directory, own_secret) = (options.cluster.directory()?, secret.clone());
    let (resized, resizes) = mpsc::sync_channel(1);
    std::thread::spawn(move || {
        for () in std::iter::once(()).chain(resizes) {
            farside_cluster::admission::upkeep::restore_for_silent_jobs(&own_directory, &own_secret);
        }
    });
    let (own_directory, own_lender) = (options.cluster.directory()?, Arc::downgrade(&lender));
    std::thread::spawn(move || {
        while let Some(lender) = own_lender.upgrade() {
            let _ = farside_cluster::reruns::relay_pleas(&lender, &own_directory);
            drop(lender);
            std::thread::sleep(SWEEP_INTERVAL);
        }
    });
    tracing::info!(id = %member.id, address = %member.address, capacity_bytes = member.capacity_bytes, "lending");
    let keep_free_bytes = options.keep_free.unwrap_or(host::memory_limit_bytes().unwrap_or(0) / KEEP_FREE_DIVISOR);
    let limits = Limits { capacity_bytes: member.capacity_bytes, keep_free_bytes, meminfo: options.meminfo.clone() };
    let sizing = Sizing::new(limits, directory.watch_orders(member.id), registration, record.clone(), warnings);
    let was_forced =
        serve(&lender, sizing, Presence::new(member.clone(), secret.clone()), &directory, signals, &resized, options);

    if !was_forced {
        // Without the note, only the processes that have seen this lender stop wait for its successor.
        let _ = directory.note_stop(&member);
    }
    let used_bytes = lender.counters().used_bytes;
    if used_bytes > 0 && !was_forced {
        // It is about to count as a lost host. With an earlier one, a suspended job's data would be in doubt for good.
        let _ = farside_cluster::risks::account_for_replaced_lenders(&directory, &secret);
    }
    ensure!(
        used_bytes == 0,
        "stopped before it is empty, with {} of copies unmoved. Stop no other lender until `farside status` says that nothing awaits repair",
        show_size(used_bytes)
    );
    // Without it, a rerun of a silent job whose witness this was waits for another lender on this host.
    let _ = farside_cluster::reruns::say_farewell(&lender, &member, &directory);
    // Without the note, a job that needs this lender is refused and not kept waiting.
    let _ = directory.note_departure(&record);
    directory.forget_lender(&member).unwrap_or_else(|error| tracing::warn!(%error, "still listed"));
    // Otherwise the next status that finds nothing at risk does it.
    let _ = directory.strike_off(member.id);
    farside_cluster::admission::upkeep::restore_for_silent_jobs(&directory, &secret);
    tracing::info!("stopped");
    Ok(())
}

/// Refuses to start `count` lenders of this size if the kernel would have to kill something for them.
pub fn check_capacity(each_bytes: u64, count: usize) -> Result<()> {
    let least = show_size(MIN_CAPACITY_BYTES);
    ensure!(
        each_bytes >= MIN_CAPACITY_BYTES,
        "a --capacity of {} is too small: give at least {least}",
        show_size(each_bytes)
    );
    let (total_bytes, available_bytes) =
        (each_bytes.saturating_mul(count as u64), host::available_bytes().unwrap_or(u64::MAX));
    ensure!(
        total_bytes <= available_bytes,
        "cannot lend {}: lenders commit their memory at the start, and only {} is available. Lower --capacity",
        show_size(total_bytes),
        show_size(available_bytes),
    );
    Ok(())
}

/// Posts each line, so that a standard error which takes nothing holds up no worker.
struct Log;

impl std::io::Write for Log {
    fn write(&mut self, line: &[u8]) -> std::io::Result<usize> {
        farside_shelter::post(String::from_utf8_lossy(line).into_owned());
        Ok(line.len())
    }

    fn flush(&mut self) -> std::io::Result<()> {
        Ok(())
    }
}

fn start_logging(options: &Options) -> Result<()> {
    farside_shelter::start_posting()?;
    let ours = Targets::new().with_target("farside", options.log).with_default(options.log.min(LevelFilter::WARN));
    let layer = tracing_subscriber::fmt::layer().with_writer(|| Log).with_ansi(std::io::stderr().is_terminal());
    let layer =
        if options.log_json { layer.json().flatten_event(true).boxed() } else { layer.with_target(false).boxed() };
    tracing_subscriber::registry().with(layer).with(ours).init();
    Ok(())
}

/// To register would put the lender that answers there out of the list. It may be a predecessor that is about to stop.
fn await_address(member: &Member, secret: &Secret) {
    let mut pause = Duration::from_millis(250);
    while presence::occupant(member, secret) == Occupant::Another {
        tracing::error!(address = %member.address, "not joining while another lender answers at this one's --advertise");
        std::thread::sleep(pause);
        pause = (2 * pause).min(Duration::from_secs(5));
    }
}

/// Waits for etcd as long as it takes: machines boot in any order.
fn await_directory<T>(call: impl Fn() -> Result<T, farside_cluster::directory::Error>) -> T {
    let mut pause = Duration::from_millis(250);
    loop {
        match call() {
            Ok(answer) => return answer,
            Err(error) => tracing::warn!(%error, "waiting for the directory; check --cluster if this goes on"),
        }
        std::thread::sleep(pause);
        pause = (2 * pause).min(Duration::from_secs(5));
    }
}

/// Returns when it is time to stop: true if a signal has cut its drain short. The lease is no longer renewed then. `resized` hears when etcd has a new size of this lender.
fn serve(
    lender: &Lender,
    mut sizing: Sizing,
    mut presence: Presence,
    directory: &Directory,
    mut signals: Signals,
    resized: &mpsc::SyncSender<()>,
    options: &Options,
) -> bool {
    let (mut watch, mut members) = (directory.watch_jobs(), directory.watch_members(Vec::new()));
    let (mut reclaimer, mut deadline) = (Reclaimer::new(options.job_grace), None);
    let mut holder_keeper = directory.holder_keeper(&members);
    let mut calls = Calls::new(options.job_grace);
    let mut agents = BTreeMap::<JobId, SocketAddr>::new();
    let (mut turn, mut goodbyes) = (0, Goodbyes::default());
    let (mut last_listed, mut absentees, mut is_staying) = (Vec::new(), Vec::new(), false);
    let mut restart = Restart::default();
    loop {
        for signal in signals.pending() {
            if signal == SIGINT || deadline.replace(Instant::now() + options.stop_timeout).is_some() {
                return true;
            }
            directory.set_deadline(deadline);
            lender.announce_stop();
            tracing::info!(timeout = ?options.stop_timeout, "draining before it stops");
        }
        let states = watch.states(lender.jobs());
        let interval = SWEEP_INTERVAL_PER_JOB.saturating_mul(states.len().try_into().unwrap_or(u32::MAX));
        // An agent may have been replaced. Reading every job's entry each time would cost a large cluster too much.
        let reread = fastrand::choice(states.keys());
        let agent = |job| {
            let known = agents.get(job).copied();
            let listed = (known.is_none() || reread == Some(job)).then(|| watch.agent_address(*job)).flatten();
            Some((*job, listed.or(known)?))
        };
        agents = states.keys().filter_map(agent).collect();
        let unleased = agents.iter().filter(|(job, _)| matches!(states[job], JobState::Lapsed | JobState::Unknown));
        let living = calls.living(unleased.map(|(&job, &address)| (job, address)), Instant::now());
        // Each further call would stay in a stopped agent's queue, and a full queue looks like a dead job's port.
        let running = agents.iter().filter(|&(&job, _)| !calls.is_left_waiting(job));
        lender.set_agents(running.map(|(_, &address)| address).collect());
        let holders = lender.holders();
        let jobs = states.into_iter().map(|(job, state)| {
            // Such a job would hold its lease, if it could.
            let state = if living.contains(&job) { JobState::Running } else { state };
            let (has_said_goodbye, holds_memory) = (lender.has_said_goodbye(job), holders.contains(&job));
            (job, Signs { state, has_said_goodbye, holds_memory, is_connected: lender.is_connected(job) })
        });
        let Sweep { gone, abandoned } = reclaimer.sweep(jobs, Instant::now());
        lender.set_abandoned(abandoned);
        for (job, reason) in gone {
            let bytes = if reason == Reason::HoldsNothing { lender.reclaim(job) } else { lender.end(job) };
            tracing::info!(%job, bytes, ?reason, "took a job's memory back");
            if reason == Reason::SaidGoodbye {
                goodbyes.add(job, agents.get(&job).copied());
            }
        }
        for job in goodbyes.unannounced(turn, &watch) {
            directory.announce_exit_later(job);
        }
        holder_keeper.keep(|other| watch.has_left_empty(other));
        watch.keep_listed(&lender.jobs().into_iter().collect());
        for (job, fate) in watch.take_ends() {
            lender.with_book(|book| book.note_end(job, fate));
        }
        let news = members.news().map(<[_]>::to_vec);
        if news.is_some() {
            absentees = members.absentees();
        }
        lender.set_absentees(absentees.iter().map(|it| (it.clone(), sizing.orders_for(it.id))));
        if let Some(listed) = news {
            turn = listed.iter().filter(|member| member.id < lender.id()).count();
            lender.set_members(listed.clone());
            if !listed.is_empty() {
                let size = |all: &[Member]| all.iter().find(|it| it.id == lender.id()).map(|it| it.capacity_bytes);
                if deadline.is_none() && size(&last_listed).zip(size(&listed)).is_some_and(|(old, new)| old != new) {
                    // If it is full, a turn is due anyway.
                    let _ = resized.try_send(());
                }
                last_listed = listed;
            }
        }
        let counters = lender.counters();
        let stage = match deadline {
            None => Stage::Lending,
            Some(deadline) if Instant::now() + options.stop_timeout / 2 >= deadline => Stage::Leaving,
            Some(_) if counters.used_bytes + counters.slack_bytes == 0 => Stage::Leaving,
            Some(_) => Stage::Draining,
        };
        // An entry that is about to be deleted must not be written again behind the deletion.
        if (stage == Stage::Lending || counters.used_bytes > 0) && presence.is_lost(&members) {
            tracing::warn!("its entry in etcd was deleted or replaced; writing it again");
            sizing.list_again();
        }
        let is_empty = sizing.adjust(lender, stage).capacity_bytes == 0;
        if deadline.is_some() {
            restart.observe(&last_listed);
        }
        // A drain keeps two copies, so it comes first. If it has no room, only this lender's successor will bring any.
        if restart.is_under_way() && sizing.was_stuck() {
            lender.expect_successor();
        }
        if deadline.is_some_and(|deadline| is_empty || Instant::now() >= deadline) {
            let bytes @ 1.. = lender.last_copy_bytes(if is_empty { &[] } else { &last_listed }) else { return false };
            if !std::mem::replace(&mut is_staying, true) {
                tracing::error!(bytes, "{STAYING}");
            }
            if deadline.is_some_and(|deadline| deadline.elapsed() >= LONGEST_RESTART) {
                lender.announce_overdue();
            }
        }
        watch.wait(interval.clamp(SWEEP_INTERVAL, LONGEST_SWEEP_INTERVAL));
    }
}
