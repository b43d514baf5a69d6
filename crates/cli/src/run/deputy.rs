//! The agent's deputy: it does what a job cannot do without, while its agent is dead or stopped.
//!
//! It reads the directory for a process that has lost its lenders, and frees the heaps of processes that have ended. Neither does harm beside
//! a working agent, so it need not know how that is. It is a thread of the gatekeeper's, which a job cannot outlive.

use std::collections::BTreeSet;
use std::os::fd::OwnedFd;
use std::sync::atomic::Ordering::SeqCst;
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use anyhow::Result;
use farside_directory::{Cluster, Directory};
use farside_launch::{Commons, Link, Seat};
use farside_shelter::passing;
use farside_wire::{JobId, Member, Secret};
use rustix::event::{PollFd, PollFlags};
use rustix::io::Errno;
use serde::{Deserialize, Serialize};

use super::freeing::Freer;
use super::processes::{await_any, handle_of, has_ended};

const PERIOD: Duration = Duration::from_millis(250);
/// A working agent has mostly seen to a process's end within this time.
const HEAD_START: Duration = Duration::from_millis(50);
/// An answer is withdrawn after this long, lest a later question get it.
const ANSWER_LIFE: Duration = Duration::from_secs(5);

/// What `farside run` tells the deputy.
#[derive(Serialize, Deserialize)]
pub struct Brief {
    pub cluster: Cluster,
    pub secret: Secret,
    pub job: JobId,
    /// The id of the job's first process.
    pub pid: u32,
}

impl Brief {
    /// `commons` is the file of the job's.
    pub fn send(&self, commons: OwnedFd, link: &Link) -> std::io::Result<()> {
        link.send(self).and_then(|()| passing::send(link, commons))
    }

    fn lenders(&self) -> Option<Vec<Member>> {
        Directory::new(self.cluster.clone(), self.secret.clone()).ok()?.members().ok()
    }
}

/// Takes a brief from `link`. The thread ends with the job.
pub fn start(link: &Link) -> Result<Option<JoinHandle<()>>> {
    let brief: Brief = link.receive()?;
    let commons = Commons::map(passing::receive(link)?.ok_or(Errno::MFILE)?)?;
    let deputy = thread::Builder::new().name("deputy".into()).spawn(move || {
        // SAFETY: it uses only descriptors that it opens itself.
        let _ = unsafe { farside_shelter::use_private_descriptors(&[libc::STDERR_FILENO]) };
        serve(&brief, commons);
    });
    Ok(deputy.ok())
}

fn serve(brief: &Brief, commons: &Commons) {
    let (freer, mut freed, mut answered_at) = (Freer::new(brief.secret.clone()), BTreeSet::new(), None);
    let mut first = handle_of(brief.pid).ok();
    loop {
        first.take_if(|first| has_ended(first, Some(Duration::ZERO)));
        let (living, ended) = heaps(brief.job, commons);
        if commons.is_closed() || first.is_none() && living.is_empty() {
            return;
        }
        if commons.enquiry.take_question()
            && let Some(mut lenders) = brief.lenders()
        {
            fastrand::shuffle(&mut lenders);
            commons.enquiry.answer(&lenders);
            answered_at = Some(Instant::now());
        } else if answered_at.take_if(|at| at.elapsed() > ANSWER_LIFE).is_some() {
            commons.enquiry.withdraw_answer();
        }
        if !ended.is_subset(&freed) {
            thread::sleep(HEAD_START);
            let left = &(&ended & &heaps(brief.job, commons).1) - &freed;
            if let Some(lenders) = left.first().and_then(|_| brief.lenders()) {
                left.iter().for_each(|&heap| freer.free_heap(heap, &lenders));
                freed = ended;
            }
        }
        let mut ends = Vec::from_iter(living.iter().chain(&first).map(|process| PollFd::new(process, PollFlags::IN)));
        await_any(&mut ends, Some(PERIOD));
    }
}

/// Of the processes that have seats: the living, and the far heaps of the ended. Those cease to count towards the job's limit.
fn heaps(job: JobId, commons: &Commons) -> (Vec<OwnedFd>, BTreeSet<JobId>) {
    let (mut living, mut ended) = (Vec::new(), BTreeSet::new());
    for Seat { heap, pid, is_far, reserved_bytes, .. } in &commons.seats {
        let number = heap.load(SeqCst);
        match handle_of(pid.load(SeqCst)) {
            Ok(process) if !has_ended(&process, Some(Duration::ZERO)) => living.push(process),
            // No number is used twice, so the seat has not changed hands meanwhile.
            Ok(_) | Err(Errno::SRCH) if is_far.load(SeqCst) && number != 0 && heap.load(SeqCst) == number => {
                reserved_bytes.store(0, SeqCst);
                ended.insert(job.heap(number));
            }
            _ => {}
        }
    }
    (living, ended)
}
