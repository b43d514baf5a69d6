//! `farside doctor`: checks what jobs, the compiler and the cluster need, and gives the cure for each failure.

use std::io::{self, Write};
use std::net::SocketAddr;
use std::process::Command;
use std::time::{Duration, Instant};

use anyhow::Result;
use farside_abi::{LLVM_MAJOR, RUNTIME_LIBRARY};
use farside_cluster::directory::{Directory, JobRecord, LenderRecord};
use farside_lender::Report;
use farside_wire::{Member, Risks, Secret};

use farside_cluster::cluster::{self, ClusterOptions};
use farside_cluster::placement::Tolerance;
use farside_cluster::values::show_size;
use farside_cluster::{host, jobs, placement, risks, variables};
use farside_supervisor::os::tools;

use crate::kernel::MoveHazard;

/// A stable Rust whose LLVM is the pass's.
const FITTING_RUST: &str = "1.95.0";
/// The program's own, the most sockets that a job holds, and the runtime's few other files.
const WANTED_DESCRIPTORS: u64 = (farside_shelter::USUAL_FLOOR as usize + farside_store::MAX_SOCKETS + 64) as u64;
/// How many jobs a lender should be able to serve at once.
const WANTED_JOBS: u64 = 40;
/// How many others each lender is asked to probe. All pairs of a large cluster would be a flood.
const PROBES_PER_LENDER: usize = 16;
const RAISING: &str = "LimitNOFILE= in a systemd unit, nofile in /etc/security/limits.conf";
const HUGE_PAGES: &str = "/sys/kernel/mm/transparent_hugepage/enabled";

const EXAMPLES: &str = "\
Examples:
  farside doctor                         (this machine, and the cluster that FARSIDE_CLUSTER names)
  farside playground -- farside doctor

The exit status is 1 if any check says FAIL.";

#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub struct Options {
    #[command(flatten)]
    cluster: ClusterOptions,
}

enum Finding {
    Good(String),
    /// Something is slower or missing, but what is here works.
    Warning(String),
    Failure(String),
    /// It does not apply to this machine.
    Skipped(String),
}
use Finding::{Failure, Good, Skipped, Warning};

/// Prints findings as they come.
#[derive(Default)]
struct Examination {
    failures: usize,
}

impl Examination {
    fn note(&mut self, subject: &str, finding: Finding) -> Result<()> {
        self.failures += usize::from(matches!(finding, Failure(_)));
        let (mark, text) = match finding {
            Good(text) => ("ok", text),
            Warning(text) => ("warn", text),
            Failure(text) => ("FAIL", text),
            Skipped(text) => ("-", text),
        };
        Ok(writeln!(io::stdout(), "{mark:<5} {subject:<12} {text}")?)
    }
}

/// Returns the exit status.
pub fn run(options: &Options) -> Result<i32> {
    let mut examination = Examination::default();
    let release = rustix::system::uname().release().to_string_lossy().into_owned();
    examination.note("kernel", kernel(&release))?;
    page_moves(&release).into_iter().try_for_each(|finding| examination.note("kernel", finding))?;
    examination.note("addresses", addresses())?;
    examination.note("seccomp", seccomp())?;
    examination.note("huge pages", huge_pages(&std::fs::read_to_string(HUGE_PAGES).unwrap_or_default()))?;
    examination.note("file limit", descriptors())?;
    examination.note("stack limit", stack_limit())?;
    let has_tuner = tools::beside_us(tools::TUNER)?.exists();
    examination.note("runtime", runtime(has_tuner)?)?;
    if has_tuner {
        examination.note("LLVM", llvm()?)?;
        examination.note("rustc", rustc(output_of(Command::new("rustc").arg("-vV"))))?;
    } else {
        examination.note(
            "compiler",
            Skipped("not installed here; it comes with the package farside-compiler, or with `make install`".into()),
        )?;
    }
    if options.cluster.is_given() {
        examine_cluster(&options.cluster, &mut examination)?;
    } else {
        examination.note("playground", playground())?;
        examination.note("cluster", Skipped(format!("none is named by --cluster or {}", variables::CLUSTER)))?;
    }
    Ok(i32::from(examination.failures > 0))
}

/// The very check that `farside run` makes.
fn kernel(release: &str) -> Finding {
    match farside_cache::check(usize::MAX) {
        Ok(()) => Good(format!("Linux {release}; userfaultfd is allowed, and moves pages")),
        Err(error) => Failure(format!("Linux {release}: {error}")),
    }
}

fn judge(result: Result<impl ToString, impl ToString>) -> Finding {
    result.map_or_else(|error| Failure(error.to_string()), |text| Good(text.to_string()))
}

fn addresses() -> Finding {
    judge(host::check_addresses().map(|()| "a job can reserve those of far memory"))
}

/// The filter goes with the thread that tries it.
fn seccomp() -> Finding {
    let try_filter = || farside_gate::install().map(|listener| listener.is_some());
    match std::thread::spawn(try_filter).join().expect("it does not panic") {
        Ok(false) if !farside_gate::is_behind_gate() => Failure(
            "this sandbox or container has a seccomp listener, and a job needs its own. Start jobs outside it".into(),
        ),
        Ok(_) => Good("a job can see its own system calls".into()),
        Err(error) => Failure(format!("a job could not install its filter ({error}). Allow the `seccomp` call")),
    }
}

fn page_moves(release: &str) -> Option<Finding> {
    let precaution = match MoveHazard::of_this_machine() {
        MoveHazard::None => return None,
        MoveHazard::HugePages => "do without huge pages",
        MoveHazard::AllPages => "copy each page that they evict, as this machine has swap",
    };
    Some(Warning(format!(
        "Linux {release} can crash when a job moves a page that is being swapped or migrated. So jobs {precaution}, and are slower. \
         Use 6.17 or later, or a 6.12 from 6.12.43 on. If its vendor has mended CVE-2025-38242 and CVE-2025-38686, give jobs --mended-kernel"
    )))
}

fn huge_pages(setting: &str) -> Finding {
    match setting.split(['[', ']']).nth(1) {
        Some(mode @ ("always" | "madvise")) => Good(format!("transparent, \"{mode}\"")),
        Some(_) => Warning(format!("off, so jobs are slower. To switch them on: echo madvise | sudo tee {HUGE_PAGES}")),
        None => Warning(
            "this kernel has none, so jobs are slower. They are required where `mbind` is forbidden, as in most containers, \
             and a network file system is loaded: a job then ends at its first eviction. Use a kernel with \
             CONFIG_TRANSPARENT_HUGEPAGE"
                .into(),
        ),
    }
}

fn descriptors() -> Finding {
    match host::raise_descriptor_limit() {
        limit if limit >= WANTED_DESCRIPTORS => Good(format!("{limit} descriptors")),
        limit => Warning(format!(
            "{limit} descriptors, so a job on many lenders loses time in reconnecting. Raise the hard limit to \
             {WANTED_DESCRIPTORS}: {RAISING}"
        )),
    }
}

fn stack_limit() -> Finding {
    match farside_launch::allows_own_addresses() {
        true => Good("a job's libraries get addresses of their own".into()),
        false => Warning(
            "a hard limit on the stack, or the legacy layout, keeps a job's libraries at the usual addresses. They are \
             then searched at its start, and a few jobs run as if untuned; those say so. Set only the soft \
             limit (`ulimit -Ss`), or lift the hard one: LimitSTACK= in a systemd unit, --ulimit stack=-1 for a container"
                .into(),
        ),
    }
}

fn runtime(has_tuner: bool) -> Result<Finding> {
    let path = tools::beside_us(RUNTIME_LIBRARY)?;
    Ok(match path.exists() {
        true => judge(super::run::program::runtime().map(|_| path.display())),
        false if has_tuner => Failure(format!("{} is missing. Install Farside again", path.display())),
        // A lender needs none.
        false => Warning(format!("{} is missing, so no job can start here", path.display())),
    })
}

fn llvm() -> Result<Finding> {
    let programs = ["clang", "clang++", "ld.lld"].map(|name| format!("{name}-{LLVM_MAJOR}"));
    let mut missing: Vec<_> = programs.into_iter().filter(|program| which::which(program).is_err()).collect();
    if output_of(Command::new(tools::beside_us(tools::TUNER)?).arg("--help")).is_none() {
        missing.push("libLLVM".into());
    }
    Ok(match missing.join(", ") {
        missing if missing.is_empty() => Good(format!("clang, lld and libLLVM {LLVM_MAJOR}")),
        missing => {
            Failure(format!("{missing} not found. Run: sudo apt-get install clang-{LLVM_MAJOR} lld-{LLVM_MAJOR}"))
        }
    })
}

fn rustc(about: Option<String>) -> Finding {
    let Some(about) = about else { return Skipped("not on the PATH; only Rust programs need it".into()) };
    let field = |name| about.lines().find_map(|line| line.strip_prefix(name)).unwrap_or("unknown");
    let (release, llvm) = (field("release: "), field("LLVM version: "));
    match llvm.split('.').next().and_then(|major| major.parse().ok()) {
        Some(LLVM_MAJOR) => Good(format!("{release}, on LLVM {llvm}")),
        _ => Failure(format!(
            "{release} is on LLVM {llvm}, and Farside on {LLVM_MAJOR}. Run `rustup toolchain install {FITTING_RUST}`, \
             and build with `cargo +{FITTING_RUST} farside`"
        )),
    }
}

fn playground() -> Finding {
    match which::which("etcd") {
        Ok(path) => Good(format!("etcd is {}", path.display())),
        Err(_) => Warning("it needs etcd, which is not on the PATH. Run: sudo apt-get install etcd-server".into()),
    }
}

fn examine_cluster(options: &ClusterOptions, examination: &mut Examination) -> Result<()> {
    let secret = match cluster::secret() {
        Ok(secret) => secret,
        Err(error) => return examination.note("secret", Failure(format!("{error:#}"))),
    };
    let list = |it: Directory| Ok((it.roster()?, it.members()?, it.strangers()?, it.try_writing(), it));
    let (roster, members, strangers, written, directory) =
        match options.directory().and_then(|directory| list(directory).map_err(cluster::with_cure)) {
            Ok(lists) => lists,
            Err(error) => return examination.note("etcd", Failure(format!("{error:#}"))),
        };
    let manner = if options.cluster()?.tls.is_some() { "under TLS" } else { "in the clear" };
    examination.note("etcd", Good(format!("answers {manner}, and lists {} lenders", roster.len())))?;
    if let Err(error) = written {
        let text =
            format!("it takes no writes, so no job can start and no lender join: {error}. See `etcdctl alarm list`");
        examination.note("etcd", Failure(text))?;
    }
    for address in strangers {
        let text = format!(
            "{address} has another secret or an older Farside, or its entry in etcd is forged. Jobs ignore it. Restart it \
             with this cluster's secret, or: farside drain --forget {address}"
        );
        examination.note("lender", Failure(text))?;
    }
    let answers = cluster::ask_all(roster.iter().map(|record| &record.member), |member| {
        let start = Instant::now();
        cluster::query(member, &secret, cluster::QUERY_TIMEOUT).map(|report| (report, start.elapsed()))
    });
    let (mut serving, mut in_the_clear, mut reports) = (Vec::new(), Vec::new(), Vec::new());
    for (record, answer) in roster.iter().zip(&answers) {
        let member = &record.member;
        let has_lease = members.iter().any(|it| it.id == member.id);
        examination.note("lender", lender(record, has_lease, answer))?;
        let Ok((report, _)) = answer else { continue };
        reports.push((member, report));
        serving.extend((has_lease && !member.draining).then_some(member));
        in_the_clear.extend((!report.tls).then_some(member.address));
    }
    let limits = roster.iter().zip(&answers).filter_map(|(record, answer)| {
        answer.as_ref().ok().map(|(report, _)| (report.descriptor_limit, record.member.address))
    });
    if let Some((limit, address)) = limits.min() {
        let cores = std::thread::available_parallelism().map_or(1, usize::from);
        examination.note("connections", lender_descriptors(address, limit, cores))?;
    }
    let answering: Vec<_> = reports.iter().map(|&(member, _)| member).collect();
    between_lenders(&answering, &secret)?.into_iter().try_for_each(|finding| examination.note("network", finding))?;
    let hosts = Vec::from_iter(serving.iter().map(|member| member.host.as_str()));
    examination
        .note("two copies", placement::obstacle(&hosts).map_or(Good("they go to different hosts".into()), Failure))?;
    if reports.is_empty() {
        return examination.note("data", Skipped("no lender answers, so nothing is known of it, or of TLS".into()));
    }
    examination.note("TLS", encryption(reports.len(), &in_the_clear))?;
    let jobs = match jobs::list(&directory, &secret) {
        Ok(jobs) => jobs,
        Err(error) => return examination.note("etcd", Failure(format!("{:#}", cluster::with_cure(error)))),
    };
    let risks = risks::assess(roster.iter().map(|it| &it.member), &reports, &jobs, &directory, &secret);
    data_at_risk(risks).into_iter().try_for_each(|finding| examination.note("data", finding))?;
    jobs.lapsed.iter().filter_map(|job| silent_job(job, &reports)).try_for_each(|it| examination.note("job", it))?;
    let tolerance = Tolerance::assess(&serving, &reports, risks);
    examination.note("failures", if tolerance.weakness.is_some() { Warning } else { Good }(tolerance.to_string()))
}

fn lender(record: &LenderRecord, has_lease: bool, answer: &io::Result<(Report, Duration)>) -> Finding {
    let member = &record.member;
    let address = member.address;
    match answer {
        Ok(_) if !has_lease => Failure(cluster::without_lease(address)),
        Ok((report, took)) => {
            let counters = &report.counters;
            let taken_bytes = counters.used_bytes + counters.slack_bytes + counters.held_bytes;
            let free_bytes = counters.capacity_bytes.saturating_sub(taken_bytes);
            if member.draining {
                return Good(format!("{address} is drained and takes no slabs; it answered in {took:.1?}"));
            }
            if let Some(text) = cluster::slowness(address, report) {
                return Warning(text);
            }
            let text = format!("{address} has {} free, and answered in {took:.1?}", show_size(free_bytes));
            if free_bytes == 0 { Warning(format!("{text}. Add lenders, or end jobs")) } else { Good(text) }
        }
        Err(error) => Failure(cluster::rejection(member, error).unwrap_or_else(|| {
            format!(
                "{address} does not answer ({error}). Restart it on {}, or check its --advertise and the firewall; \
                 if it has gone for good: farside drain --forget {address}",
                member.hostname.as_ref().unwrap_or(&member.host)
            )
        })),
    }
}

/// Jobs run on lenders that cannot reach each other, but must carry every copy themselves.
fn between_lenders(lenders: &[&Member], secret: &Secret) -> Result<Vec<Finding>> {
    let (job, probes) =
        (farside_cluster::directory::new_job_id()?, PROBES_PER_LENDER.min(lenders.len().saturating_sub(1)));
    let places: Vec<_> = (0..lenders.len()).collect();
    let findings = cluster::ask_all(places.iter(), |&place| {
        // Evenly spread, as neighbours in the list may share a rack.
        let other = |probe| lenders[(place + 1 + probe * (lenders.len() - 1) / probes) % lenders.len()];
        let (others, address): (Vec<_>, _) = ((0..probes).map(other).collect(), lenders[place].address);
        match first_unreached(lenders[place], &others, secret, job) {
            Ok(None) => None,
            Ok(Some(other)) => Some(Failure(format!(
                "{address} cannot reach the lender {}, so repairs and drains will be slow. Check the firewall and the \
                 routes between them",
                other.address
            ))),
            Err(error) => {
                Some(Warning(format!("{address} did not say whether it reaches the other lenders ({error})")))
            }
        }
    });
    cluster::ask_all(lenders.iter().copied(), |it| farside_lender::reclaim(it, secret, job, cluster::QUERY_TIMEOUT));
    let findings: Vec<_> = findings.into_iter().flatten().collect();
    let is_good = findings.is_empty() && probes > 0;
    Ok(if is_good { vec![Good(format!("each lender reaches the {probes} others that it tried"))] } else { findings })
}

/// A busy lender drops probes, as when many doctors run at once. So they go one at a time, and a path must fail twice.
fn first_unreached<'a>(
    lender: &Member,
    others: &[&'a Member],
    secret: &Secret,
    job: farside_wire::JobId,
) -> std::io::Result<Option<&'a Member>> {
    for &other in others {
        let fails = || farside_lender::unreached(lender, &[other], secret, job).map(|unreached| !unreached.is_empty());
        if fails()? && fails()? {
            return Ok(Some(other));
        }
    }
    Ok(None)
}

/// Judges the lender with the lowest limit on open files, for jobs on machines with this many cores.
fn lender_descriptors(address: SocketAddr, limit: u64, cores: usize) -> Finding {
    let per_job = farside_store::most_descriptors_at_a_lender(farside_cache::most_lanes(cores)) as u64;
    match limit / per_job {
        jobs if jobs >= WANTED_JOBS => Good(format!("every lender has descriptors for {jobs} jobs of {cores} cores")),
        jobs => Warning(format!(
            "{address} may run out of descriptors with more than {jobs} jobs of {cores} cores. For {WANTED_JOBS}, raise \
             its hard limit to {}: {RAISING}",
            WANTED_JOBS * per_job
        )),
    }
}

/// A cluster may do without TLS. One that has it on only some lenders was surely not meant to.
fn encryption(lenders: usize, in_the_clear: &[SocketAddr]) -> Finding {
    match in_the_clear {
        _ if in_the_clear.len() == lenders => {
            Skipped("off, so heaps cross the network in the clear; `farside lend --tls` encrypts them".into())
        }
        [] => Good("every connection to a lender is encrypted".into()),
        [first, ..] => Failure(format!(
            "{} of {lenders} lenders take heaps in the clear, such as {first}. Drain each, and restart it with --tls",
            in_the_clear.len()
        )),
    }
}

/// A job without a lease matters if it keeps memory from others, and no lender hears from it.
fn silent_job(job: &JobRecord, reports: &[(&Member, &Report)]) -> Option<Finding> {
    let holders = Vec::from_iter(reports.iter().map(|&(_, report)| report).filter(|it| it.holders.contains(&job.id)));
    let kept_bytes = |report: &&Report| {
        let used_bytes = report.copies.iter().filter(|copy| copy.job.job() == job.id).map(|copy| copy.bytes).sum();
        report.accounts.iter().filter(|it| it.job == job.id).map(|it| it.held_bytes).fold(used_bytes, u64::max)
    };
    let JobRecord { id, name, pid, host, .. } = job;
    (!holders.is_empty() && holders.iter().all(|report| report.silent.contains(id))).then(|| {
        Warning(format!(
            "{name} (process {pid} on {host}) is suspended or dead, and keeps {} of the lenders' memory from other jobs. \
             If it is dead, run it again with --replaces, or: farside cancel --forget {id}",
            show_size(holders.iter().map(kept_bytes).sum())
        ))
    })
}

/// Judges the slabs that exist now.
fn data_at_risk(risks: Option<Risks>) -> Vec<Finding> {
    let Some(risks) = risks else {
        return vec![Warning(
            "some may be out of reach. Bring silent lenders back or forget them, and resume or cancel suspended jobs"
                .into(),
        )];
    };
    let risks = [
        (
            risks.under_replicated_bytes,
            "has only one copy in reach, or none. If that lasts, bring the lenders back or add one, and see whether its job is stopped",
        ),
        (risks.no_standby_bytes, "has no room set aside for its repair, should a lender be lost. Add a lender"),
    ];
    let found = risks.into_iter().filter(|&(bytes, _)| bytes > 0);
    let warnings: Vec<_> = found.map(|(bytes, text)| Warning(format!("{} {text}", show_size(bytes)))).collect();
    if warnings.is_empty() {
        vec![Good("all of it has copies on two hosts, and room for its repair".into())]
    } else {
        warnings
    }
}

fn output_of(command: &mut Command) -> Option<String> {
    let output = command.output().ok().filter(|output| output.status.success())?;
    Some(String::from_utf8_lossy(&output.stdout).into_owned())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_rustc_on_another_llvm_fails_with_the_cure() {
        assert!(matches!(rustc(Some("release: 1.95.0\nLLVM version: 22.1.2\n".into())), Good(_)));
        let newer = rustc(Some("release: 1.99.0\nLLVM version: 23.1.0\n".into()));
        assert!(matches!(newer, Failure(text) if text.contains("rustup toolchain install")));
    }

    #[test]
    fn the_shipped_unit_gives_a_lender_enough_descriptors_and_the_usual_limit_does_not() {
        let address = SocketAddr::from(([127, 0, 0, 1], 7400));
        let unit = include_str!("../../../../deploy/farside-lender.service");
        let shipped = unit.lines().find_map(|line| line.strip_prefix("LimitNOFILE=")?.parse().ok()).unwrap();
        assert!(matches!(lender_descriptors(address, shipped, 128), Good(_)));
        assert!(matches!(lender_descriptors(address, 4096, 16), Warning(_)));
    }

    #[test]
    fn huge_pages_are_read_from_the_brackets() {
        assert!(matches!(huge_pages("always [madvise] never"), Good(_)));
        assert!(matches!(huge_pages("always madvise [never]"), Warning(_)));
        assert!(matches!(huge_pages(""), Warning(text) if text.contains("required")));
    }
}
