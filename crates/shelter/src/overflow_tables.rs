//! Lets a thread keep more files than the limit on open files allows, as it must if it has some for each forked child.
//!
//! That limit is on the numbers in one descriptor table, and every thread can have a table of its own. So a file for which
//! the keeping thread has no room goes to an *overflow table*: a thread that only holds files, and lends a copy for each use.
//!
//! The keeping thread must not share its table with a program.

use std::cell::RefCell;
use std::io;
use std::marker::PhantomData;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd, IntoRawFd, OwnedFd, RawFd};
use std::sync::mpsc::{self, Receiver, Sender};

use rustix::event::epoll::{self, EventData, EventFlags};
use rustix::io::Errno;
use rustix::net::{AddressFamily, SocketFlags, SocketType};

use crate::descriptor_thread::use_private_descriptors;
use crate::passing;

/// No file is kept at a lower number. So there is always room to receive or open one, even if the limit is lowered.
const FLOOR: RawFd = 16;

thread_local! {
    static OVERFLOW_TABLES: RefCell<Option<OverflowTables>> = const { RefCell::new(None) };
}

/// A file that the calling thread keeps, in its own table or in an overflow table.
pub struct Kept {
    overflow_table: Option<usize>,
    number: RawFd,
    _of_this_thread: PhantomData<*const ()>,
}

impl Kept {
    /// Fails only if no thread can be started, or the user has too many files on their way in sockets.
    pub fn new(file: OwnedFd) -> io::Result<Self> {
        let (overflow_table, number) = match rustix::io::fcntl_dupfd_cloexec(&file, FLOOR) {
            Ok(copy) => (None, copy.into_raw_fd()),
            Err(_) => with_overflow_tables(|overflow_tables| overflow_tables.store(file.as_fd()))?,
        };
        close(file.into_raw_fd());
        Ok(Self { overflow_table, number, _of_this_thread: PhantomData })
    }

    /// Calls `work` with a descriptor of the file.
    pub fn with<T>(&self, work: impl FnOnce(BorrowedFd) -> T) -> io::Result<T> {
        let Some(index) = self.overflow_table else { return Ok(work(borrow(self.number))) };
        let copy = with_overflow_tables(|overflow_tables| overflow_tables.fetch(index, self.number))?.into_raw_fd();
        let result = work(borrow(copy));
        close(copy);
        Ok(result)
    }
}

impl Drop for Kept {
    fn drop(&mut self) {
        let Some(index) = self.overflow_table else { return close(self.number) };
        let _ = with_overflow_tables(|overflow_tables| {
            overflow_tables.all[index].is_full = false;
            overflow_tables.all[index].ask(Order::Close(self.number))
        });
    }
}

/// An epoll set of kept files. A file that others have open too must be [removed](Self::remove) before it is dropped.
pub struct Poller {
    epoll: OwnedFd,
    /// The kernel knows a member by its file and its number. Each is put at this one while it is added or removed.
    place: RefCell<OwnedFd>,
}

impl Poller {
    /// An empty one.
    pub fn new() -> io::Result<Self> {
        let epoll = epoll::create(epoll::CreateFlags::CLOEXEC)?;
        Ok(Self { place: RefCell::new(rustix::io::fcntl_dupfd_cloexec(&epoll, 0)?), epoll })
    }

    /// Fails if the file is a member already.
    pub fn add(&self, file: &Kept, key: u64, events: EventFlags) -> io::Result<()> {
        self.in_place(file, |place| epoll::add(&self.epoll, place, EventData::new_u64(key), events))
    }

    /// Does nothing unless the file is a member.
    pub fn remove(&self, file: &Kept) {
        let _ = self.in_place(file, |place| epoll::delete(&self.epoll, place));
    }

    fn in_place(&self, file: &Kept, change: impl FnOnce(&OwnedFd) -> rustix::io::Result<()>) -> io::Result<()> {
        let place = &mut *self.place.borrow_mut();
        file.with(|file| rustix::io::dup2(file, place))??;
        let result = change(place);
        Ok(rustix::io::dup2(&self.epoll, place).and(result)?)
    }
}

impl AsFd for Poller {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.epoll.as_fd()
    }
}

struct OverflowTables {
    /// Files travel between these. Each overflow table has the second.
    sockets: (OwnedFd, OwnedFd),
    all: Vec<OverflowTable>,
}

struct OverflowTable {
    orders: Sender<Order>,
    /// The number of the file that an order concerned.
    answers: Receiver<io::Result<RawFd>>,
    is_full: bool,
}

enum Order {
    Receive,
    Send(RawFd),
    Close(RawFd),
}

fn with_overflow_tables<T>(work: impl FnOnce(&mut OverflowTables) -> io::Result<T>) -> io::Result<T> {
    OVERFLOW_TABLES.with_borrow_mut(|overflow_tables| match overflow_tables {
        Some(overflow_tables) => work(overflow_tables),
        None => {
            let sockets =
                rustix::net::socketpair(AddressFamily::UNIX, SocketType::SEQPACKET, SocketFlags::CLOEXEC, None)?;
            work(overflow_tables.insert(OverflowTables { sockets, all: Vec::new() }))
        }
    })
}

impl OverflowTables {
    fn store(&mut self, file: BorrowedFd) -> io::Result<(Option<usize>, RawFd)> {
        loop {
            let with_room = self.all.iter().position(|overflow_table| !overflow_table.is_full);
            if with_room.is_none() {
                self.all.push(OverflowTable::start(self.sockets.1.as_raw_fd())?);
            }
            let index = with_room.unwrap_or(self.all.len() - 1);
            passing::send(&self.sockets.0, file)?;
            match self.all[index].ask(Order::Receive) {
                Err(_) if with_room.is_some() => self.all[index].is_full = true,
                number => return Ok((Some(index), number?)),
            }
        }
    }

    fn fetch(&self, index: usize, number: RawFd) -> io::Result<OwnedFd> {
        self.all[index].ask(Order::Send(number))?;
        passing::receive(&self.sockets.0)?.ok_or(Errno::MFILE.into())
    }
}

impl OverflowTable {
    fn start(socket: RawFd) -> io::Result<Self> {
        let ((orders, to_obey), (to_answer, answers)) = (mpsc::channel(), mpsc::channel());
        let obey = move |order| match order {
            Order::Receive => passing::receive(borrow(socket))?.map(OwnedFd::into_raw_fd).ok_or(Errno::MFILE.into()),
            Order::Send(number) => passing::send(borrow(socket), borrow(number)).map(|()| number),
            Order::Close(number) => Ok((close(number), number).1),
        };
        std::thread::Builder::new().name("farside-table".into()).stack_size(128 << 10).spawn(move || {
            // SAFETY: this thread uses only that socket, and the files that it receives.
            let started = unsafe { use_private_descriptors(&[socket]) }.map(|()| socket);
            std::iter::once(started).chain(to_obey.into_iter().map(obey)).try_for_each(|answer| to_answer.send(answer))
        })?;
        answers.recv().map_err(io::Error::other)??;
        Ok(Self { orders, answers, is_full: false })
    }

    fn ask(&self, order: Order) -> io::Result<RawFd> {
        self.orders.send(order).map_err(io::Error::other)?;
        self.answers.recv().map_err(io::Error::other)?
    }
}

fn borrow(number: RawFd) -> BorrowedFd<'static> {
    // SAFETY: each caller has the file open for as long as it uses the result.
    unsafe { BorrowedFd::borrow_raw(number) }
}

/// By a bare system call: the runtime's `close` would take the number for that of a sheltered descriptor.
fn close(number: RawFd) {
    // SAFETY: each caller owns the descriptor.
    unsafe { rustix::io::close(number) };
}
