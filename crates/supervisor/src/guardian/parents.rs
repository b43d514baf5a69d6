//! What the guardian hears from the processes that have heaps, and what becomes of a heap when its process has gone.

use std::cell::RefCell;
use std::io;
use std::os::fd::BorrowedFd;
use std::rc::Rc;
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use farside_launch::forks::{Message, Report};
use farside_shelter::Kept;
use rustix::event::epoll::{self, EventFlags};
use rustix::io::Errno;

use super::copies::Copies;
use super::heap::Heap;
use super::memory::{Ending, Memory};
use super::owner::Owner;
use super::readers::Effort;
use super::snapshot::Snapshot;
use super::{Guardian, Outcome, Shared, Source, keep_socket};

const MEMBERS_PERIOD: Duration = Duration::from_secs(1);

impl Guardian {
    pub(crate) fn hear_agent(&mut self, agent: BorrowedFd) {
        loop {
            match Message::receive(agent) {
                // A successor has some from the notes already.
                Ok((Message::NewHeap(number), socket)) if !self.heaps.contains_key(&number) => {
                    if !keep_socket(socket).is_ok_and(|socket| self.add_heap(number, Some(socket)).is_ok()) {
                        // The agent closes its copy too. So the process finds its socket closed, if it ever forks.
                        let _ = Message::NewHeap(number).send(agent, None);
                    }
                }
                Ok(_) => {}
                Err(Errno::AGAIN) => return,
                Err(_) => return self.has_agent = epoll::delete(&self.poller, agent).is_err(),
            }
        }
    }

    pub(super) fn add_heap(&mut self, number: u32, socket: Option<Kept>) -> io::Result<Shared<Heap>> {
        if let Some(socket) = &socket {
            self.poller.add(socket, Source::Parent(number).key(), EventFlags::IN)?;
        }
        let copies = Copies::new(self.settings.job.heap(number), self.settings.secret.clone(), &self.job_state.enquiry);
        let heap = Rc::new(RefCell::new(Heap::new(number, copies, socket, self.occupation)));
        self.heaps.insert(number, (Rc::clone(&heap), None));
        Ok(heap)
    }

    /// Hears all that a heap's process has sent so far.
    pub(crate) fn hear_parent(&mut self, number: u32) -> Result<(), Ending> {
        let _unsettled = self.occupation.unsettle();
        while let Some((heap, unborn)) = self.heaps.get_mut(&number) {
            let heap = Rc::clone(heap);
            let report = heap.borrow().socket.as_ref().map(|it| it.with(|it| Report::receive(it, &mut self.buffer)));
            let mut snapshot = |fork| {
                unborn.take_if(|snapshot| snapshot.borrow().fork != fork);
                Rc::clone(unborn.get_or_insert_with(|| Rc::new(RefCell::new(Snapshot::new(Rc::clone(&heap), fork)))))
            };
            match report.transpose()? {
                None | Some(Err(Errno::AGAIN)) => break,
                Some(Ok((Report::Lines(fork, lines), _))) => {
                    snapshot(fork);
                    heap.borrow_mut().add(fork, lines);
                }
                Some(Ok((Report::Birth { fork, start }, socket))) => {
                    self.occupation.note_change();
                    let snapshot = snapshot(fork);
                    *unborn = None;
                    let admitted = self.admit(socket, Memory::new(start), snapshot);
                    admitted.err().into_iter().for_each(|ending| self.refuse(&ending));
                }
                Some(Ok((Report::Moved(from, to), _))) => heap.borrow_mut().redirect(&from, to),
                Some(Ok((Report::Leaving, _))) => {
                    heap.borrow_mut().questions += 1;
                    self.hear_descendants()?;
                    heap.borrow_mut().answer();
                }
                Some(Ok((Report::LacksRoom, _))) => {
                    self.occupation.note_change();
                    heap.borrow_mut().questions += 1;
                    self.lacking_room.push(heap);
                }
                Some(Ok((Report::Rescue, _))) => {
                    self.occupation.note_change();
                    heap.borrow_mut().questions += 1;
                    self.begin_rescue(number);
                }
                Some(Err(Errno::PIPE)) => {
                    *unborn = None;
                    heap.borrow_mut().socket.take().inspect(|socket| self.poller.remove(socket));
                }
                Some(Err(error)) => return Err(io::Error::from(error).into()),
            }
        }
        Ok(())
    }

    fn hear_descendants(&mut self) -> Result<(), Ending> {
        let mut numbers = Vec::from_iter(self.descendants.keys().copied()).into_iter();
        numbers.try_for_each(|number| self.hear_messages(number).or_else(|why| self.blame(number, why)))
    }

    /// Answers those that lack room, once all that could be freed has been.
    pub(crate) fn make_room(&mut self) -> Result<(), Ending> {
        Vec::from_iter(self.heaps.keys().copied()).into_iter().try_for_each(|heap| self.hear_parent(heap))?;
        self.hear_descendants()?;
        self.narrow_snapshots();
        self.tend_heaps();
        if !self.heaps.values().any(|(heap, _)| heap.borrow().is_being_trimmed) {
            self.lacking_room.drain(..).for_each(|heap| heap.borrow_mut().answer());
        }
        Ok(())
    }

    /// Gives the heaps whose processes have gone an owner, and has that free what no snapshot needs. Says whether to call again soon.
    pub(crate) fn tend_heaps(&mut self) -> bool {
        let (job_state, mut is_unsettled) = (self.job_state, false);
        self.heaps.retain(|&number, (heap, _)| {
            let heap = &mut *heap.borrow_mut();
            is_unsettled |= !heap.flush();
            if heap.has_snapshots()
                && heap.owner.is_none()
                && job_state.orphaned_heaps.has(number)
                && heap.followed_at.take_if(|at| at.elapsed() >= MEMBERS_PERIOD).is_some()
            {
                let copies = Arc::clone(&heap.copies);
                self.readers.start(move |_| {
                    Effort::default().make(|patience| copies.follow_members(patience));
                    Outcome::Followed(number)
                });
            }
            if heap.socket.is_some() || heap.is_being_trimmed {
                return true;
            }
            // The agent frees any other.
            if !job_state.orphaned_heaps.has(number) {
                return heap.has_snapshots();
            }
            // A process may close its socket and go on.
            if heap.owner.is_none() && job_state.has_living_owner(number) {
                is_unsettled = true;
                return true;
            }
            if heap.is_untrimmed {
                let slabs = heap.slabs(None);
                let left_before = std::mem::replace(&mut heap.left_bytes, heap.copies.retain(&slabs));
                let unsettled = self.occupation.unsettle();
                for count in [&job_state.orphaned_heaps.left_bytes, &self.occupation.left_bytes] {
                    count.fetch_add(heap.left_bytes.wrapping_sub(left_before), SeqCst);
                }
                drop(unsettled);
                if let Some(owner) = &heap.owner {
                    owner.keep(slabs);
                } else {
                    let (copies, enquiry) = (Arc::clone(&heap.copies), &job_state.enquiry);
                    let generation = self.occupation.generation.load(SeqCst);
                    heap.owner = Owner::start(number, generation, copies, &self.settings, enquiry, &self.readers).ok();
                }
                // If no thread can be had, the caretakers look after the heap until the next try.
                heap.is_being_trimmed = heap.owner.is_some();
                heap.is_untrimmed = heap.owner.is_none();
            }
            let is_needed = heap.has_snapshots() || heap.is_being_trimmed;
            if !is_needed {
                job_state.orphaned_heaps.remove(|heap, _| heap == number);
            }
            is_needed
        });
        is_unsettled
    }
}
