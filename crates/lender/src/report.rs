//! What a lender says about itself, and what follows from all lenders' reports.

use std::collections::{HashMap, HashSet};
use std::io::{self, Read, Write};
use std::net::SocketAddr;
use std::time::Duration;

use farside_wire::control::{Abandoned, Answer, Command, Help, Outcome};
use farside_wire::handshake::Role;
use farside_wire::{Epoch, JobId, LenderId, Member, Risks, Secret, SlabId, are_two_hosts, control};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::dial::dial;
use crate::slack::{Promise, Slack};

/// Room for the copies of a lender of several terabytes.
const MAX_REPORT_BYTES: usize = 64 << 20;
/// How often lenders are asked again about slabs that seem to be at risk. A move has several fences, and a look may meet each.
const FURTHER_LOOKS: usize = 3;

/// A lender, with its host.
type Holder<'a> = (&'a str, LenderId);

/// What a lender has done since it started.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Counters {
    /// All that it lends, slack included.
    pub capacity_bytes: u64,
    /// The memory that it has from its machine. That is its capacity, unless it has been drained.
    pub committed_bytes: u64,
    /// The part of the capacity that it would give back, but keeps for data that has not moved yet. In a drain, all that it needs.
    pub excess_bytes: u64,
    /// The part of the capacity that only repair may use. Promises that would not keep it from stopping are left out.
    pub slack_bytes: u64,
    /// Free memory that is kept for jobs which have reserved it.
    pub held_bytes: u64,
    /// The size of all slabs here.
    pub used_bytes: u64,
    /// The jobs for which it keeps memory, and from which it has heard nothing lately.
    pub silent_jobs: u64,
    /// Payload read by jobs and by other lenders.
    pub served_bytes: u64,
    /// Payload written by jobs and by repair.
    pub written_bytes: u64,
    /// Requests answered.
    pub requests: u64,
    /// Connections closed for a bad proof or a bad frame, or to keep the lender's buffers bounded.
    pub rejected_connections: u64,
    /// Connections open now.
    pub connections: u64,
    /// Time that the workers spent on requests, not on polling.
    pub busy_ns: u64,
    /// Demand reads by their wait in the queue: entry `i` counts those under `2^(i/4)` µs that no earlier one does.
    pub demand_wait_histogram: Vec<u64>,
}

impl Counters {
    /// How fine [`Self::demand_wait_histogram`] is.
    pub const WAIT_BUCKETS_PER_DOUBLING: u32 = 4;
}

/// A lender's answer to [`query`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Report {
    /// Who answered.
    pub id: LenderId,
    /// Whether connections to it are encrypted.
    pub tls: bool,
    /// Its limit on open files.
    pub descriptor_limit: u64,
    /// The capacity that it was started with.
    pub max_capacity_bytes: u64,
    /// Its counters.
    pub counters: Counters,
    /// The jobs for which it keeps anything: a copy, room for one, or a reservation.
    pub holders: Vec<JobId>,
    /// Those of them whose memory could be had.
    pub abandoned: Vec<Abandoned>,
    /// The jobs that it has not given up, whether or not it keeps anything for them.
    pub accounts: Vec<AccountReport>,
    /// The jobs that have a connection to it.
    pub connected: Vec<JobId>,
    /// The holders that have sent nothing lately. A dead machine's connections last for minutes.
    pub silent: Vec<JobId>,
    /// How many heaps find it far slower than the other lenders.
    pub slowed_jobs: u64,
    /// Its copies that have all of their slab, as of some epoch.
    pub copies: Vec<CopyReport>,
    /// Those that are being filled. Each may have writes that all copies of earlier epochs have missed.
    pub incomplete: Vec<(JobId, SlabId, Epoch)>,
    /// The slabs for whose repair it keeps room, each with the lender whose loss that is for.
    pub standbys: Vec<(JobId, SlabId, LenderId)>,
    /// All that it was to keep room for. If both copies of a slab are out of reach, this is the only sign of it.
    pub promises: Vec<(JobId, SlabId, Promise)>,
}

/// One job at one lender.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct AccountReport {
    /// The job.
    pub job: JobId,
    /// Its [hold](Command::Hold), filled or not.
    pub held_bytes: u64,
    /// The largest hold that it would be granted.
    pub most_held_bytes: u64,
}

/// One complete copy of a slab.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CopyReport {
    /// The slab's owner.
    pub job: JobId,
    /// The slab.
    pub slab: SlabId,
    /// A copy in an older epoch than another of its slab may have missed writes.
    pub epoch: Epoch,
    /// Its size.
    pub bytes: u64,
    /// Its lender is about to drop it, so nobody may count on it.
    pub is_doomed: bool,
}

/// Asks a lender for its counters and copies, and gives up when it is silent for `timeout`. Another lender at its address
/// is [`io::ErrorKind::AddrInUse`].
///
/// A wrong secret is [`io::ErrorKind::PermissionDenied`], and another protocol version [`io::ErrorKind::Unsupported`].
pub fn query(lender: LenderId, address: SocketAddr, secret: &Secret, timeout: Duration) -> io::Result<Report> {
    let mut stream = dial(None, lender, address, secret, Role::Observer, timeout)?;
    receive(&mut stream, &mut Vec::new())
}

/// Asks a lender to keep `bytes` for a job, and says whether it does. See [`Command::Hold`].
pub fn hold(lender: &Member, secret: &Secret, job: JobId, bytes: u64, timeout: Duration) -> io::Result<bool> {
    Ok(tell(lender.id, lender.address, secret, job, Command::Hold { bytes }, timeout)? == Outcome::Held)
}

/// Likewise, in the place of abandoned jobs. See [`Command::HoldInstead`].
pub fn hold_instead(
    lender: &Member,
    secret: &Secret,
    job: JobId,
    bytes: u64,
    freed_bytes: u64,
    timeout: Duration,
) -> io::Result<bool> {
    let command = if freed_bytes == 0 { Command::Hold { bytes } } else { Command::HoldInstead { bytes, freed_bytes } };
    Ok(tell(lender.id, lender.address, secret, job, command, timeout)? == Outcome::Held)
}

/// Asks the other jobs on a lender to drop their extra copies, for a job that has not started yet. See [`Command::Appeal`].
pub fn appeal(lender: &Member, secret: &Secret, job: JobId, timeout: Duration) -> io::Result<()> {
    tell(lender.id, lender.address, secret, job, Command::Appeal(Help::DropSpares), timeout).map(drop)
}

/// Tells a lender that a heap has ended. See [`Command::Reclaim`].
pub fn reclaim(lender: &Member, secret: &Secret, job: JobId, timeout: Duration) -> io::Result<()> {
    match tell(lender.id, lender.address, secret, job, Command::Reclaim, timeout) {
        Err(error) if error.kind() != io::ErrorKind::NotFound => Err(error),
        _ => Ok(()),
    }
}

/// Has a lender take the memory of a `silent` job, if that is abandoned there, because `job` needs it. See [`Command::Forfeit`].
pub fn forfeit(lender: &Member, secret: &Secret, job: JobId, silent: JobId, timeout: Duration) -> io::Result<()> {
    tell(lender.id, lender.address, secret, job, Command::Forfeit(silent), timeout).map(drop)
}

pub(crate) fn tell(
    lender: LenderId,
    address: SocketAddr,
    secret: &Secret,
    job: JobId,
    command: Command,
    timeout: Duration,
) -> io::Result<Outcome> {
    // The job's own sessions are numbered from 1.
    let mut stream = dial(None, lender, address, secret, Role::Control(job, 0), timeout)?;
    stream.write_all(&control::encode(&command))?;
    stream.flush()?;
    Ok(receive::<Answer>(&mut stream, &mut Vec::new())?.outcome)
}

/// Reads one message. What came after it stays in `received`.
pub(crate) fn receive<T: DeserializeOwned>(stream: &mut impl Read, received: &mut Vec<u8>) -> io::Result<T> {
    let mut piece = vec![0; 64 << 10];
    loop {
        if let Some((message, bytes)) = control::decode(received, MAX_REPORT_BYTES)? {
            received.drain(..bytes);
            return Ok(message);
        }
        match stream.read(&mut piece) {
            Ok(0) => return Err(io::ErrorKind::UnexpectedEof.into()),
            Ok(bytes) => received.extend_from_slice(&piece[..bytes]),
            Err(error) if error.kind() == io::ErrorKind::Interrupted => {}
            Err(error) => return Err(error),
        }
    }
}

impl Report {
    /// Those that have an account.
    pub fn jobs(&self) -> Vec<JobId> {
        self.accounts.iter().map(|account| account.job).collect()
    }

    /// The room, copies and promises that it would show if those of its jobs that are among the `gone` had been forfeited.
    #[must_use]
    pub fn without(&self, gone: &[JobId]) -> Self {
        let slack_bytes = |counts: &dyn Fn(JobId) -> bool| {
            let mut slack = Slack::default();
            self.promises.iter().filter(|it| counts(it.0)).for_each(|(.., promise)| slack.add(promise));
            slack.bytes()
        };
        let stays = |heap: JobId| !gone.contains(&heap.job());
        let mut report = self.clone();
        let counters = &mut report.counters;
        for it in self.abandoned.iter().filter(|it| !stays(it.job)) {
            // A job's promises lie within what is held for it.
            let held_bytes = it.held_bytes.saturating_sub(slack_bytes(&|heap| heap.job() == it.job));
            counters.held_bytes = counters.held_bytes.saturating_sub(held_bytes);
            counters.used_bytes = counters.used_bytes.saturating_sub(it.used_bytes);
        }
        counters.slack_bytes = counters.slack_bytes.min(slack_bytes(&stays));
        report.copies.retain(|copy| stays(copy.job));
        report.promises.retain(|&(job, ..)| stays(job));
        report
    }

    /// Judges the slabs by their current copies on the lenders that answered, each of which comes with its host.
    ///
    /// Reports are not of one moment, so a slab that is moving can seem to lack a copy: one is seen before its fence and the other
    /// after. Likewise one that is being granted or freed can seem to lack a standby.
    /// Such slabs are judged anew, a few times at most, by the same lenders' next reports from `ask_again`, if they all answer.
    pub fn risks<'a>(
        reports: impl IntoIterator<Item = (&'a str, &'a Self)>,
        mut ask_again: impl FnMut() -> Option<Vec<(&'a str, Self)>>,
    ) -> Risks {
        let mut slabs = Self::risks_by_slab(reports);
        let is_at_risk = |risks: &Risks| *risks != Risks::default();
        for _ in 0..FURTHER_LOOKS {
            let Some(reports) = slabs.values().any(is_at_risk).then(&mut ask_again).flatten() else { break };
            let later = Self::risks_by_slab(reports.iter().map(|(host, report)| (*host, report)));
            for (slab, risks) in slabs.iter_mut().filter(|(_, risks)| is_at_risk(risks)) {
                let again = later.get(slab).copied().unwrap_or_default();
                // One that has been seen with two copies may only have met a fence since.
                if again.under_replicated_bytes <= risks.under_replicated_bytes {
                    *risks = again;
                }
            }
        }
        let sum = |bytes: fn(&Risks) -> u64| slabs.values().map(bytes).sum();
        Risks {
            under_replicated_bytes: sum(|risks| risks.under_replicated_bytes),
            no_standby_bytes: sum(|risks| risks.no_standby_bytes),
        }
    }

    /// The size of the slabs with two current copies or more, all on one host. They count as under-replicated too.
    pub fn same_host_bytes<'a>(reports: impl IntoIterator<Item = (&'a str, &'a Self)>) -> u64 {
        let is_on_one_host =
            |holders: &[Holder<'_>]| holders.len() >= 2 && !are_two_hosts(holders.iter().map(|&(host, _)| host));
        Self::newest(reports).values().filter(|(_, holders)| is_on_one_host(holders)).map(|(copy, _)| copy.bytes).sum()
    }

    /// For each slab, a copy in its latest epoch, and who holds such a one.
    fn newest<'a>(
        reports: impl IntoIterator<Item = (&'a str, &'a Self)>,
    ) -> HashMap<(JobId, SlabId), (&'a CopyReport, Vec<Holder<'a>>)> {
        let mut newest = HashMap::<_, (&CopyReport, Vec<_>)>::new();
        let mut incomplete = Vec::new();
        for (host, report) in reports {
            incomplete.extend_from_slice(&report.incomplete);
            for copy in &report.copies {
                let (known, holders) = newest.entry((copy.job, copy.slab)).or_insert((copy, Vec::new()));
                if copy.epoch > known.epoch {
                    (*known, *holders) = (copy, Vec::new());
                }
                holders.extend((copy.epoch == known.epoch && !copy.is_doomed).then_some((host, report.id)));
            }
        }
        for (job, slab, epoch) in incomplete {
            newest.entry((job, slab)).and_modify(|(known, holders)| holders.retain(|_| known.epoch >= epoch));
        }
        newest
    }

    fn risks_by_slab<'a>(reports: impl IntoIterator<Item = (&'a str, &'a Self)>) -> HashMap<(JobId, SlabId), Risks> {
        let reports: Vec<_> = reports.into_iter().collect();
        let newest = Self::newest(reports.iter().copied());
        let mut standbys = HashSet::<&(JobId, SlabId, LenderId)>::new();
        let (mut promised, mut in_reach) = (Vec::new(), HashSet::new());
        for (_, report) in reports {
            in_reach.insert(report.id);
            promised.extend(report.promises.iter().map(|&(job, slab, promise)| ((job, slab), promise)));
            standbys.extend(&report.standbys);
        }
        let mut slabs = HashMap::<_, Risks>::new();
        for (&(job, slab), (copy, holders)) in &newest {
            let hosts: Vec<&str> = holders.iter().map(|&(host, _)| host).collect();
            let has_standby = holders.iter().all(|&(_, lender)| standbys.contains(&(job, slab, lender)));
            slabs.entry((job, slab)).or_default().count(copy.bytes, &hosts, has_standby);
        }
        for (slab, Promise { bytes, against, partner }) in promised {
            // While a lender of the pair answers, the slab may just be on its way in or out.
            if !slabs.contains_key(&slab) && !in_reach.contains(&against) && !in_reach.contains(&partner) {
                slabs.entry(slab).or_default().count(bytes, &[], true);
            }
        }
        slabs
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each copy is a slab's number, which is also its size, and an epoch.
    fn report(copies: &[(u64, u32)]) -> Report {
        Report {
            accounts: Vec::new(),
            descriptor_limit: 0,
            max_capacity_bytes: 0,
            id: LenderId(0),
            tls: false,
            counters: Counters::default(),
            copies: Vec::from_iter(copies.iter().map(|&(slab, epoch)| CopyReport {
                job: JobId(1),
                slab: SlabId(slab),
                epoch: Epoch(epoch),
                bytes: slab,
                is_doomed: false,
            })),
            incomplete: Vec::new(),
            holders: Vec::new(),
            abandoned: Vec::new(),
            connected: Vec::new(),
            silent: Vec::new(),
            slowed_jobs: 0,
            standbys: Vec::new(),
            promises: Vec::new(),
        }
    }

    #[test]
    fn a_copy_that_was_seen_just_before_its_fence_is_a_second_copy() {
        // Slab 1 stays stale, 10 was being fenced, 100 was being freed, and 1000 is being fenced at the second look.
        let first = [report(&[(1, 0), (10, 0), (100, 0), (1000, 0)]), report(&[(1, 1), (10, 1), (1000, 0)])];
        let later = [report(&[(1, 0), (10, 1), (1000, 0)]), report(&[(1, 1), (10, 1), (1000, 1)])];
        let risks = |do_all_answer: bool| {
            let ask_again = || do_all_answer.then(|| ["a", "b"].into_iter().zip(later.clone()).collect());
            Report::risks(["a", "b"].into_iter().zip(&first), ask_again).under_replicated_bytes
        };
        assert_eq!([risks(true), risks(false)], [1, 111]);
    }

    #[test]
    fn a_slab_whose_standby_was_seen_just_before_its_promise_has_one() {
        // Slab 1 stays without, 10 was being granted, and 100 was being freed.
        let first = [report(&[(1, 0), (10, 0), (100, 0)]), report(&[(1, 0), (10, 0), (100, 0)]), report(&[])];
        let mut later = [report(&[(1, 0), (10, 0)]), report(&[(1, 0), (10, 0)]), report(&[])];
        later[2].standbys = vec![(JobId(1), SlabId(10), LenderId(0))];
        let ask_again = || Some(["a", "b", "c"].into_iter().zip(later.clone()).collect());
        assert_eq!(Report::risks(["a", "b", "c"].into_iter().zip(&first), ask_again).no_standby_bytes, 1);
    }

    #[test]
    fn a_doomed_copy_is_no_second_copy() {
        let mut reports = [report(&[(1, 0), (10, 0)]), report(&[(1, 0), (10, 0)])];
        reports[0].copies[0].is_doomed = true;
        assert_eq!(Report::risks(["a", "b"].into_iter().zip(&reports), || None).under_replicated_bytes, 1);
    }

    #[test]
    fn copies_that_are_older_than_an_incomplete_one_are_stale() {
        let mut reports = [report(&[(1, 0), (10, 1)]), report(&[(1, 0), (10, 1)]), report(&[])];
        reports[2].incomplete = [1, 10, 100].map(|slab| (reports[0].copies[0].job, SlabId(slab), Epoch(1))).into();
        assert_eq!(Report::risks(["a", "b", "c"].into_iter().zip(&reports), || None).under_replicated_bytes, 1);
    }

    #[test]
    fn a_stale_copy_is_no_second_copy() {
        let reports = [report(&[(1, 0), (10, 0), (100, 0)]), report(&[(1, 0), (10, 1)])];
        let risks = |hosts: [&str; 2]| {
            Report::risks(hosts.into_iter().zip(&reports), || Some(hosts.into_iter().zip(reports.clone()).collect()))
        };
        assert_eq!(risks(["a", "b"]), Risks { under_replicated_bytes: 110, no_standby_bytes: 1 });
        assert_eq!(risks(["a", "a"]).under_replicated_bytes, 111);
        assert_eq!([["a", "b"], ["a", "a"]].map(|it| Report::same_host_bytes(it.into_iter().zip(&reports))), [0, 1]);
    }
}
