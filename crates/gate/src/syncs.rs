//! The syncs of those that can reach neither the lenders nor the job's agent. Any process behind the gate can ask for one, by a single
//! call. Threads of the gatekeeper's then have its memory saved from outside, while that call waits.

use std::ffi::c_int;
use std::fs::File;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::sync::mpsc::{Receiver, Sender, channel};
use std::sync::{Arc, Mutex};

use zerocopy::IntoBytes;

use crate::Verdict;
use crate::listener::{Listener, Stopped};
use crate::messages::List;
use crate::threads::{Mappings, Status, file_of};

/// Further syncs wait their turn.
const MAX_AT_ONCE: usize = 8;
const MAX_RANGES: usize = 1 << 20;

/// A process that waits for its sync.
pub struct Syncer {
    /// Its id.
    pub process: i32,
    /// The thread that has asked.
    pub thread: i32,
    /// Its `mem`, from `/proc`.
    pub memory: File,
    /// The addresses that are to be saved.
    pub heap: Vec<Range<usize>>,
}

/// Makes one sync. The error is an `errno`.
pub(crate) type Save = dyn Fn(Syncer) -> Result<(), c_int> + Send + Sync;

type Wish = (Stopped, Option<List>);

pub(crate) struct Syncs {
    listener: Arc<Listener>,
    save: Arc<Save>,
    queue: (Sender<Wish>, Arc<Mutex<Receiver<Wish>>>),
    threads: usize,
}

impl Syncs {
    pub fn new(listener: Arc<Listener>, save: Arc<Save>) -> Self {
        let (sender, receiver) = channel();
        Self { listener, save, queue: (sender, Arc::new(Mutex::new(receiver))), threads: 0 }
    }

    /// Sees to it that the call is answered.
    pub fn begin(&mut self, stopped: Stopped, list: Option<List>) {
        let (listener, save, queue) = (Arc::clone(&self.listener), Arc::clone(&self.save), Arc::clone(&self.queue.1));
        let serve = move || {
            for (stopped, list) in std::iter::from_fn(|| queue.lock().ok()?.recv().ok()) {
                let saved = Syncer::new(stopped.thread, list).ok_or(libc::ENOTSUP).and_then(&*save);
                listener.answer(stopped.id, Verdict::Return(saved.map(|()| 1)));
            }
        };
        self.threads += usize::from(self.threads < MAX_AT_ONCE && std::thread::Builder::new().spawn(serve).is_ok());
        match self.threads {
            0 => self.listener.answer(stopped.id, Verdict::Return(Err(libc::ENOTSUP))),
            _ => _ = self.queue.0.send((stopped, list)),
        }
    }
}

impl Syncer {
    fn new(thread: i32, list: Option<List>) -> Option<Self> {
        let (process, memory) = (Status::of(thread)?.process()?, File::open(file_of(thread, "mem")?).ok()?);
        let heap = match list {
            Some(List { address, count }) => {
                let mut edges = vec![[0_usize; 2]; Some(count).filter(|&count| count <= MAX_RANGES)?];
                memory.read_exact_at(edges.as_mut_bytes(), address as u64).ok()?;
                edges.into_iter().map(|[start, end]| start..end).collect()
            }
            // Part of the heap of one that has a runtime may be on the lenders.
            None => Mappings::of(thread).filter(|it| !it.have_runtime())?.private_and_anonymous().collect(),
        };
        Some(Self { process, thread, memory, heap })
    }
}
