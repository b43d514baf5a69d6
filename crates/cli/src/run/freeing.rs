//! How an agent tells the lenders that a heap has ended, or its whole job.

use std::collections::{BTreeMap, VecDeque};
use std::net::TcpStream;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError, mpsc};
use std::time::{Duration, Instant};
use std::{io, thread};

use farside_directory::Directory;
use farside_wire::{JobId, LenderId, Member, Secret};

use crate::cluster::QUERY_TIMEOUT;

const RETRY_PAUSE: Duration = Duration::from_millis(100);
/// The longest that a silent lender delays the next program.
const FREEING_TIME: Duration = Duration::from_secs(1);
/// How long to go on trying to report an end. After that, the lenders' grace takes over.
const REPORT_TIME: Duration = Duration::from_secs(3600);

/// Tells the lenders of heaps that have ended. Any that does not answer is told later, even if its address refuses: a firewall may do that.
#[derive(Clone)]
pub struct Freer {
    secret: Secret,
    /// Each has a thread that works it off.
    backlogs: Arc<Mutex<BTreeMap<LenderId, Backlog>>>,
}

#[derive(Default)]
struct Backlog {
    heaps: VecDeque<JobId>,
    is_refused: bool,
}

impl Freer {
    pub fn new(secret: Secret) -> Self {
        Self { secret, backlogs: Arc::default() }
    }

    fn backlogs(&self) -> MutexGuard<'_, BTreeMap<LenderId, Backlog>> {
        self.backlogs.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// Lenders hear of it from etcd. While that is down, they are told directly.
    pub fn report_exit(&self, job: JobId, directory: &Directory, members: &[Member]) {
        if directory.announce_exit(job).is_err() {
            self.free_heap(job, members);
            persist(members, || directory.announce_exit(job).is_ok());
        }
    }

    /// Whether the latest call to a lender found its address vacant, or another's.
    pub fn is_refused_by(&self, lender: LenderId) -> bool {
        self.backlogs().get(&lender).is_some_and(|backlog| backlog.is_refused)
    }

    /// Returns when all have answered, or after a moment.
    pub fn free_heap(&self, heap: JobId, members: &[Member]) {
        let (done, are_done) = mpsc::channel::<()>();
        for member in members {
            let (done, member, freer) = (done.clone(), member.clone(), self.clone());
            thread::spawn(move || {
                let Err(error) = freer.tell(&member, heap) else { return };
                let mut backlogs = freer.backlogs();
                let backlog = backlogs.entry(member.id).or_default();
                backlog.heaps.push_back(heap);
                backlog.is_refused = is_refusal(&error);
                if backlog.heaps.len() == 1 {
                    drop((backlogs, done));
                    freer.work_off(&member, heap);
                }
            });
        }
        drop(done);
        let _ = are_done.recv_timeout(FREEING_TIME);
    }

    fn tell(&self, member: &Member, heap: JobId) -> io::Result<()> {
        farside_lender::reclaim(member, &self.secret, heap, QUERY_TIMEOUT)
    }

    /// `heap` is the first of the lender's backlog.
    fn work_off(&self, member: &Member, mut heap: JobId) {
        let mut pause = RETRY_PAUSE;
        loop {
            thread::sleep(pause);
            let (answer, mut backlogs) = (self.tell(member, heap), self.backlogs());
            let backlog = backlogs.entry(member.id).or_default();
            backlog.is_refused = answer.as_ref().is_err_and(is_refusal);
            backlog.heaps.pop_front_if(|_| answer.is_ok());
            let Some(&next) = backlog.heaps.front() else { return };
            (heap, pause) = (next, if answer.is_ok() { Duration::ZERO } else { longer(pause) });
        }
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
        let member = Member { id: LenderId(1), address, host: String::new(), capacity_bytes: 0, draining: false };
        let freer = Freer::new(Secret::from_bytes(b"secret"));
        freer.free_heap(JobId(1), &[member]);
        while !freer.is_refused_by(LenderId(1)) {
            thread::sleep(RETRY_PAUSE);
        }
        vacant.listen(1).unwrap();
        vacant.set_read_timeout(Some(Duration::from_secs(600))).unwrap();
        vacant.accept().unwrap();
    }

    #[test]
    fn a_report_is_repeated_while_the_network_is_unreachable() {
        // The kernel has no route for TCP to a multicast address.
        let address = SocketAddr::from(([224, 0, 0, 1], 7400));
        let member = Member { id: LenderId(1), address, host: String::new(), capacity_bytes: 0, draining: false };
        let tries = Cell::new(0);
        persist(&[member], || tries.replace(tries.get() + 1) == 2);
        assert_eq!(tries.get(), 3);
    }
}
