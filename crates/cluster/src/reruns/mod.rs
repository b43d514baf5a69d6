//! How a job and its rerun keep out of each other's way.
//!
//! The job runs only under a [`permit`], which etcd or half of its [`witnesses`] renew. The rerun's [`fence`] outwaits the last.
//! Those three and each lender's [book](farside_lender::reruns) have no sockets and no clock, and `tests/reruns` simulates them.
//!
//! **Invariant: only answers count.** A witness that is silent or unlisted has said neither yes nor no.

pub mod fence;
pub mod permit;
pub mod witnesses;

use std::collections::BTreeMap;
use std::io::ErrorKind;
use std::net::TcpStream;
use std::time::Instant;

use farside_lender::Lender;
use farside_lender::reruns::{Fate, Question};
use farside_wire::{JobId, LenderId, Member, Secret};
use serde::{Deserialize, Serialize};

use crate::cluster::{self, QUERY_TIMEOUT};
use crate::directory::{Cancellation, Directory, Error, JobRecord, Witness, printable};
use crate::{host, jobs};

/// Whether `new` names the `job`, by its id or its name, and has the same owner.
pub fn is_meant(job: &JobRecord, new: &JobRecord) -> bool {
    is_named(job, new)
        && printable(&job.owner) == printable(&new.owner)
        && job.account.as_ref().zip(new.account.as_ref()).is_none_or(|(old, new)| host::is_same_account(old, new))
}

/// Whether the `--replaces` of `new` is the `job`'s id or name.
pub fn is_named(job: &JobRecord, new: &JobRecord) -> bool {
    new.replaces
        .as_deref()
        .is_some_and(|wanted| job.id.to_string() == wanted || printable(&job.name) == printable(wanted))
}

/// How the orders of the rerun `new` name it.
pub fn canceller(new: &JobRecord) -> String {
    format!("`farside run --replaces` on {}", new.host)
}

/// All that it takes to ask etcd whether a job may go on.
#[derive(Serialize, Deserialize)]
pub struct Plea {
    /// The job's entry.
    pub record: JobRecord,
    /// The reruns that came before the job, and so do not end it.
    pub earlier_reruns: Vec<JobId>,
}

impl Plea {
    /// What etcd knows against the job. It may have been missing from the list, or have slept through an order.
    pub fn fate(&self, directory: &Directory) -> Result<Option<Fate>, Error> {
        let own = &self.record;
        // An etcd that has been restored or emptied lacks this job's own word.
        if let Some(name) = &own.replaces
            && !directory.reruns(name)?.iter().any(|it| it.owner == own.owner && it.submitted_at >= own.submitted_at)
        {
            // A full etcd must not keep the job from its fate.
            let _ = directory.note_rerun(own);
        }
        // A rival that started at the same time has left no note that counts.
        if let Some(fate) = directory.cancellation(own.id)?.and_then(Cancellation::into_fate) {
            return Ok(Some(fate));
        }
        let reruns = [directory.reruns(&own.name)?, directory.reruns(&own.id.to_string())?].concat();
        // An etcd that is restored from a backup brings old reruns back. Only the clocks tell those.
        let is_later = |new: &JobRecord| !self.earlier_reruns.contains(&new.id) && new.submitted_at >= own.submitted_at;
        Ok(match reruns.iter().find(|new| new.id != own.id && is_later(new) && is_meant(own, new)) {
            Some(new) => Some(Fate::Replaced(canceller(new))),
            None => directory.has_exited(own.id)?.then_some(Fate::Forgotten),
        })
    }
}

/// Does for the jobs that have pleaded with this `lender` what each would do itself, if it reached etcd. After a failure they plead again.
pub fn relay_pleas(lender: &Lender, directory: &Directory) -> Result<(), Error> {
    let pleas = lender.with_book(|book| book.take_pleas());
    let pleas = pleas.iter().filter_map(|text| serde_json::from_str::<Plea>(text).ok());
    // A job in the queue has no entry but the one under its lease.
    for plea in pleas.filter(|plea| !plea.record.is_waiting) {
        // The entry comes first: a rerun whose order is not found below will read this one, or a later.
        directory.list_again(&plea.record)?;
        let asked_at = Instant::now();
        let fate = plea.fate(directory)?;
        lender.with_book(|book| book.note_relayed(plea.record.id, plea.record.generation, asked_at, fate));
    }
    Ok(())
}

/// Gives up a silent job on an operator's word. No rerun finds it then, so this tells its witnesses, which may not hear etcd.
pub fn forget(job: &JobRecord, directory: &Directory, secret: &Secret) -> Result<(), Error> {
    directory.give_up(job)?;
    // One that misses this reads the notice of the exit.
    cluster::ask_all(job.witnesses.iter(), |Witness { lender, address, .. }| {
        farside_lender::ask((*lender)?, *address, secret, Question::Forget { job: job.id }, QUERY_TIMEOUT).ok()
    });
    Ok(())
}

/// Takes an operator's word that a lender is down for good, for the reruns of the jobs whose witness it is now. Returns those jobs.
///
/// A farewell would outlast the lender's return, if the operator is wrong. This lasts only until a job speaks to etcd again.
pub fn forget_witness(lender: LenderId, directory: &Directory) -> Result<Vec<JobRecord>, Error> {
    let mut jobs = jobs::all(jobs::with_dormant(directory)?);
    jobs.retain(|job| job.witnesses.iter().any(|witness| witness.lender == Some(lender)));
    for job in &jobs {
        directory.forget_witness(job.id, lender)?;
    }
    Ok(jobs)
}

/// For a lender that is about to register: notes the end of any that has crashed at its address, as the roster is about to forget that one.
pub fn succeed(member: &Member, directory: &Directory) -> Result<(), Error> {
    for predecessor in directory.roster()?.into_iter().map(|it| it.member) {
        let is_another = predecessor.address == member.address && predecessor.id != member.id;
        if is_another && directory.farewell(&Witness::from(&predecessor))?.is_none() {
            directory.note_farewell(predecessor.id, None)?;
        }
    }
    Ok(())
}

/// A lender's last act as a witness. It also speaks for any that has crashed on its host, since no lender may be left there to do so.
pub fn say_farewell(lender: &Lender, member: &Member, directory: &Directory) -> Result<(), Error> {
    directory.note_farewell(member.id, Some(&lender.with_book(|book| book.retire())))?;
    let own = Witness::from(member);
    let named = jobs::all(jobs::with_dormant(directory)?).into_iter().flat_map(|job| job.witnesses);
    let known = named.chain(directory.roster()?.into_iter().map(|it| Witness::from(&it.member)));
    let neighbours = BTreeMap::from_iter(known.filter(|it| it.is_near(&own)).filter_map(|it| Some((it.lender?, it))));
    for (id, neighbour) in neighbours {
        // Nothing cuts a host off from itself, and a lender that is only paused still takes calls.
        let has_ended = || match TcpStream::connect_timeout(&neighbour.address, QUERY_TIMEOUT) {
            _ if neighbour.address == own.address => Ok(true),
            Ok(_) => Ok(false),
            Err(error) if error.kind() == ErrorKind::ConnectionRefused => Ok(true),
            // A container may be unable to call its neighbour's published port.
            Err(_) => directory.members().map(|members| members.iter().all(|it| it.id != id)),
        };
        if directory.farewell(&neighbour)?.is_none() && has_ended()? {
            directory.note_farewell(id, None)?;
        }
    }
    Ok(())
}
