//! The threads that wait for the lenders, so that the guardian's own never does.

use std::io;
use std::os::fd::{AsRawFd, OwnedFd};
use std::sync::Arc;
use std::sync::mpsc::{self, Receiver, Sender};
use std::time::{Duration, Instant};

use farside_store::Unreachable;
use farside_transport::Progress;
use rustix::event::EventfdFlags;

use super::copies::{Connections, Copies, Place};

const MAX_READERS: usize = 16;
/// A reader closes its connections after so long without work.
const IDLE_TIME: Duration = Duration::from_secs(5);
/// How long a lender may be silent in a first try. That doubles in each of the next few.
const FIRST_PATIENCE: Duration = Duration::from_millis(500);
const MAX_DOUBLINGS: u32 = 4;
/// So many tries follow each other at once, and later ones after a pause.
const PROMPT_TRIES: u32 = 2;
const RETRY_PAUSE: Duration = Duration::from_millis(100);
/// A try waits for the lenders at most about so many times.
const WAITS_IN_A_TRY: u32 = 4;
/// One try may span a suspension, and the next may only learn of the present members.
const MIN_TRIES: u32 = 3;

type Channel<T> = (Sender<T>, Receiver<T>);
type Work<T> = Box<dyn FnOnce(&mut Connections) -> T + Send>;

pub(crate) struct Readers<T> {
    /// It is readable when there are results.
    pub bell: Arc<OwnedFd>,
    /// Each with how much work it has.
    threads: Vec<(Sender<Work<T>>, usize)>,
    /// Each with its reader.
    results: Channel<(Option<usize>, T)>,
}

impl<T: Send + 'static> Readers<T> {
    /// One starts now, in case the job later takes all the threads that it may have.
    pub fn new() -> io::Result<Self> {
        let bell = Arc::new(rustix::event::eventfd(0, EventfdFlags::CLOEXEC | EventfdFlags::NONBLOCK)?);
        let mut readers = Self { bell, threads: Vec::new(), results: mpsc::channel() };
        readers.add_thread().map(|()| readers)
    }

    pub fn start(&mut self, work: impl FnOnce(&mut Connections) -> T + Send + 'static) {
        if self.threads.len() < MAX_READERS && self.threads.iter().all(|(_, load)| *load > 0) {
            let _ = self.add_thread();
        }
        let (thread, load) = self.threads.iter_mut().min_by_key(|(_, load)| *load).expect("there is one");
        *load += 1;
        thread.send(Box::new(work)).expect("a reader never ends");
    }

    pub fn are_idle(&self) -> bool {
        self.threads.iter().all(|(_, load)| *load == 0)
    }

    /// The results that have come.
    pub fn finished(&mut self) -> Vec<T> {
        let _ = rustix::io::read(&*self.bell, &mut [0; 8]);
        let mut results = Vec::new();
        for (reader, result) in self.results.1.try_iter() {
            if let Some(index) = reader {
                self.threads[index].1 -= 1;
            }
            results.push(result);
        }
        results
    }

    /// Starts a thread with descriptors of its own, for work that lasts. It runs `prepare`, and then what that returns.
    pub fn start_apart<W: FnOnce()>(
        &self,
        name: &str,
        prepare: impl FnOnce(Reporter<T>) -> io::Result<W> + Send + 'static,
    ) -> io::Result<()> {
        let (started, has_started) = mpsc::channel();
        let reporter = Reporter { reader: None, results: self.results.0.clone(), bell: Arc::clone(&self.bell) };
        std::thread::Builder::new().name(name.into()).spawn(move || {
            // SAFETY: it uses only that descriptor, and the ones that it opens.
            let unshared = unsafe { farside_shelter::use_private_descriptors(&[reporter.bell.as_raw_fd()]) };
            match unshared.and_then(|()| prepare(reporter)) {
                Ok(work) => {
                    let _ = started.send(Ok(()));
                    work();
                }
                Err(error) => _ = started.send(Err(error)),
            }
        })?;
        has_started.recv().map_err(io::Error::other)?
    }

    fn add_thread(&mut self) -> io::Result<()> {
        let ((sender, to_do), index) = (mpsc::channel::<Work<T>>(), self.threads.len());
        self.start_apart("reader", move |reporter| {
            Ok(move || {
                let (reporter, mut connections) = (Reporter { reader: Some(index), ..reporter }, Connections::new());
                while let Ok(work) = to_do.recv_timeout(IDLE_TIME).or_else(|_| (connections.clear(), to_do.recv()).1) {
                    reporter.report(work(&mut connections));
                }
            })
        })?;
        self.threads.push((sender, 0));
        Ok(())
    }
}

/// How a thread hands its results to the guardian's own.
pub(crate) struct Reporter<T> {
    /// Which of the readers it is, if any.
    reader: Option<usize>,
    results: Sender<(Option<usize>, T)>,
    bell: Arc<OwnedFd>,
}

impl<T> Reporter<T> {
    pub fn report(&self, result: T) {
        let _ = self.results.send((self.reader, result));
        let _ = rustix::io::write(&*self.bell, &1_u64.to_ne_bytes());
    }
}

/// How often and how long the lenders have been tried, and what has come of it.
#[derive(Clone, Copy, Default)]
pub(crate) struct Effort {
    pub tries: u32,
    /// The time that those have taken. It is the clock of `progress`.
    spent: Duration,
    progress: Progress,
    /// The time that does not count towards the timeout, as the job had woken and had yet to see a list of the members.
    pub excused: Duration,
}

impl Effort {
    /// Makes the next try, which is told how long a lender may be silent.
    pub fn make<T>(&mut self, next: impl FnOnce(Duration) -> T) -> T {
        let (began, patience) = (Instant::now(), FIRST_PATIENCE * (1 << self.tries.min(MAX_DOUBLINGS)));
        if self.tries >= PROMPT_TRIES {
            std::thread::sleep(RETRY_PAUSE);
        }
        let result = next(patience);
        // Any more has gone by while the job was suspended.
        self.spent += began.elapsed().min(WAITS_IN_A_TRY * patience);
        self.tries += 1;
        result
    }

    /// Makes the next try of a read. As in [the store](farside_store::waking), no time counts from the job's waking until the
    /// members have been listed.
    pub fn read(
        &mut self,
        copies: &Copies,
        place: Place,
        into: &mut [u8],
        connections: &mut Connections,
    ) -> Result<(), Unreachable> {
        let was_awaiting_list = copies.awaits_list();
        let mut received_bytes = 0;
        let result = self.make(|patience| copies.read(place, into, &mut received_bytes, connections, patience));
        self.progress.note(received_bytes as u64, self.spent);
        if was_awaiting_list || copies.awaits_list() {
            self.excused += self.progress.excuse(self.spent);
        }
        result
    }

    /// Takes the count of bytes that have been copied for a sync. While that grows, a silent lender delays the next count but little.
    pub fn note_copied(&mut self, bytes: u64) {
        if self.progress.note(bytes, self.spent) {
            self.tries = self.tries.min(PROMPT_TRIES);
        }
    }

    /// The time so far does not count towards the timeout.
    pub fn excuse(&mut self) {
        self.progress.excuse(self.spent);
    }

    pub fn has_outlasted(self, timeout: Duration) -> bool {
        self.tries >= MIN_TRIES && self.progress.has_stood_still(timeout, self.spent)
    }
}
