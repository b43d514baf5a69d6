//! `farside run`: checks everything, starts the job's agent, and becomes the job.
//!
//! Because it ends in `exec`, standard input and output, signals and the exit status need no passing on, and the job's
//! process is the very one that its caller started.

mod inherited;
pub mod program;
pub mod stats_file;

use std::convert::Infallible;
use std::ffi::OsString;
use std::io::{self, Write};
use std::net::SocketAddr;
use std::os::fd::AsFd;
use std::os::unix::net::UnixStream;
use std::os::unix::process::CommandExt;
use std::path::PathBuf;
use std::process::Command;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use farside_cluster::directory::{JobRecord, whole_name};
use farside_launch::{Door, Governing, Handover, Link, PRELOAD_VARIABLE, Settings, SharedJobState, Stats, Without};

use farside_cluster::cluster::{self, ClusterOptions};
use farside_cluster::{host, values};
use farside_supervisor::agent::budget::Budget;
use farside_supervisor::os::mark;
use farside_supervisor::{agent, gatekeeper};

use crate::kernel::MoveHazard;
const EXAMPLES: &str = "\
Examples:
  farside run --local-memory 48GiB -- ./job.tuned BIG-INPUT
  farside run --local-memory 48GiB -- python3 job.py
  farside run --local-memory 512MiB --stats run.json -- ./job.tuned && farside report run.json

The exit status is the program's, or:
  69  its data stayed unreachable
  71  it thrashed for longer than --max-thrashing
  75  it could not start, but may if it is tried again
  78  Farside refused something, and a retry would not help";

#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub struct Options {
    /// Bound the peak resident size of the job's processes together, plus their page tables and socket buffers. `auto` takes what the cgroup or machine can spare
    #[arg(long, value_name = "SIZE", value_parser = Budget::parse)]
    local_memory: Budget,
    /// Let the job grow up to this much while it thrashes and the machine has room. It gives that back afterwards
    // It saves a job whose table has outgrown its budget. Off by default because --local-memory is then no hard bound, and
    // others may be counting on that memory. Turn it on where the machine or the job's cgroup has memory to spare. See
    // journal/rescuing-a-job.md.
    #[arg(long, value_name = "SIZE", value_parser = values::size)]
    local_memory_max: Option<u64>,
    /// Where the programs that the job starts have their heaps
    // `local` saves each child some milliseconds at its start, and spares it a job's refusals. Off by default because a
    // script's steps would then ignore the budget. Turn it on for children that are small and need what a job refuses.
    // See journal/a-tree-of-processes.md.
    #[arg(long, value_name = "WHERE", default_value = "far", env = farside_launch::CHILDREN_VARIABLE)]
    children: Children,
    /// Wait until this much far memory is free, and keep it for this job. Give the job's peak; copies and repair are added
    // It keeps later jobs from taking the memory that this one will need: in all 25 cases tried, jobs got their
    // reservations after another had filled the cluster. No gain in time was measured. Off by default because only the
    // user knows the peak, and what is held is lost to others. Turn it on for long jobs in a shared cluster; under a
    // quota it is required. See journal/cluster-reservations.md.
    #[arg(long, value_name = "SIZE", value_parser = values::large_size)]
    reserve: Option<u64>,
    /// Stop waiting for the reservation after this long, with status 75
    // It frees a node that would otherwise idle; it gains no speed. Off by default because only a scheduler can use the
    // node. Turn it on under one that retries. See journal/pipelines-and-schedulers.md.
    #[arg(long, value_name = "TIME", value_parser = values::time, requires = "reserve")]
    reserve_timeout: Option<Duration>,
    /// End the job, with status 71, once it has thrashed for this long in all
    // It saves the hours that a hopeless run would take. Off by default because a job that thrashes in one step may
    // still end in time. Turn it on under a scheduler that retries with more memory. See journal/pipelines-and-schedulers.md.
    #[arg(long, value_name = "TIME", value_parser = values::time)]
    max_thrashing: Option<Duration>,
    /// End the job, with status 75, if the cluster has no room for an allocation
    // It lets a scheduler tell a full cluster from a crash; it gains no speed. Off by default because a program may handle the
    // refusal, or only be probing. Turn it on under a scheduler that retries. See journal/fleet-what-an-operator-sees-of-dead-and-refused-jobs.md.
    #[arg(long)]
    exit_if_full: bool,
    /// What `farside status` and `farside cancel` call the job [default: the program's name]
    #[arg(long, value_parser = whole_name)]
    name: Option<String>,
    /// End your job of this name or id, dead or alive, and take its memory and its place in the queue. There need be none. This job waits while that one shows life
    #[arg(long, value_name = "NAME", value_parser = whole_name)]
    replaces: Option<String>,
    /// Whose job it is, and so whose quota it counts towards [default: the user]
    #[arg(long, value_name = "NAME", value_parser = values::owner)]
    owner: Option<String>,
    #[command(flatten)]
    cluster: ClusterOptions,
    /// How long to wait for data that is out of reach, or for a second host, before the job ends with status 69
    /// [default: 2min for data; no limit for a second host]
    #[arg(long, value_name = "TIME", value_parser = values::time)]
    unreachable_timeout: Option<Duration>,
    /// Switch mechanisms off, to measure what they are worth
    // It shows what a mechanism is worth: without `fields`, `rollup` fetched 31.4 GB in place of 3.47. Empty by default
    // because jobs are then slower, some by many times. Use it to measure, or to find which mechanism a fault lies in.
    // See journal/what-each-technique-is-worth.md.
    #[arg(long, value_name = "A,B", value_delimiter = ',')]
    without: Vec<Mechanism>,
    /// The kernel's vendor has mended the crashes that `farside doctor` names, so take no precautions against them
    // It gives a kernel before 6.17 its full speed: see journal/kernels-that-crash-in-a-move.md. Off by default because a release's
    // name does not say which fixes it has. Turn it on once the vendor's changelog has them.
    #[arg(long, env = farside_cluster::variables::MENDED_KERNEL, value_parser = clap::builder::BoolishValueParser::new())]
    mended_kernel: bool,
    /// Run each tuned loop in the way that was quickest in the run whose --stats file this is, if it exists. It may be this run's too
    // It takes a loop off a plan that is slower than page faults. Off by default because it needs an earlier run's file. Turn it
    // on for a job that repeats. See journal/escape-from-a-crawl.md.
    #[arg(long, value_name = "FILE")]
    learn_from: Option<PathBuf>,
    /// For tests: choose how each loop runs otherwise
    // It reaches versions and changes of version that a usual run seldom does; it gains no speed. Off by default because both
    // ignore what is fastest. Turn it on to test the governor. See journal/governor.md.
    #[arg(long, hide = true, env = farside_cluster::variables::GOVERNOR)]
    governor: Option<TestGovernor>,
    /// For tests: start no other agent if the first one dies
    // It lets tests show what holds for a job whose machine can start no more processes. Off by default because such a job cannot
    // `exec` or be cancelled. See journal/bugs/dead-agent-is-not-replaced.md.
    #[arg(long, hide = true)]
    only_one_agent: bool,
    /// Write the run's figures to this file as JSON: every second, and at exit
    // It gives `farside report` the lines at which a job waits, and the peak to `--reserve`; neither gain nor cost was
    // measured. Off by default because it needs a file to write. Turn it on to size a job, or to learn why it is slow.
    // See journal/runtime-sampler.md.
    #[arg(long, value_name = "FILE")]
    stats: Option<PathBuf>,
    /// Serve Prometheus metrics at http://ADDRESS/metrics, and a health check at /health, while the job runs
    // It lets Prometheus watch a running job; neither gain nor cost was measured. Off by default because the
    // port answers anyone, without the secret. Turn it on for long jobs that are monitored. See
    // journal/bugs/metrics-request-kills-lender.md.
    #[arg(long, value_name = "ADDRESS", value_parser = values::address)]
    metrics: Option<SocketAddr>,
    /// The program and its arguments: any dynamically linked program, or a script
    #[arg(required = true, trailing_var_arg = true)]
    command: Vec<OsString>,
}

#[derive(Clone, Copy, PartialEq, Eq, clap::ValueEnum)]
enum Children {
    /// In far memory, under the job's budget and reservation
    Far,
    /// In local memory, outside the budget
    Local,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum TestGovernor {
    /// At random, once a millisecond
    Restless,
    /// In its general version
    General,
}

#[derive(Clone, Copy, PartialEq, Eq, clap::ValueEnum)]
enum Mechanism {
    /// Fetching ahead of need
    Prefetch,
    /// Retiring lines behind the work
    Hints,
    /// Moving only the fields that a loop uses
    Fields,
    /// All sections but one generic mapped one, with read-ahead
    Sections,
    /// Timing each loop, and changing how it runs: every loop keeps to its plan
    Governor,
    /// The lenders' limits on requests in flight
    Credits,
    /// Cleaning dirty lines continuously
    Pacing,
    /// Reading from the less busy copy, and moving hot slabs
    Balancing,
    /// Compressing writes and large replies while the network is the narrowest place
    Packing,
    /// Huge pages for far memory
    HugePages,
    /// Evicting pages by a move: they are copied
    Moves,
}

pub fn run(options: Options) -> Result<Infallible> {
    let is_budget_pending = matches!(options.local_memory, Budget::Auto) && options.replaces.is_some();
    let local_memory_bytes = match options.local_memory.bytes() {
        Err(_) if is_budget_pending => farside_cache::MIN_BUDGET_BYTES as u64,
        bytes => bytes?,
    };
    farside_cache::check(usize::try_from(local_memory_bytes)?)?;
    ensure!(
        matches!(options.local_memory, Budget::Auto)
            || options.local_memory_max.is_none_or(|max| max >= local_memory_bytes),
        "--local-memory-max must not be below --local-memory"
    );
    if let Some(bytes) = host::process_bound_below(local_memory_bytes) {
        let _ = writeln!(io::stderr(), "farside: {}", values::explain_process_bound(bytes));
    }
    let (name, arguments) = options.command.split_first().context("no program was given")?;
    let (program, (runtime_path, runtime)) = (program::find(name)?, program::runtime()?);
    let cluster = options.cluster.cluster()?;
    let off = |mechanism| options.without.contains(&mechanism);
    let program_name = program.file_name().unwrap_or_default().to_string_lossy().into_owned();
    // Before the file is written anew.
    let earlier_loops = options.learn_from.as_deref().map(stats_file::read_loops).transpose()?;
    let loops = earlier_loops.clone().unwrap_or_default();
    let first_stats =
        Stats { loops, program: program_name.clone(), local_memory_bytes, cut_short: true, ..Stats::default() };
    let reserved_bytes = options.reserve.unwrap_or(0);
    let prepare = |path| {
        stats_file::prepare(path, &first_stats)
            .with_context(|| format!("cannot write the --stats file {}", path.display()))
    };
    let (stats_path, stats_stream) = options.stats.as_deref().map(prepare).transpose()?.unzip();
    let hazard = if options.mended_kernel { MoveHazard::None } else { MoveHazard::of_this_machine() };
    let mut settings = Settings {
        job: farside_cluster::directory::new_job_id()?,
        slot: 0,
        has_far_children: options.children == Children::Far,
        invitation: None,
        secret: cluster::secret()?,
        far_limit_bytes: None,
        reserved_bytes: options.reserve.unwrap_or(0),
        machine_bytes: farside_launch::memory::machine_bytes().unwrap_or(local_memory_bytes),
        unreachable_timeout: options.unreachable_timeout.unwrap_or(Duration::from_mins(2)),
        awaits_second_host: options.unreachable_timeout.is_none(),
        exits_if_full: options.exit_if_full,
        without: Without {
            prefetch: off(Mechanism::Prefetch),
            hints: off(Mechanism::Hints),
            fields: off(Mechanism::Fields),
            sections: off(Mechanism::Sections),
            credits: off(Mechanism::Credits),
            pacing: off(Mechanism::Pacing),
            balancing: off(Mechanism::Balancing),
            packing: off(Mechanism::Packing),
            huge_pages: off(Mechanism::HugePages) || hazard >= MoveHazard::HugePages,
            moves: off(Mechanism::Moves) || hazard >= MoveHazard::AllPages,
        },
        governing: match &options.governor {
            _ if off(Mechanism::Governor) => Governing::Off,
            Some(TestGovernor::Restless) => Governing::Restless,
            Some(TestGovernor::General) => Governing::General,
            None => earlier_loops.map_or(Governing::Measured, Governing::Learnt),
        },
        stats_path,
        unseen_offsets: farside_gate::CLibrary::locate().offsets_that_hide_handlers(),
        members: Vec::new(),
        whole: farside_wire::Whole::default(),
    };
    let record = JobRecord {
        id: settings.job,
        name: options.name.unwrap_or_else(|| program_name.clone()),
        account: options.owner.is_none().then(host::account),
        owner: options.owner.unwrap_or_else(host::user),
        program: program_name,
        host: host::name(),
        pid: std::process::id(),
        local_memory_bytes,
        reserved_bytes,
        submitted_at: host::unix_seconds(),
        is_waiting: reserved_bytes > 0,
        place: None,
        stands_aside: false,
        awaits_predecessor: false,
        unused_lenders: std::collections::BTreeSet::new(),
        far_bytes: None,
        activity: None,
        max_local_memory_bytes: options.local_memory_max,
        budget_answers: Vec::new(),
        step: None,
        agent_address: None,
        witnesses: Vec::new(),
        process_space: host::process_space(),
        has_unseen_processes: false,
        generation: 0,
        replaces: options.replaces.clone(),
    };
    host::raise_descriptor_limit();

    let Options { metrics, reserve_timeout, max_thrashing, .. } = options;
    let keeper = gatekeeper::Keeper::start(&runtime_path)?;
    ensure!(
        mark::Mark::of(record.id).wear(),
        "a job's processes are known by their soft limit on file locks or on real time, and both have hard limits here. \
         Lift `ulimit -Hx` or `ulimit -HR`"
    );
    let door = Some(Door::open(&runtime_path, &keeper.runtime)).filter(|it| it.is_ok() || settings.has_far_children);
    let door = door.transpose().context("cannot open a socket for the job's children. Try --children local")?;
    settings.invitation = door.as_ref().map(|door| door.invitation.clone());
    let job_state = SharedJobState::create().context("cannot make a file in memory. Raise `ulimit -f`")?;
    let (ours, theirs) = UnixStream::pair()?;
    let files = agent::Files { job_state, socket: theirs.into(), door: door.map(|door| door.listener.into()) };
    let request = agent::Request {
        cluster,
        settings,
        record,
        metrics,
        reserve_timeout,
        max_thrashing,
        is_budget_pending,
        is_agent_replaced: !options.only_one_agent,
        earlier_reruns: Vec::new(),
    };
    keeper.start_agent(&request.into_pages(files)?)?;
    let link = Link::new(ours);
    agent::await_admission(&link, reserve_timeout)?;
    keeper.enter()?;
    let handover = Handover::new(link.as_fd().try_clone_to_owned()?, runtime).with_stats_stream(stats_stream.flatten());
    let variables = handover.offer(std::env::var_os(PRELOAD_VARIABLE).as_deref())?;
    handover.raise_stack_limit();
    // SAFETY: there is no fork, so the hook may do anything.
    let error = unsafe {
        Command::new(&program).arg0(name).args(arguments).envs(variables).pre_exec(inherited::restore).exec()
    };
    Err(error).with_context(|| format!("cannot run {}", program.display()))
}
