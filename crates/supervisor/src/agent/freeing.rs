//! How an agent tells the lenders that a heap has ended, or its whole job.

use std::collections::{BTreeMap, VecDeque};
use std::net::TcpStream;
use std::sync::{Arc, Condvar, Mutex, MutexGuard, PoisonError};
use std::time::{Duration, Instant};
use std::{io, thread};

use farside_cluster::directory::Directory;
use farside_wire::{JobId, LenderId, Member, Secret};

use crate::os::checkpoint::{Checkpoint, Key};
use farside_cluster::cluster::QUERY_TIMEOUT;

const RETRY_PAUSE: Duration = Duration::from_millis(100);
/// The longest that a lender which falls silent delays the next program. It delays no later one.
const FREEING_TIME: Duration = Duration::from_secs(1);
/// How long to go on trying to report an end. After that, the lenders' grace takes over.
const REPORT_TIME: Duration = Duration::from_secs(3600);
/// A few racks may be silent, and hold up nobody. Yet hundreds of jobs that end while etcd is slow have process ids enough.
const MAX_THREADS: usize = 32;

/// Tells the lenders of heaps that have ended. Any that does not answer is told later, even if its address refuses: a firewall may do that.
#[derive(Clone)]
pub struct Freer {
    secret: Secret,
    checkpoint: Checkpoint,
    work: Arc<Mutex<Work>>,
    progress: Arc<Condvar>,
}

#[derive(Default)]
struct Work {
    backlogs: BTreeMap<LenderId, Backlog>,
    /// The lenders that have a backlog and no thread, each with its first heap and the pause before the call. Those that have failed come last.
    queue: VecDeque<(Member, JobId, Duration)>,
    threads: usize,
}

impl Work {
    fn is_worth_waiting_for(&self) -> bool {
        let is_new = |it: &Arc<Ended>| it.at.elapsed() < FREEING_TIME;
        self.backlogs.values().any(|backlog| backlog.failure.is_none() && backlog.heaps.front().is_some_and(is_new))
    }
}

#[derive(Default)]
struct Backlog {
    heaps: VecDeque<Arc<Ended>>,
    /// If the latest call has failed: whether that was a refusal.
    failure: Option<bool>,
}

/// It is dropped when every lender has heard of it.
struct Ended {
    heap: JobId,
    at: Instant,
    checkpoint: Checkpoint,
}

impl Drop for Ended {
    fn drop(&mut self) {
        self.checkpoint.erase(Key::Unfreed(self.heap));
    }
}

impl Freer {
    pub fn new(secret: Secret, checkpoint: Checkpoint) -> Self {
        Self { secret, checkpoint, work: Arc::default(), progress: Arc::default() }
    }

    fn work(&self) -> MutexGuard<'_, Work> {
        self.work.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// Lenders hear of it from etcd. While that is down, they are told directly.
    pub fn report_exit(&self, job: JobId, directory: &Directory, members: &[Member]) {
        if directory.announce_exit(job).is_err() {
            self.free_heap(job, members);
            self.wait();
            persist(members, || directory.announce_exit(job).is_ok());
        }
    }

    /// Whether the latest call to a lender found its address vacant, or another's.
    pub fn is_refused_by(&self, lender: LenderId) -> bool {
        self.work().backlogs.get(&lender).is_some_and(|backlog| backlog.failure == Some(true))
    }

    /// Whether the latest call to a lender has failed, in any way.
    pub fn has_missed(&self, lender: LenderId) -> bool {
        self.work().backlogs.get(&lender).is_some_and(|backlog| backlog.failure.is_some())
    }

    /// It does not wait.
    pub fn free_heap(&self, heap: JobId, members: &[Member]) {
        self.checkpoint.write(Key::Unfreed(heap), &(), &[]);
        let ended = Arc::new(Ended { heap, at: Instant::now(), checkpoint: self.checkpoint.clone() });
        for member in members {
            let mut work = self.work();
            let heaps = &mut work.backlogs.entry(member.id).or_default().heaps;
            heaps.push_back(Arc::clone(&ended));
            if heaps.len() == 1 {
                work.queue.push_front((member.clone(), heap, Duration::ZERO));
                if work.threads < MAX_THREADS {
                    work.threads += 1;
                    let freer = self.clone();
                    thread::spawn(move || freer.work_off());
                }
            }
        }
    }

    /// Whether room is about to come free.
    pub fn is_busy(&self) -> bool {
        self.work().is_worth_waiting_for()
    }

    /// Waits a moment while it is.
    pub fn wait(&self) {
        drop(self.progress.wait_timeout_while(self.work(), FREEING_TIME, |work| work.is_worth_waiting_for()));
    }

    fn work_off(&self) {
        let mut work = self.work();
        while let Some((member, heap, pause)) = work.queue.pop_front() {
            drop(work);
            thread::sleep(pause);
            let answer = farside_lender::reclaim(&member, &self.secret, heap, QUERY_TIMEOUT);
            work = self.work();
            let backlog = work.backlogs.entry(member.id).or_default();
            backlog.failure = answer.as_ref().err().map(is_refusal);
            backlog.heaps.pop_front_if(|_| answer.is_ok());
            self.progress.notify_all();
            match backlog.heaps.front().map(|it| it.heap) {
                Some(next) if answer.is_ok() => work.queue.push_front((member, next, Duration::ZERO)),
                Some(next) => work.queue.push_back((member, next, longer(pause))),
                None => {}
            }
        }
        work.threads -= 1;
    }
}

fn longer(pause: Duration) -> Duration {
    (2 * pause).clamp(RETRY_PAUSE, Duration::from_secs(2))
}

/// Whether a lender's address seems to be vacant, or to have another lender.
fn is_refusal(error: &io::Error) -> bool {
    matches!(error.kind(), io::ErrorKind::ConnectionRefused | io::ErrorKind::AddrInUse)
}

/// Repeats a report until it is taken. It outwaits an outage, unless every lender refuses, as when the cluster has been shut down. If any lives after all, its grace takes over.
fn persist(members: &[Member], report: impl Fn() -> bool) {
    let (deadline, mut pause) = (Instant::now() + REPORT_TIME, RETRY_PAUSE);
    // Silence shows nothing: this machine may be the one that is cut off.
    let may_live = |member: &Member| {
        !TcpStream::connect_timeout(&member.address, QUERY_TIMEOUT).is_err_and(|error| is_refusal(&error))
    };
    while !report() && Instant::now() < deadline && members.iter().any(may_live) {
        thread::sleep(pause);
        pause = longer(pause);
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;
    use std::net::SocketAddr;

    use super::*;

    #[test]
    fn a_lender_whose_address_has_refused_is_called_again() {
        let vacant = socket2::Socket::new(socket2::Domain::IPV4, socket2::Type::STREAM, None).unwrap();
        vacant.bind(&SocketAddr::from(([127, 0, 0, 1], 0)).into()).unwrap();
        let address = vacant.local_addr().unwrap().as_socket().unwrap();
        let member = Member::new(LenderId(1), address, "", 0);
        let freer = Freer::new(Secret::from_bytes(b"secret"), Checkpoint::default());
        freer.free_heap(JobId(1), &[member]);
        while !freer.is_refused_by(LenderId(1)) {
            thread::sleep(RETRY_PAUSE);
        }
        vacant.listen(1).unwrap();
        vacant.set_read_timeout(Some(Duration::from_secs(600))).unwrap();
        vacant.accept().unwrap();
    }

    #[test]
    fn a_silent_lender_is_waited_for_only_once() {
        let silent = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        let address = silent.local_addr().unwrap();
        let members = [Member::new(LenderId(1), address, "", 0)];
        let freer = Freer::new(Secret::from_bytes(b"secret"), Checkpoint::default());
        freer.free_heap(JobId(1), &members);
        freer.wait();
        freer.free_heap(JobId(2), &members);
        assert!(!freer.is_busy());
    }

    #[test]
    fn many_lenders_are_all_called_by_few_threads() {
        let vacant = socket2::Socket::new(socket2::Domain::IPV4, socket2::Type::STREAM, None).unwrap();
        vacant.bind(&SocketAddr::from(([127, 0, 0, 1], 0)).into()).unwrap();
        let address = vacant.local_addr().unwrap().as_socket().unwrap();
        let members = Vec::from_iter((0..10 * MAX_THREADS as u64).map(|id| Member::new(LenderId(id), address, "", 0)));
        let freer = Freer::new(Secret::from_bytes(b"secret"), Checkpoint::default());
        freer.free_heap(JobId(1), &members);
        while !members.iter().all(|member| freer.is_refused_by(member.id)) {
            thread::sleep(RETRY_PAUSE);
        }
        // Each thread has a clone, and none ends while lenders refuse.
        assert_eq!(Arc::strong_count(&freer.work), 1 + MAX_THREADS);
        // They go on calling, so no other test must get that port.
        std::mem::forget(vacant);
    }

    #[test]
    fn a_report_is_repeated_while_the_network_is_unreachable() {
        // The kernel has no route for TCP to a multicast address.
        let address = SocketAddr::from(([224, 0, 0, 1], 7400));
        let member = Member::new(LenderId(1), address, "", 0);
        let tries = Cell::new(0);
        persist(&[member], || tries.replace(tries.get() + 1) == 2);
        assert_eq!(tries.get(), 3);
    }
}
