//! What a guardian leaves with its agent after each change, so that a successor can serve its children: all that it knows, and a copy
//! of each file that it keeps. See journal/replacing-the-guardian.md.
//!
//! **Invariant: a successor starts only from notes that lack no change.** The [occupation](super::occupation) says whether they do.
//! Reads in flight and the windows' contents are not noted: the children fault again.

use std::cell::{Ref, RefCell};
use std::collections::HashMap;
use std::fs::File;
use std::io::{self, Write};
use std::os::fd::{AsFd, AsRawFd, BorrowedFd, OwnedFd};
use std::rc::Rc;
use std::time::{Duration, Instant};

use farside_abi::FAR_RANGE;
use farside_launch::forks::Message;
use farside_shelter::Kept;
use farside_wire::control;
use rustix::event::epoll::EventFlags;
use rustix::fs::MemfdFlags;
use rustix::io::Errno;
use rustix::process::{Pid, Resource, Uid};
use serde::{Deserialize, Serialize};

use super::alarm::Alarm;
use super::bundle::Label;
use super::heap::HeapNotes;
use super::memory::Memory;
use super::occupation::Need;
use super::snapshot::Snapshot;
use super::userfault::Userfault;
use super::window::Window;
use super::{Descendant, Guardian, PARKED_DIVISOR, PAUSE_FACTOR, Shared, Source, TICK};

/// Each child has three or four, and the agent keeps them all open.
const MAX_FILES: u16 = 320;
/// The most that are on their way at once. All the files in a user's sockets count against the soft limit of each of its processes.
const PART_FILES: u64 = 16;
/// Notes are followed by a pause, but a guardian that has been quiet may be so far ahead of those.
const BURST: Duration = Duration::from_millis(100);

/// Each file is named by its place among those that follow the lifeline and the alarm. The notes themselves come last.
#[derive(Default, Serialize, Deserialize)]
struct Notes<'a> {
    /// With their processes' sockets.
    heaps: Vec<(HeapNotes<'a>, Option<usize>)>,
    windows: Vec<usize>,
    snapshots: Vec<SnapshotNotes>,
    descendants: Vec<DescendantNotes>,
}

#[derive(Serialize, Deserialize)]
struct SnapshotNotes {
    heap: u32,
    fork: u64,
    /// Its place among the windows.
    window: Option<usize>,
}

#[derive(Serialize, Deserialize)]
struct DescendantNotes {
    snapshot: usize,
    socket: Option<usize>,
    userfault: Option<usize>,
    process: Option<usize>,
    process_id: Option<i32>,
    first_user: Option<u32>,
    is_estranged: bool,
    /// It may or may not have been told that it is served.
    may_wait: bool,
    memory: Memory,
}

/// The guardian's end of the socket on which the notes go.
pub(super) struct Outbox {
    socket: OwnedFd,
    /// What the latest notes answer.
    noted: Need,
    /// For the next file of a bundle that has gone in part.
    next: Option<Label>,
    due: Instant,
}

impl Outbox {
    pub fn new(socket: OwnedFd) -> io::Result<Self> {
        rustix::io::ioctl_fionbio(&socket, true)?;
        Ok(Self { socket, noted: Need::Nothing, next: None, due: Instant::now() })
    }

    /// Whether the next notes may go. Only one part waits for an agent that is stopped.
    fn is_ready(&self) -> bool {
        let mut unread_bytes = 0;
        // SAFETY: the kernel fills in that number.
        unsafe { libc::ioctl(self.socket.as_raw_fd(), libc::TIOCOUTQ, &raw mut unread_bytes) };
        unread_bytes == 0_i32 && Instant::now() + BURST >= self.due
    }
}

/// Adds a file to the list, and returns its place.
fn enclose<'a>(files: &mut Vec<&'a Kept>, file: Option<&'a Kept>) -> Option<usize> {
    files.push(file?);
    Some(files.len() - 1)
}

/// Each of some shared things once, and its place among those.
struct Distinct<'a, T> {
    all: Vec<Ref<'a, T>>,
    places: HashMap<*const RefCell<T>, usize>,
}

impl<'a, T> Distinct<'a, T> {
    fn among(things: impl Iterator<Item = &'a Shared<T>>) -> Self {
        let (mut all, mut places) = (Vec::new(), HashMap::new());
        for thing in things {
            places.entry(Rc::as_ptr(thing)).or_insert_with(|| {
                all.push(thing.borrow());
                all.len() - 1
            });
        }
        Self { all, places }
    }

    fn place_of(&self, thing: &Shared<T>) -> usize {
        self.places[&Rc::as_ptr(thing)]
    }
}

impl Guardian {
    /// Leaves notes if the last are out of date. Says whether to call again soon.
    ///
    /// The descendant that is `waiting` is about to be told that it is served.
    pub(super) fn leave_notes(&mut self, waiting: Option<u64>) -> bool {
        let need = self.occupation.need();
        let Need::Notes(version) = need else { return false };
        if need == self.outbox.noted || !self.has_agent || !self.can_be_noted() {
            return false;
        }
        if !self.outbox.is_ready() {
            return true;
        }
        self.note_end_of_rescues();
        let began = Instant::now();
        // If that fails, only the next change brings another try.
        self.outbox.next = self.send_notes(version, waiting).ok().filter(|next| next.index < next.count);
        if self.outbox.next.is_none() {
            self.outbox.noted = need;
        }
        self.outbox.due = self.outbox.due.max(began) + TICK.max(PAUSE_FACTOR * began.elapsed());
        self.outbox.next.is_some()
    }

    /// Not in the middle of a fork or a sync, nor while an answer is owed or some snapshot is only in this process's memory.
    fn can_be_noted(&self) -> bool {
        self.syncs.is_empty()
            && self.descendants.values().all(|one| one.is_served)
            && self.heaps.values().all(|(heap, unborn)| unborn.is_none() && heap.borrow().can_be_noted())
    }

    fn send_notes(&self, version: u64, waiting: Option<u64>) -> io::Result<Label> {
        let snapshots = Distinct::among(self.descendants.values().map(|one| &one.snapshot));
        let windows = Distinct::among(snapshots.all.iter().filter_map(|snapshot| snapshot.window.as_ref()));
        let mut heaps = Vec::from_iter(self.heaps.values().map(|(heap, _)| heap.borrow()));
        // A new heap is no change of version, but may reorder the map between two parts of a bundle.
        heaps.sort_unstable_by_key(|heap| heap.number);
        let (mut notes, mut files) = (Notes::default(), Vec::new());
        // The agent has the sockets of the others, and there is no more to know of them.
        for heap in heaps.iter().filter(|heap| heap.has_snapshots()) {
            notes.heaps.push((heap.notes(), enclose(&mut files, heap.socket.as_ref())));
        }
        for window in &windows.all {
            notes.windows.extend(enclose(&mut files, Some(&window.file)));
        }
        for snapshot in &snapshots.all {
            let ((heap, fork), window) = (snapshot.origin(), snapshot.window.as_ref().map(|it| windows.place_of(it)));
            notes.snapshots.push(SnapshotNotes { heap: heap.borrow().number, fork, window });
        }
        for (&number, one) in &self.descendants {
            notes.descendants.push(DescendantNotes {
                snapshot: snapshots.place_of(&one.snapshot),
                socket: enclose(&mut files, one.socket.as_ref()),
                userfault: enclose(&mut files, one.userfault.as_ref().map(|userfault| &userfault.0)),
                process: enclose(&mut files, one.process.as_ref()),
                process_id: one.process_id.map(Pid::as_raw_pid),
                first_user: one.first_user.map(Uid::as_raw),
                is_estranged: one.is_estranged,
                may_wait: waiting == Some(number),
                memory: one.memory.clone(),
            });
        }
        self.send_part(version, &notes, &files)
    }

    /// Sends the next files of the bundle, and returns the label for the one after those.
    fn send_part(&self, version: u64, notes: &Notes, files: &[&Kept]) -> io::Result<Label> {
        let lasting = [self.lifeline.0.as_fd(), self.lifeline.1.as_fd(), self.alarm.as_fd()];
        let count = (1 + lasting.len() + files.len()) as u64;
        let limit = rustix::process::getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX);
        if count > u64::from(MAX_FILES).min(limit / PARKED_DIVISOR) {
            return Err(Errno::TOOMANYREFS.into());
        }
        // Within one version files can only go, as a dead parent's socket does. So the same count means the same files.
        let begun = self.outbox.next.filter(|next| (next.version, next.count) == (version, count));
        let first = begun.map_or(0, |next| next.index);
        let part = first..count.min(first + PART_FILES);
        let mut label = Label { version, index: 0, count };
        let mut send = |file: BorrowedFd| -> io::Result<()> {
            if part.contains(&label.index) {
                label.send(&self.outbox.socket, file)?;
            }
            label.index += 1;
            Ok(())
        };
        lasting.into_iter().try_for_each(&mut send)?;
        files.iter().try_for_each(|file| file.with(&mut send)?)?;
        if part.end == count {
            let name = format!("farside-notes-{version}");
            let mut text = File::from(rustix::fs::memfd_create(name, MemfdFlags::CLOEXEC)?);
            text.write_all(&control::encode(notes))?;
            send(text.as_fd())?;
        }
        Ok(Label { version, index: part.end, count })
    }

    /// Goes on where a dead guardian has left off, from the files of its last `bundle`.
    pub(super) fn take_over(&mut self, bundle: &mut dyn Iterator<Item = io::Result<OwnedFd>>) -> io::Result<()> {
        let Some(first) = bundle.next() else { return Ok(()) };
        let mut next = || bundle.next().ok_or(io::ErrorKind::UnexpectedEof)?;
        self.lifeline = (first?, next()?);
        self.alarm = Alarm::from(next()?);
        let mut files = bundle.map(|file| Kept::new(file?).map(Some)).collect::<io::Result<Vec<_>>>()?;
        let notes = files.pop().flatten().ok_or(io::ErrorKind::UnexpectedEof)?.with(read_notes)??;
        let mut take = |place: Option<usize>| files[place?].take();

        for (heap, socket) in notes.heaps {
            self.add_heap(heap.number, take(socket))?.borrow_mut().resume(heap);
        }
        let windows = notes.windows.into_iter().map(|place| take(Some(place)).map(Window::resume));
        let windows = Vec::from_iter(windows.map(|window| window.map(|it| Rc::new(RefCell::new(it)))));
        let resume = |SnapshotNotes { heap, fork, window }| {
            let window = window.and_then(|place| windows[place].clone());
            Rc::new(RefCell::new(Snapshot::resume(Rc::clone(&self.heaps[&heap].0), fork, window)))
        };
        let snapshots: Vec<Shared<Snapshot>> = notes.snapshots.into_iter().map(resume).collect();
        // To drop a snapshot would release it, so none may be if this fails.
        let snapshots = std::mem::ManuallyDrop::new(snapshots);
        for noted in notes.descendants {
            let one = Descendant {
                socket: take(noted.socket),
                userfault: take(noted.userfault).map(Userfault),
                is_served: true,
                is_estranged: noted.is_estranged,
                first_user: noted.first_user.map(Uid::from_raw),
                process_id: noted.process_id.and_then(Pid::from_raw),
                process: take(noted.process),
                memory: noted.memory,
                snapshot: Rc::clone(&snapshots[noted.snapshot]),
            };
            self.resume_serving(one, noted.may_wait)?;
        }
        drop(std::mem::ManuallyDrop::into_inner(snapshots));
        self.outbox.noted = self.occupation.need();
        Ok(())
    }

    fn resume_serving(&mut self, one: Descendant, may_wait: bool) -> io::Result<()> {
        let number = self.next_number;
        self.next_number += 1;
        if let Some(socket) = &one.socket {
            self.poller.add(socket, Source::Messages(number).key(), EventFlags::IN)?;
            if may_wait {
                // One that has had its answer never reads this one.
                let _ = socket.with(|socket| Message::KeepUserfault.send(socket, Some(self.lifeline.1.as_fd())))?;
            }
        }
        if let Some(userfault) = &one.userfault {
            self.poller.add(&userfault.0, Source::Faults(number).key(), EventFlags::IN)?;
            // The dead guardian may have read of a fault, and not answered it.
            userfault.wake(&FAR_RANGE);
        }
        self.descendants.insert(number, one);
        Ok(())
    }
}

fn read_notes(file: BorrowedFd) -> io::Result<Notes<'static>> {
    // SAFETY: nobody writes there any more.
    let text = unsafe { memmap2::Mmap::map(&file) }?;
    let decoded = control::decode(&text, text.len()).ok().flatten();
    decoded.map(|(notes, _)| notes).ok_or(io::ErrorKind::InvalidData.into())
}
