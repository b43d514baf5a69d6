//! How much of the cluster's data is at risk, as `status`, `doctor` and a lender's readiness see it.
//!
//! The [`judgement`] has no sockets or clocks. This module puts its questions to the real cluster.

pub mod judgement;
pub mod unused_lenders;

use std::collections::{BTreeMap, BTreeSet};
use std::io::ErrorKind;
use std::net::TcpStream;

use farside_lender::Report;
use farside_wire::{JobId, LenderId, Member, Risks, Secret};

use self::judgement::{Inquiry, Verdict};
use crate::bridge::Sizes;
use crate::directory::{Directory, Error, JobRecord, Jobs, LenderLists};
use crate::{cluster, jobs, liveness_probe};

/// Judges the data of the `jobs` by the `reports` of those lenders of the `roster` that have answered, which may be asked again.
/// `None` if nothing is known to be at risk, but some data may be out of sight. If all is safe, it strikes off the lenders that are lost.
pub fn assess<'a>(
    roster: impl IntoIterator<Item = &'a Member>,
    reports: &[(&Member, &Report)],
    jobs: &Jobs,
    directory: &Directory,
    secret: &Secret,
) -> Option<Risks> {
    let asked = roster.into_iter().map(|member| member.id).collect();
    let answers = reports.iter().map(|&(member, report)| (member.clone(), report.clone())).collect();
    let mut inquiry = Network { directory, secret, ask_sizes: |job| liveness_probe::ask_sizes(job, secret) };
    let Verdict { risks, to_strike_off } = judgement::judge(asked, answers, jobs, &mut inquiry)?;
    // If this fails, they go on counting, which is the safe side.
    let _ = to_strike_off.into_iter().try_for_each(|lender| directory.strike_off(lender));
    Some(risks)
}

/// Strikes off the lenders that have been replaced, if there are any, and if all data is safe without them.
pub fn account_for_replaced_lenders(directory: &Directory, secret: &Secret) -> Result<(), Error> {
    let LenderLists { roster, holders, .. } = directory.lender_lists()?;
    if holders.keys().any(|&holder| roster.iter().all(|member| member.id != holder)) {
        // With nobody asked yet, the judgement asks them all.
        assess([], &[], &jobs::list(directory, secret)?, directory, secret);
    }
    Ok(())
}

/// The real cluster.
struct Network<'a, F: Fn(&JobRecord) -> Option<Sizes>> {
    directory: &'a Directory,
    secret: &'a Secret,
    ask_sizes: F,
}

impl<F: Fn(&JobRecord) -> Option<Sizes> + Sync> Inquiry for Network<'_, F> {
    fn lists(&mut self) -> Option<LenderLists> {
        self.directory.lender_lists().ok()
    }

    fn reports(&mut self, lenders: &[&Member]) -> Vec<Option<Report>> {
        cluster::query_all(lenders.iter().copied(), self.secret).into_iter().map(Result::ok).collect()
    }

    fn sizes(&mut self, jobs: &[&JobRecord]) -> BTreeMap<JobId, Sizes> {
        let ask = |job: &JobRecord| Some((job.id, (self.ask_sizes)(job)?));
        cluster::ask_all(jobs.iter().copied(), ask).into_iter().flatten().collect()
    }

    fn dead(&mut self, lenders: &[&Member]) -> BTreeSet<LenderId> {
        let if_refused = |lender: &Member| {
            let error = TcpStream::connect_timeout(&lender.address, cluster::QUERY_TIMEOUT).err()?;
            (error.kind() == ErrorKind::ConnectionRefused).then_some(lender.id)
        };
        cluster::ask_all(lenders.iter().copied(), if_refused).into_iter().flatten().collect()
    }
}
