//! `farside status`: the directory's lists, checked against what each lender says itself.

use std::collections::BTreeMap;
use std::fmt;
use std::io::{IsTerminal, Write};
use std::net::SocketAddr;
use std::time::Duration;

use anyhow::{Result, bail};
use farside_cluster::directory::{Activity, Directory, JobRecord, Jobs, LenderRecord, Step, printable};
use farside_lender::{Counters, Report};
use farside_wire::{Member, Secret};
use serde::Serialize;

use super::history;
use crate::table;
use farside_cluster::cluster::{self, ClusterOptions};
use farside_cluster::placement::{Domain, Tolerance};
use farside_cluster::values::{show_age, show_size};
use farside_cluster::{host, jobs, placement, risks};

const WATCH_INTERVAL: Duration = Duration::from_secs(1);
const CLEAR_SCREEN: &str = "\x1b[H\x1b[2J";

const EXAMPLES: &str = "\
Examples:
  farside status --watch
  farside status --history
  farside status --json | jq .under_replicated_bytes";

#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub struct Options {
    /// Print JSON, on one line
    #[arg(long)]
    json: bool,
    /// Print again every second
    #[arg(long)]
    watch: bool,
    /// List the jobs that have ended in the last week instead, with their peaks, times and statuses
    #[arg(long, conflicts_with = "watch")]
    history: bool,
    #[command(flatten)]
    cluster: ClusterOptions,
}

pub fn run(options: &Options) -> Result<()> {
    let (directory, secret) = (options.cluster.directory()?, cluster::secret()?);
    let mut output = std::io::stdout();
    if options.history {
        let jobs = history::read(&directory)?;
        let text = if options.json { serde_json::to_string(&jobs)? + "\n" } else { history::render(&jobs) };
        return Ok(output.write_all(text.as_bytes())?);
    }
    let clear = if options.watch && !options.json && output.is_terminal() { CLEAR_SCREEN } else { "" };
    loop {
        match Status::gather(&directory, &secret) {
            Ok(status) if options.json => writeln!(output, "{}", serde_json::to_string(&status)?)?,
            Ok(status) => write!(output, "{clear}{status}")?,
            Err(error) if options.watch => eprintln!("{clear}farside: {error:#}"),
            Err(error) => return Err(error),
        }
        if !options.watch {
            return Ok(());
        }
        std::thread::sleep(WATCH_INTERVAL);
    }
}

#[derive(Serialize)]
struct Status {
    /// False if some data may be [out of sight](risks::assess). The next two then count all of it, and are never 0.
    are_risks_known: bool,
    under_replicated_bytes: u64,
    no_standby_bytes: u64,
    /// Only a host that is lost while a copy moves within another makes it more than 0.
    same_host_bytes: u64,
    /// What a rack's loss would destroy, since all its copies are there. `null` if the risks are not known.
    same_rack_bytes: Option<u64>,
    /// The largest single failure that the jobs survive.
    survives: Option<Domain>,
    /// Why they would not survive the loss of a whole host or rack, although they do a lender's.
    #[serde(skip_serializing_if = "Option::is_none")]
    rack_warning: Option<String>,
    #[serde(skip)]
    tolerance: Tolerance,
    lenders: Vec<LenderStatus>,
    jobs: Vec<JobStatus>,
}

#[derive(Serialize)]
struct LenderStatus {
    address: SocketAddr,
    id: String,
    host: String,
    /// The name of its machine or container, if it has no `--host`.
    #[serde(skip_serializing_if = "Option::is_none")]
    hostname: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    rack: Option<String>,
    pid: u32,
    up: bool,
    draining: bool,
    /// Whether it is up, and its connections are encrypted.
    tls: bool,
    /// Why it is not up.
    #[serde(skip_serializing_if = "Option::is_none")]
    error: Option<String>,
    /// Why jobs cannot use it, although it runs.
    #[serde(skip_serializing_if = "Option::is_none")]
    warning: Option<String>,
    #[serde(flatten)]
    counters: Counters,
}

#[derive(Serialize)]
struct JobStatus {
    id: String,
    name: String,
    owner: String,
    /// `waiting`, `running`, or `silent` for a job that holds memory and no lease.
    state: &'static str,
    /// Its wait included.
    age_seconds: u64,
    program: String,
    host: String,
    pid: u32,
    local_memory_bytes: u64,
    max_local_memory_bytes: Option<u64>,
    reserved_bytes: u64,
    /// Counting one copy.
    far_bytes: u64,
    /// Counting both copies.
    lent_bytes: u64,
    bytes_per_second: Option<f64>,
    stalled_share: Option<f64>,
    step: Option<Step>,
}

impl Status {
    fn gather(directory: &Directory, secret: &Secret) -> Result<Self> {
        let roster = directory.roster().map_err(cluster::with_cure)?;
        let members = directory.members().map_err(cluster::with_cure)?;
        let answers = cluster::query_all(roster.iter().map(|record| &record.member), secret);
        // Silent lenders take seconds, in which the jobs' listed sizes catch up.
        let jobs = jobs::list(directory, secret).map_err(cluster::with_cure)?;
        if answers.iter().all(Result::is_err) {
            let mut errors =
                roster.iter().zip(&answers).filter_map(|(record, answer)| Some((record, answer.as_ref().err()?)));
            if let Some(message) = errors.find_map(|(record, error)| cluster::rejection(&record.member, error)) {
                bail!(message);
            }
        }
        let answered = roster.iter().zip(&answers).filter_map(|(it, answer)| Some((&it.member, answer.as_ref().ok()?)));
        let same_host_bytes = Report::same_host_bytes(answered.clone().map(|(it, report)| (it.host.as_str(), report)));
        let answered: Vec<_> = answered.collect();
        let risks = risks::assess(roster.iter().map(|it| &it.member), &answered, &jobs, directory, secret);
        let Jobs { leased, lapsed, .. } = jobs;
        let all_bytes = leased.iter().chain(&lapsed).filter_map(|job| job.far_bytes).sum::<u64>().max(1);
        let is_serving = |member: &&Member| !member.draining && members.iter().any(|it| it.id == member.id);
        let serving = Vec::from_iter(answered.iter().map(|&(member, _)| member).filter(is_serving));
        let tolerance = Tolerance::assess(&serving, &answered, risks);
        let same_rack_bytes = placement::same_rack_bytes(&answered);
        let lenders = roster
            .into_iter()
            .zip(&answers)
            .map(|(record, answer)| LenderStatus::new(record, &members, answer))
            .collect();
        let reports: Vec<_> = answers.into_iter().flatten().collect();
        let silent = lapsed.into_iter().map(|job| JobStatus { state: "silent", ..JobStatus::new(job, &reports) });
        let jobs = leased.into_iter().map(|job| JobStatus::new(job, &reports)).chain(silent).collect();
        Ok(Self {
            are_risks_known: risks.is_some(),
            under_replicated_bytes: risks.map_or(all_bytes, |it| it.under_replicated_bytes),
            no_standby_bytes: risks.map_or(all_bytes, |it| it.no_standby_bytes),
            // Such slabs are under-replicated too, unless a second look has shown that they were only being fenced.
            same_host_bytes: risks.map_or(same_host_bytes, |it| it.under_replicated_bytes.min(same_host_bytes)),
            same_rack_bytes: risks.map(|_| same_rack_bytes),
            survives: tolerance.survives,
            rack_warning: tolerance.survives.and(tolerance.weakness.clone()),
            tolerance,
            lenders,
            jobs,
        })
    }
}

impl LenderStatus {
    fn new(
        LenderRecord { member, pid, .. }: LenderRecord,
        members: &[Member],
        answer: &std::io::Result<Report>,
    ) -> Self {
        let counters = match answer {
            Ok(report) => report.counters.clone(),
            Err(_) => Counters { capacity_bytes: member.capacity_bytes, ..Counters::default() },
        };
        let (id, up, error) = (member.id.to_string(), answer.is_ok(), answer.as_ref().err().map(ToString::to_string));
        let warning = match answer {
            Ok(_) if members.iter().all(|it| it.id != member.id) => Some(cluster::without_lease(member.address)),
            Ok(report) => cluster::slowness(member.address, report),
            Err(error) => cluster::rejection(&member, error),
        };
        let (Member { address, host, hostname, rack, draining, .. }, tls) =
            (member, answer.as_ref().is_ok_and(|report| report.tls));
        Self { address, id, host, hostname, rack, pid, up, draining, tls, error, warning, counters }
    }

    fn row(&self) -> [String; 8] {
        let state = match (self.up, self.draining) {
            (false, _) => "DOWN",
            (true, true) => "draining",
            (true, false) => "up",
        };
        let Counters { capacity_bytes, used_bytes, served_bytes, written_bytes, .. } = self.counters;
        let [capacity, used, served, written] =
            [capacity_bytes, used_bytes, served_bytes, written_bytes].map(show_size);
        let host = self.hostname.as_ref().map_or_else(|| self.host.clone(), |name| format!("{name} ({})", self.host));
        [
            self.address.to_string(),
            self.rack.as_ref().map_or_else(|| host.clone(), |rack| format!("{rack}/{host}")),
            state.into(),
            self.pid.to_string(),
            capacity,
            used,
            served,
            written,
        ]
    }
}

impl JobStatus {
    fn new(job: JobRecord, reports: &[Report]) -> Self {
        let copies = reports.iter().flat_map(|report| &report.copies).filter(|copy| copy.job.job() == job.id);
        let slabs: BTreeMap<_, _> = copies.clone().map(|copy| ((copy.job, copy.slab), copy.bytes)).collect();
        Self {
            id: job.id.to_string(),
            state: if job.has_started() { "running" } else { "waiting" },
            name: job.name,
            owner: job.owner,
            age_seconds: host::unix_seconds().saturating_sub(job.submitted_at),
            program: job.program,
            host: job.host,
            pid: job.pid,
            local_memory_bytes: job.local_memory_bytes,
            max_local_memory_bytes: job.max_local_memory_bytes,
            reserved_bytes: job.reserved_bytes,
            far_bytes: slabs.values().sum(),
            lent_bytes: copies.map(|copy| copy.bytes).sum(),
            bytes_per_second: job.activity.map(|Activity { bytes_per_second, .. }| bytes_per_second),
            stalled_share: job.activity.map(|activity| activity.stalled_share),
            step: job.step.map(|step| Step { line: step.line.as_deref().map(printable), ..step }),
        }
    }

    fn step_row(&self) -> Option<[String; 5]> {
        let Step { program, pid, line } = self.step.clone().filter(|_| self.state == "running")?;
        Some([self.id.clone(), self.name.clone(), program, line.unwrap_or_else(|| "-".to_owned()), pid.to_string()])
    }

    fn row(&self) -> [String; 12] {
        let or_dash = |text: Option<String>| text.unwrap_or_else(|| "-".to_owned());
        [
            self.id.clone(),
            self.name.clone(),
            self.owner.clone(),
            self.state.to_owned(),
            self.host.clone(),
            self.pid.to_string(),
            show_age(self.age_seconds),
            show_size(self.local_memory_bytes),
            show_size(self.far_bytes),
            or_dash((self.reserved_bytes > 0).then(|| show_size(self.reserved_bytes))),
            or_dash(self.bytes_per_second.map(|rate| format!("{:.0} MB/s", rate / 1e6))),
            or_dash(self.stalled_share.map(|share| format!("{:.0}%", 100.0 * share))),
        ]
    }
}

impl fmt::Display for Status {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        if self.lenders.is_empty() {
            return writeln!(f, "No lenders have joined. Start one with `farside lend`.");
        }
        let header = ["LENDER", "HOST", "STATE", "PID", "CAPACITY", "USED", "SERVED", "WRITTEN"];
        writeln!(f, "{}", table::render(header, 3, self.lenders.iter().map(LenderStatus::row)))?;
        if !self.jobs.is_empty() {
            let header =
                ["JOB", "NAME", "OWNER", "STATE", "HOST", "PID", "AGE", "LOCAL", "FAR", "RESERVED", "RATE", "STALLED"];
            writeln!(f, "{}", table::render(header, 5, self.jobs.iter().map(JobStatus::row)))?;
        }
        let steps = Vec::from_iter(self.jobs.iter().filter_map(JobStatus::step_row));
        if !steps.is_empty() {
            writeln!(f, "{}", table::render(["JOB", "NAME", "STEP", "LINE", "PROCESS"], 4, steps.into_iter()))?;
        }
        let up: Vec<_> = self.lenders.iter().filter(|lender| lender.up).map(|lender| &lender.counters).collect();
        let used = show_size(up.iter().map(|counters| counters.used_bytes).sum());
        let capacity = show_size(up.iter().map(|counters| counters.capacity_bytes).sum());
        write!(f, "{} of {} lenders are up, with {used} of {capacity} in use. ", up.len(), self.lenders.len())?;
        match self.under_replicated_bytes {
            _ if !self.are_risks_known => writeln!(f, "Nothing is known of the data that is out of reach.")?,
            0 => writeln!(f, "Nothing awaits repair.")?,
            bytes => writeln!(f, "{} has only one copy in reach, or none.", show_size(bytes))?,
        }
        let serving = self.lenders.iter().filter(|lender| lender.up && !lender.draining);
        if let Some(obstacle) = placement::obstacle(&serving.map(|lender| lender.host.as_str()).collect::<Vec<_>>()) {
            writeln!(f, "Warning: {obstacle}.")?;
        } else {
            writeln!(f, "As things are, {}.", self.tolerance)?;
        }
        for warning in self.lenders.iter().flat_map(|lender| &lender.warning) {
            writeln!(f, "Warning: {warning}.")?;
        }
        for lender in self.lenders.iter().filter(|lender| lender.counters.excess_bytes > 0) {
            let excess = show_size(lender.counters.excess_bytes);
            writeln!(f, "{} keeps {excess} more than it should, until other lenders take the data.", lender.address)?;
        }
        let held_bytes = up.iter().map(|counters| counters.held_bytes).sum();
        if held_bytes > 0 {
            writeln!(f, "Another {} is held for reservations.", show_size(held_bytes))?;
        }
        if self.are_risks_known && self.no_standby_bytes > 0 {
            writeln!(f, "{} has no room set aside for its repair.", show_size(self.no_standby_bytes))?;
        }
        Ok(())
    }
}
