//! The agent's part in `farside cancel`.
//!
//! The kernel keeps signals from a container's first process if they come from inside, as the agent's do, unless it has a
//! handler. That goes even for SIGKILL. So the job is also told to end itself.

use std::sync::{Arc, mpsc};
use std::thread;
use std::time::Duration;

use farside_cluster::directory::{Cancellation, Directory, JobRecord};
use farside_launch::Event;
use farside_wire::JobId;
use rustix::process::Signal;
use rustix::time::{ClockId, clock_gettime};

use super::permit::Permit;
pub use super::standstill::Reason;
use super::tree::{Audience, Locals};
use crate::os::mark::Mark;

const POLL_INTERVAL: Duration = Duration::from_millis(250);
const KILLING_INTERVAL: Duration = Duration::from_secs(1);
/// For the job to say why it ends, before the signal comes.
const NOTICE_TIME: Duration = Duration::from_millis(200);
/// The longest that a slow etcd delays the signal.
const CONFIRMING_TIME: Duration = Duration::from_secs(2);

/// Starts a thread that ends the job, when an operator or a rerun asks for that.
pub fn obey(
    directory: Arc<Directory>,
    record: &JobRecord,
    audience: Audience,
    locals: Arc<Locals>,
    permit: Arc<Permit>,
) -> Reason {
    let JobRecord { id: job, pid, .. } = *record;
    let (mut watch, reason) = (directory.watch_cancellation(job), Reason::default());
    let shared_reason = Arc::clone(&reason);
    let record = record.clone();
    thread::spawn(move || {
        let signal = |signal| locals.signal_with_the_others(pid, signal);
        let (mut obeyed, mut kill_at) = audience.cancellation().unzip();
        while kill_at.is_none_or(|at| now() < at) {
            watch.wait(POLL_INTERVAL);
            let order = permit.revocation().or_else(|| watch.cancellation(job));
            let Some(order) = order.filter(|order| obeyed.as_ref() != Some(order)) else { continue };
            audience.note_cancellation(order.clone(), kill_at.unwrap_or(now().saturating_add(order.grace)));
            confirm(&directory, &record, &order, &locals);
            if kill_at.is_none() {
                let line = format!("{} has cancelled this job", order.by);
                // The job may be stopped, and be killed before it runs again.
                if let Some(printing) = audience.print(format!("farside: {line}\n")) {
                    let _ = printing.recv_timeout(farside_shelter::PRINTING_TIME);
                } else {
                    audience.say(line.clone());
                    thread::sleep(NOTICE_TIME);
                }
                // That would continue a job which stands still, and its rerun may have started.
                if permit.is_valid() || !order.grace.is_zero() {
                    signal(Signal::TERM);
                }
                let _ = reason.set(line);
            }
            // A later order may be more urgent.
            let at = now().saturating_add(order.grace).min(kill_at.unwrap_or(Duration::MAX));
            audience.note_cancellation(order.clone(), *kill_at.insert(at));
            obeyed = Some(order);
        }
        // A program that is just being replaced by an `exec` does not hear it.
        loop {
            signal(Signal::KILL);
            audience.tell_all(&Event::Kill);
            thread::sleep(KILLING_INTERVAL);
            obeyed.iter().for_each(|order| pass_on(&directory, job, pid, order));
        }
    });
    shared_reason
}

/// Unlike an `Instant`, it can be handed to the next agent.
fn now() -> Duration {
    clock_gettime(ClockId::Monotonic).try_into().unwrap_or_default()
}

/// A first process that has become another `farside run` hears only that job's agent.
fn pass_on(directory: &Directory, job: JobId, pid: u32, order: &Cancellation) {
    if pid == 1 && !Mark::of(job).is_on(pid) {
        let inner =
            directory.jobs().into_iter().flat_map(farside_cluster::jobs::all).find(|it| Mark::of(it.id).is_on(pid));
        // If this fails, it is tried again.
        let _ = inner.map(|it| directory.cancel_job(it.id, &Cancellation { grace: Duration::ZERO, ..order.clone() }));
    }
}

/// Comes before any signal, since the end of the job may be the end of its container, and so of the agent.
/// It also takes the job's reruns out of the signals' way.
fn confirm(directory: &Arc<Directory>, job: &JobRecord, order: &Cancellation, locals: &Arc<Locals>) {
    let (job, locals) = (job.clone(), Arc::clone(locals));
    let (directory, order, (done, is_done)) = (Arc::clone(directory), order.clone(), mpsc::channel());
    thread::spawn(move || {
        let _ = directory.confirm_cancellation(job.id, &order);
        let reruns = [&job.name, &job.id.to_string()].map(|wanted| directory.reruns(wanted).unwrap_or_default());
        // One that has taken over the first process cannot outlive that.
        for rerun in
            reruns.concat().iter().filter(|it| it.pid != job.pid && farside_cluster::reruns::is_meant(&job, it))
        {
            let mark = Mark::of(rerun.id);
            if mark.is_on(rerun.pid) {
                locals.leave_out_rerun(mark);
            }
        }
        done.send(())
    });
    let _ = is_done.recv_timeout(CONFIRMING_TIME);
}
