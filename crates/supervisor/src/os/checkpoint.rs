//! What an agent leaves to its successor: pages of JSON, some with open files. [Its parent](crate::gatekeeper::restart) keeps them.
//!
//! An agent may be killed between any two writes, so it notes each fact before anybody else can come to depend on it.
//! The shared job state would not do for this, as every process of the job can write there.

use std::collections::BTreeMap;
use std::io;
use std::os::fd::{BorrowedFd, OwnedFd};
use std::sync::{Arc, Mutex, PoisonError};
use std::time::Duration;

use farside_launch::Link;
use farside_shelter::passing;
use farside_wire::JobId;
use rustix::event::{PollFd, PollFlags};
use rustix::process::Signal;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::processes::await_any;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Key {
    /// What `farside run` has asked for, with the shared job state, the first process's socket, that process and the door.
    Request,
    /// The same as it stood when the job was listed, had found its place in the queue, or left that.
    Admission,
    /// With the socket at which lenders [call](farside_cluster::liveness_probe). It is a suspended job's only sign of life, so it outlasts each agent.
    Port,
    /// The present agent has taken up its work.
    Serving,
    /// Which file the job was given as its standard error.
    StandardError,
    Members,
    /// How many numbers of heaps have been given out.
    Heaps,
    /// The program there, with its process and its link.
    ProcessSlot(usize),
    /// An ended heap of which some lender has not heard.
    Unfreed(JobId),
    /// The heap in which an agent saves those of local children. It ends with that agent.
    Proxy(JobId),
    /// A descendant that is no part of the job, and why, with its process.
    Seceded(u32),
    Figures,
    /// The budget, and how it may move.
    Sizing,
    /// The order that is being obeyed, and when to kill.
    Cancellation,
    /// The job's witnesses and its claim, once they have changed.
    Permit,
    /// The processes that are stopped until the job has a permit again.
    Standstill,
    /// The job has ended, so nobody may call any more. With its entry for the history.
    Ended,
    /// All is done.
    Done,
}

struct Page {
    text: String,
    files: Vec<OwnedFd>,
}

#[derive(Default)]
pub struct Pages(BTreeMap<Key, Page>);

/// A key, its text unless the page is erased, and how many files follow. `None` ends a list of pages.
type Header = Option<(Key, Option<String>, usize)>;

fn send(link: &Link, key: Key, text: Option<String>, files: &[BorrowedFd]) -> io::Result<()> {
    link.send(&Header::Some((key, text, files.len())))?;
    files.iter().try_for_each(|file| passing::send(link, file))
}

fn text_of(value: &impl Serialize) -> String {
    serde_json::to_string(value).unwrap_or_default()
}

impl Pages {
    pub fn insert(&mut self, key: Key, value: &impl Serialize, files: Vec<OwnedFd>) -> io::Result<()> {
        self.0.insert(key, Page { text: serde_json::to_string(value)?, files });
        Ok(())
    }

    pub fn send(&self, link: &Link) -> io::Result<()> {
        for (&key, Page { text, files }) in &self.0 {
            send(link, key, Some(text.clone()), &Vec::from_iter(files.iter().map(std::os::fd::AsFd::as_fd)))?;
        }
        link.send(&Header::None)
    }

    pub fn receive(link: &Link) -> io::Result<Self> {
        let mut pages = Self::default();
        while pages.receive_one(link)?.is_some() {}
        Ok(pages)
    }

    /// Takes in the next change, and returns its key. A page lacks its last files if the writer has died, or descriptors are short.
    pub fn receive_one(&mut self, link: &Link) -> io::Result<Option<Key>> {
        let Some((key, text, count)) = link.receive::<Header>()? else { return Ok(None) };
        let files = Vec::from_iter((0..count).map(|_| passing::receive(link).ok().flatten()));
        match text {
            Some(text) => self.0.insert(key, Page { text, files: files.into_iter().map_while(|it| it).collect() }),
            None => self.0.remove(&key),
        };
        Ok(Some(key))
    }

    pub fn keys(&self) -> Vec<Key> {
        self.0.keys().copied().collect()
    }

    pub fn has(&self, key: Key) -> bool {
        self.0.contains_key(&key)
    }

    pub fn read<T: DeserializeOwned>(&self, key: Key) -> Option<T> {
        serde_json::from_str(&self.0.get(&key)?.text).ok()
    }

    pub fn take<T: DeserializeOwned>(&mut self, key: Key) -> Option<(T, std::vec::IntoIter<OwnedFd>)> {
        Some((self.read(key)?, self.0.remove(&key)?.files.into_iter()))
    }

    pub fn files(&self) -> impl Iterator<Item = &OwnedFd> {
        self.0.values().flat_map(|page| &page.files)
    }

    pub fn close_files(&mut self) {
        self.0.values_mut().for_each(|page| page.files.clear());
    }
}

/// Where an agent writes. The default keeps nothing, and nor does one whose keeper has died.
#[derive(Clone, Default)]
pub struct Checkpoint(Option<Arc<Mutex<Link>>>);

impl Checkpoint {
    pub fn new(keeper: Link) -> Self {
        Self(Some(Arc::new(Mutex::new(keeper))))
    }

    pub fn write(&self, key: Key, value: &impl Serialize, files: &[BorrowedFd]) {
        self.send(key, Some(text_of(value)), files);
    }

    pub fn erase(&self, key: Key) {
        self.send(key, None, &[]);
    }

    fn send(&self, key: Key, text: Option<String>, files: &[BorrowedFd]) {
        const KEEPERS_DELAY: Duration = Duration::from_secs(1);
        let Some(link) = self.0.as_ref().map(|link| link.lock().unwrap_or_else(PoisonError::into_inner)) else {
            return;
        };
        // A keeper that is stopped must not hold up the agent.
        if !await_any(&mut [PollFd::new(&*link, PollFlags::OUT)], Some(KEEPERS_DELAY)) {
            super::family::signal(passing::peer(&*link).map(|it| it.pid.cast_unsigned()).as_slice(), Signal::CONT);
        }
        let _ = send(&link, key, text, files);
    }
}
