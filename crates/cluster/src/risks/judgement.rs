//! What follows from the lenders' reports, and from the silence of the rest. It has no sockets or clocks, so that a simulator runs it.
//!
//! A lender reports only what it holds or keeps room for, so a slab whose lenders are all lost is in no report.
//!
//! **Invariant: the reports show all of a job's slabs, until two hosts that it could have used are lost since the last clean look.**
//! Each slab had two hosts, so one still has it. A *clean look* finds nothing at risk, and strikes the lost lenders off the holders.
//!
//! Only beyond that point is a job's size compared with the reports. Its agent tells the present one. The listed one may be stale,
//! so without the agent no data is called safe. journal/risks-count-lost-hosts.md has the assumptions.

use std::collections::{BTreeMap, BTreeSet};

use farside_lender::Report;
use farside_wire::{JobId, LenderId, Member, Risks, SlabId, are_two_hosts};

use crate::bridge::Sizes;
use crate::directory::{JobRecord, Jobs, LenderLists};

/// How often a job that seems to miss something is compared with the reports. It may have grown or shrunk meanwhile.
const COMPARISONS: usize = 4;
/// A judgement begins again when a lender ceases to answer. After so many beginnings the risks are unknown.
const MAX_BEGINNINGS: usize = 8;

/// The questions that a judgement may ask. The cluster may change between any two.
pub trait Inquiry {
    /// What the directory says of the lenders, if it answers.
    fn lists(&mut self) -> Option<LenderLists>;
    /// The report of each of the `lenders`, if it answers.
    fn reports(&mut self, lenders: &[&Member]) -> Vec<Option<Report>>;
    /// The present sizes of those `jobs` whose agents answer.
    fn sizes(&mut self, jobs: &[&JobRecord]) -> BTreeMap<JobId, Sizes>;
    /// Those of the `lenders` whose machines say that nothing listens at their ports.
    fn dead(&mut self, lenders: &[&Member]) -> BTreeSet<LenderId>;
}

/// The lenders that have answered, each with its report.
pub type Answers = Vec<(Member, Report)>;

/// What a judgement has found.
#[derive(Debug)]
pub struct Verdict {
    /// The data at risk.
    pub risks: Risks,
    /// The lost lenders, if the look was clean.
    pub to_strike_off: Vec<LenderId>,
}

/// A lender that had answered does so no longer. These are the others' latest answers.
struct Dropout(Answers);

/// Judges the data of the `jobs`, given the `answers` of the lenders that were `asked`. `None` if some may be out of sight.
pub fn judge(
    mut asked: BTreeSet<LenderId>,
    mut answers: Answers,
    jobs: &Jobs,
    inquiry: &mut impl Inquiry,
) -> Option<Verdict> {
    for _ in 0..MAX_BEGINNINGS {
        let lists = inquiry.lists()?;
        let newcomers = Vec::from_iter(lists.roster.iter().filter(|member| asked.insert(member.id)));
        answers.extend(ask(&newcomers, inquiry));
        // An empty roster may be one that etcd has lost.
        if answers.is_empty() {
            return None;
        }
        match look(&lists, &answers, jobs, inquiry) {
            Ok(verdict) => return verdict,
            Err(Dropout(later)) => answers = later,
        }
    }
    None
}

/// For a job's agent: the lenders that have no lease and do not answer, if each of the job's slabs has two hosts without them.
pub fn unused_lenders(job: &JobRecord, inquiry: &mut impl Inquiry) -> Option<BTreeSet<LenderId>> {
    let lists = inquiry.lists()?;
    let mut answers = ask(&Vec::from_iter(&lists.roster), inquiry);
    for (_, report) in &mut answers {
        report.copies.retain(|copy| copy.job.job() == job.id);
        report.promises.retain(|(heap, ..)| heap.job() == job.id);
    }
    if Report::risks(by_host(&answers), || None).under_replicated_bytes > 0 {
        return None;
    }
    let missing = missing_bytes_by_job(vec![job], |_, sizes| sizes.requested_bytes, &answers, inquiry).ok()?;
    let mut unused = lists.absent();
    unused.retain(|&lender| answers.iter().all(|(member, _)| member.id != lender));
    (missing.get(&job.id) == Some(&0)).then_some(unused)
}

fn look(
    lists: &LenderLists,
    answers: &Answers,
    jobs: &Jobs,
    inquiry: &mut impl Inquiry,
) -> Result<Option<Verdict>, Dropout> {
    let mut risks = risks_in_sight(answers, inquiry)?;
    let mut losses = Losses::new(lists, answers);
    let reports = || answers.iter().map(|(_, report)| report);
    let known = BTreeSet::from_iter(reports().flat_map(Report::jobs));
    // The list of holders may have been lost together with such a job's lenders.
    let has_no_trace = |job: &JobRecord| job.far_bytes > Some(0) && !known.contains(&job.id);
    let is_doubted = |job: &&JobRecord| !job.is_waiting && (losses.may_hide(job) || has_no_trace(job));

    // Each call would stay in the queue of a suspended job's agent.
    let seems_awake = |job: &&JobRecord| reports().all(|report| !report.silent.contains(&job.id));
    let awake = jobs.leased.iter().chain(jobs.lapsed.iter().filter(seems_awake));
    // A slab that is half granted could stand in for a hidden one. But a suspended job's request may never reach a lender.
    let size = |job: &JobRecord, sizes: Sizes| match losses.may_hide(job) {
        true => sizes.requested_bytes,
        false => sizes.granted_bytes,
    };
    let missing = missing_bytes_by_job(awake.filter(is_doubted).collect(), size, answers, inquiry)?;
    risks.under_replicated_bytes += missing.values().sum::<u64>();

    let mut untold = Vec::from_iter(jobs.leased.iter().chain(&jobs.lapsed).filter(is_doubted));
    untold.retain(|job| !missing.contains_key(&job.id));
    if !untold.is_empty() {
        losses.leave_out_the_dead(inquiry);
    }
    untold.retain(|job| {
        let has_lease = jobs.leased.iter().any(|leased| leased.id == job.id);
        has_no_trace(job) || if has_lease { losses.may_hide_despite_its_word(job) } else { losses.may_hide(job) }
    });
    let seen = bytes_by_job(&seen_slabs(answers));
    for job in &untold {
        let seen_bytes = seen.get(&job.id).copied().unwrap_or(0);
        risks.under_replicated_bytes += job.far_bytes.unwrap_or(0).saturating_sub(seen_bytes);
    }

    Ok(if risks.under_replicated_bytes > 0 {
        Some(Verdict { risks, to_strike_off: Vec::new() })
    } else {
        untold.is_empty().then(|| Verdict { risks, to_strike_off: losses.recent.into_keys().collect() })
    })
}

/// The lenders that do not answer, and may have data.
struct Losses<'a> {
    /// Those that were lost since the last clean look, with their hosts.
    recent: BTreeMap<LenderId, &'a str>,
    /// Those that were struck off. One may be cut off together with a job, and take its new slabs.
    earlier: Vec<&'a Member>,
    leased: &'a BTreeSet<LenderId>,
}

impl<'a> Losses<'a> {
    fn new(lists: &'a LenderLists, answers: &Answers) -> Self {
        let answering = BTreeSet::from_iter(answers.iter().map(|(member, _)| member.id));
        let mut recent = BTreeMap::from_iter(lists.holders.iter().map(|(&lender, host)| (lender, host.as_str())));
        recent.retain(|lender, _| !answering.contains(lender));
        let mut earlier = Vec::new();
        for member in lists.roster.iter().filter(|member| !answering.contains(&member.id)) {
            if let Some(host) = recent.get_mut(&member.id) {
                // The roster has one name for each host.
                *host = &member.host;
            } else if !member.draining {
                earlier.push(member);
            }
        }
        Self { recent, earlier, leased: &lists.leased }
    }

    /// A lender that was struck off and has ended takes no slabs. It may take seconds to find that out.
    fn leave_out_the_dead(&mut self, inquiry: &mut impl Inquiry) {
        let dead = inquiry.dead(&self.earlier);
        // It may have returned with new slabs, and died, since the lists were read.
        if let Some(LenderLists { holders, .. }) = inquiry.lists() {
            self.earlier.retain(|member| !dead.contains(&member.id) || holders.contains_key(&member.id));
        }
    }

    /// Whether both copies of one of the job's slabs may be on these lenders.
    fn may_hide(&self, job: &JobRecord) -> bool {
        are_two_hosts(self.recent.values().copied().chain(self.earlier_hosts(job)))
    }

    /// The same for a job that holds its lease. Had an unused lender returned since, the job's agent would have taken its word back.
    fn may_hide_despite_its_word(&self, job: &JobRecord) -> bool {
        let recent = self.recent.iter().filter(|&(&lender, _)| !self.is_unused(lender, job));
        are_two_hosts(recent.map(|(_, &host)| host).chain(self.earlier_hosts(job)))
    }

    fn earlier_hosts(&self, job: &JobRecord) -> impl Iterator<Item = &'a str> {
        self.earlier.iter().filter(move |member| !self.is_unused(member.id, job)).map(|member| member.host.as_str())
    }

    fn is_unused(&self, lender: LenderId, job: &JobRecord) -> bool {
        job.unused_lenders.contains(&lender) && !self.leased.contains(&lender)
    }
}

fn ask(lenders: &[&Member], inquiry: &mut impl Inquiry) -> Answers {
    let reports = inquiry.reports(lenders);
    lenders.iter().zip(reports).filter_map(|(&member, report)| Some((member.clone(), report?))).collect()
}

/// The same lenders' next answers, in the same order.
fn ask_again(answers: &Answers, inquiry: &mut impl Inquiry) -> Result<Answers, Dropout> {
    let later = ask(&Vec::from_iter(answers.iter().map(|(member, _)| member)), inquiry);
    if later.len() == answers.len() { Ok(later) } else { Err(Dropout(later)) }
}

fn by_host(answers: &Answers) -> impl Iterator<Item = (&str, &Report)> {
    answers.iter().map(|(member, report)| (member.host.as_str(), report))
}

/// The risks of the slabs that some report shows.
fn risks_in_sight(answers: &Answers, inquiry: &mut impl Inquiry) -> Result<Risks, Dropout> {
    let mut dropout = None;
    let risks = Report::risks(by_host(answers), || {
        let later = ask_again(answers, inquiry).map_err(|it| dropout = Some(it)).ok()?;
        Some(by_host(answers).zip(later).map(|((host, _), (_, report))| (host, report)).collect())
    });
    dropout.map_or(Ok(risks), Err)
}

/// By how much the present `size` of each job whose agent answers exceeds what the lenders with the `answers` now show of it.
fn missing_bytes_by_job(
    mut jobs: Vec<&JobRecord>,
    size: impl Fn(&JobRecord, Sizes) -> u64,
    answers: &Answers,
    inquiry: &mut impl Inquiry,
) -> Result<BTreeMap<JobId, u64>, Dropout> {
    let mut missing = BTreeMap::new();
    let mut before = seen_slabs(answers);
    for _ in 0..COMPARISONS {
        let sizes = inquiry.sizes(&jobs);
        jobs.retain(|job| sizes.contains_key(&job.id));
        if jobs.is_empty() {
            break;
        }
        // A slab that is seen before and after the size is told is part of it. Any other could stand in for one that is missing.
        let after = seen_slabs(&ask_again(answers, inquiry)?);
        before.retain(|slab, _| after.contains_key(slab));
        let seen = bytes_by_job(&before);
        for job in &jobs {
            missing.insert(job.id, size(job, sizes[&job.id]).saturating_sub(seen.get(&job.id).copied().unwrap_or(0)));
        }
        jobs.retain(|job| missing[&job.id] > 0);
        before = after;
    }
    Ok(missing)
}

/// The size of each slab that [`Report::risks`] judges: by a copy, or by a promise for a pair that is out of reach.
fn seen_slabs(answers: &Answers) -> BTreeMap<(JobId, SlabId), u64> {
    let in_reach = BTreeSet::from_iter(answers.iter().map(|(member, _)| member.id));
    let mut slabs = BTreeMap::new();
    for (_, report) in answers {
        slabs.extend(report.copies.iter().map(|copy| ((copy.job, copy.slab), copy.bytes)));
        let promises = report.promises.iter();
        let judged = promises.filter(|(.., it)| !in_reach.contains(&it.against) && !in_reach.contains(&it.partner));
        slabs.extend(judged.map(|&(heap, slab, promise)| ((heap, slab), promise.bytes)));
    }
    slabs
}

fn bytes_by_job(slabs: &BTreeMap<(JobId, SlabId), u64>) -> BTreeMap<JobId, u64> {
    let mut sums = BTreeMap::new();
    for ((heap, _), bytes) in slabs {
        *sums.entry(heap.job()).or_default() += bytes;
    }
    sums
}
