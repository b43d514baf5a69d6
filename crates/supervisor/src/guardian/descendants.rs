//! What the guardian hears from forked processes. Each is known by its connection and its userfaultfd, and can ask only for its own snapshot.

use std::cell::RefCell;
use std::collections::HashMap;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::rc::Rc;

use farside_launch::forks::Message;
use farside_shelter::Kept;
use rangemap::RangeSet;
use rustix::event::epoll::EventFlags;
use rustix::io::Errno;
use rustix::process::{PidfdFlags, Resource, pidfd_open};

use super::memory::{Ending, Memory};
use super::readers::Effort;
use super::reads::{Read, Sync};
use super::snapshot::Snapshot;
use super::userfault::{Event, Userfault};
use super::window::Window;
use super::{Descendant, Guardian, PARKED_DIVISOR, Source, TURN, keep, keep_socket};

fn answer(socket: &Kept, message: &Message, file: Option<BorrowedFd>) -> Result<(), Ending> {
    socket.with(|socket| send_answer(socket, message, file))?
}

fn send_answer(socket: BorrowedFd, message: &Message, file: Option<BorrowedFd>) -> Result<(), Ending> {
    match message.send(socket, file) {
        Err(error) if error.raw_os_error() == Some(libc::ETOOMANYREFS) => Err(error.into()),
        // Otherwise the process has gone, or does not listen.
        _ => Ok(()),
    }
}

fn confirm(socket: Option<OwnedFd>) {
    let socket = socket.filter(|socket| rustix::io::ioctl_fionbio(socket, true).is_ok());
    socket.into_iter().for_each(|socket| _ = Message::Done.send(socket, None));
}

impl Guardian {
    pub(crate) fn admit(
        &mut self,
        socket: Option<OwnedFd>,
        memory: Memory,
        snapshot: Rc<RefCell<Snapshot>>,
    ) -> Result<u64, Ending> {
        let (socket, number) = (keep_socket(socket)?, self.next_number);
        self.poller.add(&socket, Source::Messages(number).key(), EventFlags::IN)?;
        let (socket, (userfault, is_served, is_estranged, process_id)) = (Some(socket), Default::default());
        self.descendants.insert(
            number,
            Descendant {
                socket,
                userfault,
                is_served,
                is_estranged,
                first_user: None,
                process_id,
                process: None,
                memory,
                snapshot,
            },
        );
        self.next_number += 1;
        Ok(number)
    }

    /// A descendant cannot go on. Another user's has no power over the job, so it alone ends, as if it had crashed.
    pub(crate) fn blame(&mut self, number: u64, why: Ending) -> Result<(), Ending> {
        let Some(one) = self.descendants.get_mut(&number).filter(|one| one.is_estranged) else { return Err(why) };
        self.occupation.note_change();
        one.tell(&format!("farside: {}. It is killed\n", why.0));
        one.kill();
        one.socket.take().inspect(|socket| self.poller.remove(socket));
        Ok(())
    }

    /// A process may close its connection and go on, so only its userfaultfd can tell.
    pub(crate) fn remove_if_gone(&mut self, number: u64) {
        if self.descendants.get(&number).is_some_and(|one| !one.is_served || !one.has_memory()) {
            self.occupation.note_change();
            // Others have its userfaultfd open too, so closing that would not do.
            let one = self.descendants.remove(&number).inspect(|one| one.snapshot.borrow_mut().may_narrow = true);
            let userfault = one.and_then(|one| one.userfault);
            userfault.inspect(|userfault| self.poller.remove(&userfault.0));
        }
    }

    /// Has each snapshot that may have lines to spare give those up.
    pub(crate) fn narrow_snapshots(&self) {
        let mut needs = HashMap::new();
        let may_narrow = |snapshot: &Snapshot| snapshot.may_narrow && snapshot.is_described;
        for one in self.descendants.values().filter(|one| may_narrow(&one.snapshot.borrow())) {
            let (_, needed) =
                needs.entry(Rc::as_ptr(&one.snapshot)).or_insert_with(|| (&one.snapshot, RangeSet::new()));
            needed.extend(one.memory.needed_lines());
        }
        for (snapshot, needed) in needs.into_values() {
            snapshot.borrow_mut().narrow_to(&needed);
        }
    }

    /// Answers a fork's child with the window that it is to map: a sibling's if their snapshots agree, or else the `file` that it offers.
    fn give_window(&self, number: u64, file: Option<OwnedFd>) -> Result<(), Ending> {
        let Some(Descendant { socket: Some(socket), snapshot, .. }) = self.descendants.get(&number) else {
            return Ok(());
        };
        let (heap, fork) = snapshot.borrow().origin();
        let listing = heap.borrow().listing(fork);
        let snapshots = self.descendants.values().map(|other| other.snapshot.borrow());
        let siblings = snapshots.filter(|other| Rc::ptr_eq(&other.origin().0, &heap));
        let mut windows = siblings.filter_map(|sibling| sibling.window.clone());
        let shared = windows.find(|window| window.borrow().listing.as_ref() == Some(&listing));
        let window = shared.or_else(|| Some(Rc::new(RefCell::new(Window::new(keep(file).ok()?, Some(listing))))));
        snapshot.borrow_mut().window.clone_from(&window);
        match window {
            Some(window) => window.borrow().file.with(|file| answer(socket, &Message::Window, Some(file)))?,
            None => answer(socket, &Message::Window, None),
        }
    }

    pub(crate) fn hear_messages(&mut self, number: u64) -> Result<(), Ending> {
        for _ in 0..TURN {
            let Some(one) = self.descendants.get_mut(&number) else { break };
            let Some(socket) = &one.socket else { break };
            let is_first = !one.snapshot.borrow().is_described;
            let unsettled = self.occupation.unsettle();
            let received = socket.with(|socket| Message::receive_with_user(socket))?;
            if !matches!(received, Err(Errno::AGAIN)) {
                self.occupation.note_change();
            }
            drop(unsettled);
            // A child may not know of its change of user, but the kernel does.
            let user = received.as_ref().ok().and_then(|(_, _, user)| *user);
            if !one.is_served {
                one.first_user = one.first_user.or(user);
            }
            one.is_estranged |= user.zip(one.first_user).is_some_and(|(user, first_user)| user != first_user);
            match received.map(|(message, file, _)| (message, file)) {
                Err(Errno::AGAIN) => break,
                Err(_) => {
                    self.poller.remove(socket);
                    one.socket = None;
                    self.remove_if_gone(number);
                }
                Ok((Message::Birth, socket)) if one.is_served => {
                    let (mut memory, snapshot) = (one.memory.clone(), Rc::clone(&one.snapshot));
                    // Those are its parent's to save.
                    memory.unsaved.clear();
                    let (is_estranged, child) = (one.is_estranged, self.admit(socket, memory, snapshot)?);
                    self.descendants.entry(child).and_modify(|child| child.is_estranged = is_estranged);
                    self.descendants[&child]
                        .socket
                        .iter()
                        .try_for_each(|socket| answer(socket, &Message::Done, None))?;
                }
                Ok((Message::Failed(error), _)) => return Err(Ending::unserved(error)),
                Ok((Message::Estranged, _)) => one.is_estranged = true,
                Ok((Message::Grown, _)) => one.first_user = None,
                Ok((Message::Sync, socket)) => keep(socket).into_iter().for_each(|socket| {
                    self.begin_sync(Sync { descendant: number, socket, least_unsaved: usize::MAX }, Effort::default());
                }),
                Ok((Message::Adopted(lines), socket)) => {
                    if one.userfault.as_ref().is_some_and(|userfault| one.memory.let_go(&lines, userfault)) {
                        confirm(socket);
                    }
                }
                Ok((Message::Kept(lines), socket)) => {
                    one.userfault.iter().try_for_each(|userfault| one.memory.take_back(&lines, userfault))?;
                    confirm(socket);
                }
                Ok((Message::Saved(lines), _)) => {
                    one.memory.unsaved.remove(lines);
                    one.snapshot.borrow_mut().may_narrow = true;
                }
                Ok(_) if one.is_served => {}
                Ok((Message::DeviceWanted, _)) => {
                    let device = self.device.as_ref().filter(|_| !one.is_estranged);
                    answer(socket, &Message::Done, device.map(AsFd::as_fd))?;
                }
                Ok((Message::Userfault, file)) => one.userfault = Some(Userfault(keep(file)?)),
                Ok((Message::Window, file)) if is_first => self.give_window(number, file)?,
                Ok((Message::Mapped(mapping, range), _)) if is_first => one.memory.describe(mapping, range),
                Ok((Message::Ready(process_id), _)) => {
                    let userfault = one.userfault.as_ref().ok_or_else(|| Ending::unserved(libc::EMFILE))?;
                    one.snapshot.borrow_mut().is_described = true;
                    one.memory.watch(userfault)?;
                    self.poller.add(&userfault.0, Source::Faults(number).key(), EventFlags::IN)?;
                    (one.is_served, one.process_id) = (true, process_id);
                    one.process = process_id.and_then(|id| Kept::new(pidfd_open(id, PidfdFlags::empty()).ok()?).ok());
                    self.leave_notes(Some(number));
                    self.let_begin(&self.descendants[&number])?;
                }
                Ok(_) => {}
            }
        }
        Ok(())
    }

    /// Tells a new child that it is served. That takes one system call, so a successor finds it either done or not begun.
    fn let_begin(&self, one: &Descendant) -> Result<(), Ending> {
        let (Some(socket), Some(userfault)) = (&one.socket, &one.userfault) else { return Ok(()) };
        let limit = rustix::process::getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX);
        let lifeline = self.lifeline.1.as_fd();
        if self.descendants.len() as u64 > limit / PARKED_DIVISOR {
            return answer(socket, &Message::KeepUserfault, Some(lifeline));
        }
        let send = |socket: BorrowedFd, userfault: BorrowedFd| {
            let alarm = one.process_id.and_then(|id| self.alarm.for_child(id));
            // The userfaultfd waits there unread. It keeps the child from reading zeros if the job and the gatekeeper are both killed.
            let mut messages = vec![(Message::Done, lifeline), (Message::Userfault, userfault)];
            let needed = messages.len();
            messages.extend(alarm.iter().map(|alarm| (Message::Done, alarm.as_fd())));
            let sent = Message::send_together(socket, &messages).unwrap_or(0);
            // The kernel tells why it has stopped only when it is asked again.
            messages[sent.min(needed)..needed].iter().try_for_each(|(it, file)| send_answer(socket, it, Some(*file)))
        };
        socket.with(|socket| userfault.0.with(|userfault| send(socket, userfault)))??
    }

    pub(crate) fn hear_events(&mut self, number: u64) -> Result<(), Ending> {
        for _ in 0..TURN {
            let Some(Descendant { userfault: Some(userfault), memory, snapshot, .. }) =
                self.descendants.get_mut(&number)
            else {
                break;
            };
            let unsettled = self.occupation.unsettle();
            let Some(event) = userfault.next_event() else { break };
            if !matches!(event, Event::Fault { .. }) {
                self.occupation.note_change();
            }
            drop(unsettled);
            snapshot.borrow_mut().may_narrow |= matches!(event, Event::Discarded(_) | Event::Unmapped(_));
            let wanted = memory.on(event, userfault, &snapshot.borrow())?;
            if let Some(range) = wanted {
                self.begin_read(Read { descendant: number, range, effort: Effort::default() })?;
            }
        }
        Ok(())
    }
}
