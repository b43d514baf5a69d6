//! A descendant's reads and syncs. Each is tried again and again, until it succeeds or no byte has moved for the job's timeout.

use std::ops::Range;
use std::sync::Arc;

use farside_abi::{EXIT_UNREACHABLE, LINE_BYTES};
use farside_launch::forks::Message;
use farside_launch::proxy::{persist, send_heap};
use farside_shelter::Kept;
use farside_store::Unreachable;
use farside_store::waking::{SETTLING_TIME, WAITING};

use super::copies::Place;
use super::memory::Ending;
use super::readers::Effort;
use super::{Guardian, Outcome};

pub(crate) struct Read {
    pub descendant: u64,
    /// Within one line.
    pub range: Range<usize>,
    pub effort: Effort,
}

pub(crate) struct Sync {
    pub descendant: u64,
    /// Where the answer is awaited. A socket that closes without a word tells of a failure.
    pub socket: Kept,
    /// The fewest slabs that have been seen to lack a copy. A repair that begins and ends between two looks shows only here.
    pub least_unsaved: usize,
}

impl Sync {
    /// The error is an `errno`.
    pub fn answer(self, result: Result<(), i32>) {
        let _ = self.socket.with(|socket| result.map_or_else(Message::Failed, |()| Message::Done).send(socket, None));
    }
}

impl Guardian {
    pub(crate) fn begin_read(&mut self, mut read: Read) -> Result<(), Ending> {
        let Some(one) = self.descendants.get(&read.descendant) else { return Ok(()) };
        let (heap, fork) = one.snapshot.borrow().origin();
        let (copies, mut bytes) = (Arc::clone(&heap.borrow().copies), vec![0; read.range.len()]);
        let Some(place) = heap.borrow().place(fork, read.range.start) else {
            heap.borrow().complete(fork, read.range.start, &mut bytes);
            return self.deliver(read, &bytes);
        };
        self.readers.start(move |connections| {
            let result = read.effort.read(&copies, place, &mut bytes, connections);
            Outcome::Read(read, place, result.map(|()| bytes))
        });
        Ok(())
    }

    pub(crate) fn end_read(
        &mut self,
        read: Read,
        place: Place,
        result: Result<Vec<u8>, Unreachable>,
    ) -> Result<(), Ending> {
        let Some(one) = self.descendants.get(&read.descendant) else { return Ok(()) };
        let ((heap, fork), is_awaited) = (one.snapshot.borrow().origin(), result.is_ok() || one.has_memory());
        let is_waiting = result.is_err() && read.effort.excused >= SETTLING_TIME;
        if is_waiting && !self.has_told_of_waiting {
            one.tell(&format!("farside: {WAITING}\n"));
        }
        self.has_told_of_waiting = is_waiting || (self.has_told_of_waiting && result.is_err());
        let number = heap.borrow().number;
        self.hear_parent(number)?;
        let has_moved = heap.borrow().place(fork, read.range.start) != Some(place);
        match result {
            _ if !is_awaited => Ok(()),
            _ if has_moved => self.begin_read(read),
            Ok(mut bytes) => {
                heap.borrow().complete(fork, read.range.start, &mut bytes);
                self.deliver(read, &bytes)
            }
            Err(error) if read.effort.has_outlasted(self.settings.unreachable_timeout) => {
                self.end_job(EXIT_UNREACHABLE, error);
                Ok(())
            }
            Err(_) => self.begin_read(read),
        }
    }

    fn deliver(&self, read: Read, bytes: &[u8]) -> Result<(), Ending> {
        let Some(one) = self.descendants.get(&read.descendant) else { return Ok(()) };
        let Some(userfault) = &one.userfault else { return Ok(()) };
        self.job_state.windows.activity.fetch_add(1, std::sync::atomic::Ordering::Relaxed);
        let snapshot = one.snapshot.borrow();
        let put_in_window = || {
            let Some(mut window) = snapshot.window.as_ref().map(|window| window.borrow_mut()) else { return false };
            self.note_fetch(&mut window, snapshot.fork, &read.range);
            let room_bytes = self.room_bytes(&window);
            window.put(&read.range, bytes, room_bytes)
        };
        one.memory.deliver((read.range.clone(), bytes), userfault, put_in_window)
    }

    pub(crate) fn begin_sync(&mut self, sync: Sync, mut effort: Effort) {
        let Some(one) = self.descendants.get(&sync.descendant) else { return };
        let ((heap, fork), number) = (one.snapshot.borrow().origin(), self.next_number);
        let (slabs, copies) = (heap.borrow().slabs(Some(fork)), Arc::clone(&heap.borrow().copies));
        heap.borrow_mut().synced.extend((!slabs.is_empty()).then_some(fork));
        let (is_thorough, awaits_second_host) = (effort.tries > 0, self.settings.awaits_second_host);
        self.syncs.insert(number, sync);
        self.next_number += 1;
        if let Some(owner) = heap.borrow().owner.as_ref().filter(|_| !slabs.is_empty()) {
            return owner.sync(number);
        }
        self.readers.start(move |_| {
            let (unsaved, is_any_lost) = effort.make(|patience| copies.count_unsaved(&slabs, is_thorough, patience));
            effort.note_copied(copies.arrived_bytes());
            if awaits_second_host && !is_any_lost {
                effort.excuse();
            }
            Outcome::Counted { sync: number, unsaved, effort }
        });
    }

    /// The last step of a sync. What has been [rescued](super::rescue) is on no lender, so the job's agent saves a copy for the descendant.
    fn copy_rescued_lines(&mut self, number: u64, sync: Sync) {
        let Some(one) = self.descendants.get(&sync.descendant) else { return };
        let (heap, fork) = one.snapshot.borrow().origin();
        let (lines, part) = (heap.borrow().rescued_lines(fork), heap.borrow().number);
        if lines.is_empty() {
            return sync.answer(Ok(()));
        }
        let Some((invitation, id)) = self.settings.invitation.clone().zip(one.process_id) else { return };
        self.syncs.insert(number, sync);
        self.readers.start(move |_| {
            let read = |address: usize, page: &mut [u8]| {
                page.copy_from_slice(&lines[&(address - address % LINE_BYTES)][address % LINE_BYTES..][..page.len()]);
                true
            };
            let runs = || lines.keys().map(|&start| start..start + LINE_BYTES).collect();
            let send = || send_heap(&invitation.call_for_sync_of(id.as_raw_pid().cast_unsigned(), part)?, runs(), read);
            Outcome::Copied { sync: number, result: persist(send).map_or(Err(libc::EIO), |it| it.map_err(|why| why.0)) }
        });
    }

    pub(crate) fn end_owners_sync(&mut self, number: u64, is_saved: bool) {
        if let Some(sync) = self.syncs.remove(&number).filter(|_| is_saved) {
            self.copy_rescued_lines(number, sync);
        }
    }

    pub(crate) fn end_sync(&mut self, number: u64, unsaved: usize, mut effort: Effort) {
        let Some(sync) = self.syncs.remove(&number) else { return };
        if unsaved == 0 {
            self.copy_rescued_lines(number, sync);
        } else if unsaved < sync.least_unsaved {
            effort.excuse();
            self.begin_sync(Sync { least_unsaved: unsaved, ..sync }, effort);
        } else if !effort.has_outlasted(self.settings.unreachable_timeout) {
            self.begin_sync(sync, effort);
        }
    }
}
