//! `fork` in a job: the child sees far memory as it was at the fork, for as long as the job lives.
//!
//! The child inherits the pages that are mapped, as it inherits all other memory. If far memory has never left the
//! machine, that is all. Otherwise the [`child`] hands its faults to the job's [`server`], which reads the rest from the
//! cache's snapshot. If a child cannot be served, the whole job ends with status 78. A child that has grown has a heap too, so its own children may have a [`connection`] to each of several servers.
//!
//! `vfork`, `posix_spawn`, `system` and `popen` need none of this: their children share the job's memory until `exec`.

mod child;
mod connection;
mod feint;
mod filters;
mod messages;
mod server;
mod spares;
mod streams;

use std::cell::Cell;
use std::ffi::{c_int, c_void};
use std::io;
use std::mem::ManuallyDrop;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd, OwnedFd};
use std::ptr;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::sync::{Mutex, MutexGuard, PoisonError};

use farside_abi::{EXIT_REFUSED, PAGE_BYTES};
use farside_cache::{Fork, SignalMask, Wire};
use farside_gate::{Call, bypass};
use farside_shelter::PerProcess;
use libc::pid_t;
use rustix::net::SendFlags;

use crate::glibc::{self, __clone, Start, exit_now, say};
use crate::job::{JOB, Job, local_ranges};
use crate::mode::Mode;
use crate::thread::Thread;
use crate::wires::keep_writable;
use crate::withheld::Withheld;
use crate::{descriptors, diversion};
pub(crate) use child::WINDOW_NAME;
use connection::Connection;
pub(crate) use filters::expect_filter;
use messages::{Alarm, Message};
use server::Parting;
use spares::Room;

static SERVER: PerProcess<server::Handle> = PerProcess::empty();
/// The id of this process, if it is a forked child.
static FORKED: AtomicU32 = AtomicU32::new(0);
/// Held during a fork.
static TURN: Mutex<()> = Mutex::new(());

/// A fork that the kernel has not finished.
struct Forking {
    /// Why the child has no connection to this process's own server.
    failure: Option<io::Error>,
    /// If the connection needed it.
    room: Option<Room>,
    /// The stack may be far, as a fiber's is, and the child uses it before it is served.
    stack: [Option<Wire>; 3],
    withheld: Withheld,
    _ranges: local_ranges::Held,
    _turn: MutexGuard<'static, ()>,
    /// A handler might fork too, or touch far memory in the child before it is served.
    _signals: SignalMask,
}

thread_local! {
    static FORKING: Cell<Option<ManuallyDrop<Forking>>> = const { Cell::new(None) };
}

/// Registers the handlers. Ours come first, so they run nearest to the system call, before and after it.
pub(crate) fn watch() -> io::Result<()> {
    extern "C" fn before() {
        streams::hold();
        prepare();
    }
    extern "C" fn after() {
        in_parent();
        streams::release();
    }
    extern "C" fn after_in_child() {
        in_child();
        crate::job::allow_worker();
    }
    diversion::wrap(c"_Fork", (fork_and_serve as *const ()).addr());
    register(before, after, after_in_child)
}

/// Takes the place of the function in which the C library's `fork` makes its system call. So the child is served before any code
/// can touch far memory there, as the library does on its way to the handlers. Those alone must do if its code cannot be changed.
extern "C" fn fork_and_serve() -> pid_t {
    // SAFETY: that is the function that was called.
    let fork = || unsafe { diversion::wrapped() };
    let Some(prepared) = FORKING.take() else { return around(0, fork) };
    FORKING.set(Some(prepared));
    let child = fork();
    if child == 0 {
        in_child();
    }
    child
}

/// glibc allocates its list of handlers once that is long.
#[unsafe(no_mangle)]
unsafe extern "C" fn __register_atfork(
    before: Option<Handler>,
    parent: Option<Handler>,
    child: Option<Handler>,
    library: *mut c_void,
) -> c_int {
    type Register = unsafe extern "C" fn(Option<Handler>, Option<Handler>, Option<Handler>, *mut c_void) -> c_int;
    // SAFETY: that is its signature, and the caller's contract is passed on.
    Thread::current()
        .locally(|| unsafe { glibc::next!(c"__register_atfork" as Register)(before, parent, child, library) })
}

/// Keeps signals waiting during the forks of a profiling run. `fork` holds all of the allocator's locks, and the profiler
/// allocates when a handler's code calls it.
pub(crate) fn watch_while_profiling() -> io::Result<()> {
    thread_local! {
        static SIGNALS: Cell<Option<ManuallyDrop<SignalMask>>> = const { Cell::new(None) };
    }
    extern "C" fn before() {
        SIGNALS.set(Some(ManuallyDrop::new(SignalMask::block())));
    }
    extern "C" fn after() {
        drop(SIGNALS.take().map(ManuallyDrop::into_inner));
    }
    register(before, after, after)
}

type Handler = extern "C" fn();

fn register(before: Handler, in_parent: Handler, in_child: Handler) -> io::Result<()> {
    // `pthread_atfork` would name this library, whose handlers `exit` then removes, even in the middle of a fork.
    // SAFETY: the handlers live as long as the process.
    match unsafe { __register_atfork(Some(before), Some(in_parent), Some(in_child), ptr::null_mut()) } {
        0 => Ok(()),
        error => Err(io::Error::from_raw_os_error(error)),
    }
}

/// Call it once the job has started.
pub(crate) fn start_server() -> io::Result<()> {
    feint::prepare();
    let server = server::Handle::start(JOB.get().expect("the job has started"))?;
    Room::make().give_back(SERVER.get_or_init(|| server).births.as_fd());
    Ok(())
}

/// Call it before this process sets its hard limit on open files.
pub(crate) fn expect_file_limit(hard_limit: u64) {
    if let Some(socket) = socket_to_server().filter(|_| !spares::are_under(hard_limit)) {
        between_forks(|| Room::make().give_back_under(hard_limit, socket));
    }
}

/// Runs `work`, which closes what it opens, with the spare descriptors free. Call it [`between_forks`].
pub(crate) fn with_spare_descriptors<T>(work: impl FnOnce() -> T) -> T {
    let Some(socket) = socket_to_server() else { return work() };
    let room = Room::make();
    let result = work();
    room.give_back(socket);
    result
}

/// Call it before this process asks for a signal at its parent's end.
pub(crate) fn expect_death_signal(signal: c_int) {
    connection::servers()
        .filter_map(|(_, it)| it.socket())
        .for_each(|socket| _ = Message::DeathSignal(signal).send(socket, None));
}

/// One of the sockets on which this process announces its forks.
fn socket_to_server() -> Option<BorrowedFd<'static>> {
    server().map(|server| server.births.as_fd()).or_else(|| connection::servers().find_map(|(_, it)| it.socket()))
}

fn server() -> Option<&'static server::Handle> {
    SERVER.get().filter(|_| JOB.get().is_some_and(Job::is_this_process))
}

/// Call it just before the job exits or becomes another program, which ends its snapshots. No child is served until the
/// result is dropped. If a child can neither be awaited nor left, the job ends with status 78. `while_waiting` is called
/// many times a second, and never if there is no child. It says whether the program's other threads are halted.
/// Only an exit has `halt_for_good`, which says whether they can never go on.
#[must_use]
pub(crate) fn part_from_children(halt_for_good: Option<fn() -> bool>, while_waiting: fn() -> bool) -> impl Sized {
    let (server, job) = server().zip(JOB.get()).filter(|(_, job)| !job.cache.forks.is_wholly_inherited())?;
    let mut parting = server.await_descendants(halt_for_good.is_none(), while_waiting);
    if let Some(halt_for_good) = halt_for_good
        && let Parting::NoRoom(death_signals) = &parting
    {
        if while_waiting() && halt_for_good() {
            feint::let_go_of_pipes();
            feint::send_death_signals(death_signals);
        }
        parting = server.await_descendants(true, while_waiting);
    }
    if matches!(parting, Parting::NoRoom(_)) {
        job.cache.forks.end_job(
            "the child of a `fork` would outlive the job, and this machine has no room for its far memory. The whole job \
             ends here rather than lose the child's work. Have the program wait for its children, or end them",
        );
    }
    Some(parting)
}

/// Has the descendants that the job serves killed as it ends.
pub(crate) fn condemn_children() {
    if let Some(server) = server() {
        let _ = rustix::net::send(&server.lifeline, &[0], SendFlags::NOSIGNAL | SendFlags::DONTWAIT);
    }
}

/// Does what the gatekeeper would do as the job ends.
pub(crate) fn kill_children() {
    server().into_iter().for_each(server::Handle::kill_descendants);
}

/// Call it in a forked child that has just become another user. It gives up all that lets it change or end the job.
pub(crate) fn estrange() {
    // The child of a `vfork` would do that to its parent.
    if FORKED.load(Relaxed) == std::process::id() {
        farside_shelter::unshare_ending();
        connection::lineage().for_each(|job| _ = job.place.commons.let_go());
        connection::servers()
            .filter_map(|(_, it)| it.socket())
            .for_each(|socket| _ = Message::Estranged.send(socket, None));
    }
}

/// It returns only if this process no longer depends on that `ancestor`.
fn raise(alarm: Alarm, ancestor: &Job) {
    // SAFETY: the page is mapped. The ancestor never serves it, and this process is killed meanwhile.
    unsafe { ptr::with_exposed_provenance::<u8>(alarm.page(ancestor.cache.addresses().start)).read_volatile() };
}

/// Returns once the ancestors that serve the `worker` have saved their snapshots, or have left them to it.
pub(crate) fn sync_snapshots(worker: &Job) -> io::Result<()> {
    let ask = |connection: &Connection| {
        let (ours, servers) = messages::pair()?;
        Message::Sync.send(connection.socket().ok_or(io::ErrorKind::NotConnected)?, Some(servers.as_fd()))?;
        Ok::<_, io::Error>(ours)
    };
    let asked: Vec<_> = connection::servers().map(|(ancestor, it)| (ancestor, without_forks(|| ask(it)))).collect();
    asked.into_iter().try_for_each(|(ancestor, socket)| match socket.and_then(|socket| Ok(Message::receive(socket)?)) {
        Err(error) if !has_left(ancestor, worker) => Err(error),
        _ => Ok(()),
    })
}

/// How many ancestors still keep a snapshot for the `worker`. It never rises.
pub(crate) fn kept_snapshots(worker: &Job) -> usize {
    connection::servers().filter(|(ancestor, _)| !has_left(ancestor, worker)).count()
}

/// A server fills the first page of its addresses only when it has delivered all others.
fn has_left(ancestor: &Job, worker: &Job) -> bool {
    worker.cache.lines.present_pages(ancestor.cache.addresses().start).contains(0)
}

/// Whether an ancestor serves some of this process's faults.
pub(crate) fn is_served() -> bool {
    connection::servers().next().is_some()
}

/// Whether this is a forked child with no heap of its own, and not the child of that one's `vfork`.
pub(crate) fn is_small_child() -> bool {
    Mode::get() == Mode::Forked && FORKED.load(Relaxed) == std::process::id()
}

/// Makes a process that has no far memory like its own forked child, if `end_threads` succeeds.
pub(crate) fn in_place<T>(end_threads: impl FnOnce() -> Option<T>) -> Option<T> {
    let _held = (local_ranges::hold(), Withheld::hold());
    end_threads().inspect(|_| {
        farside_shelter::note_fork();
        FORKED.store(std::process::id(), Relaxed);
        Mode::Forked.set();
        farside_sections::note_forked();
    })
}

/// No other thread forks meanwhile.
pub(crate) fn without_forks<T>(work: impl FnOnce() -> T) -> T {
    let _turn = TURN.lock().unwrap_or_else(PoisonError::into_inner);
    work()
}

/// Runs a call that unmaps or discards far memory in a descendant. The server must know which side of a fork it is on.
pub(crate) fn between_forks<T>(call: impl FnOnce() -> T) -> T {
    // In any other process a bare fork is let through, and its child could inherit the lock.
    if is_served() || server().is_some() { without_forks(call) } else { call() }
}

fn prepare() {
    let Some(job) = JOB.get() else { return };
    job.place.commons.note_spawn();
    let signals = SignalMask::block();
    let here = (&raw const signals).addr();
    Thread::current().inside(|| {
        let stack = [here - PAGE_BYTES, here, here + PAGE_BYTES].map(keep_writable);
        let turn = TURN.lock().unwrap_or_else(PoisonError::into_inner);
        let (mut room, mut failure) = (None, None);
        let mut pair = || {
            filters::check()?;
            messages::pair().or_else(|_| (room.get_or_insert_with(Room::make), messages::pair()).1)
        };
        for (ancestor, connection) in connection::servers() {
            let announced = pair().and_then(|pair| announce_grandchild(pair, connection));
            let announced = announced.inspect_err(|_| raise(Alarm::CannotFork, ancestor));
            farside_cache::set_inherited(true);
            // Otherwise the ancestor has left, and has given this process all of its snapshot.
            announced.map_or_else(|_| connection.forget(), |socket| connection.keep_childs(socket));
        }
        if let (Mode::Far, Some(job), Some(server)) = (Mode::get(), JOB.get(), SERVER.get()) {
            job.cache.forks.lighten(job.bytes_for_forks());
            job.has_forked.fetch_or(!job.cache.forks.is_wholly_inherited(), Relaxed);
            let (pair, fork) =
                (crate::usual_addresses::check_exits().and_then(|()| pair()), job.cache.forks.begin_fork());
            let announced = pair.and_then(|pair| announce(fork, pair, server.births.as_fd()));
            let announced = announced.inspect_err(|_| job.cache.forks.release(fork));
            failure = announced.map(|socket| Connection::to(job).keep_childs(socket)).err();
        }
        let (_ranges, withheld) = (local_ranges::hold(), Withheld::hold());
        FORKING.set(Some(ManuallyDrop::new(Forking {
            failure,
            room,
            stack,
            withheld,
            _ranges,
            _turn: turn,
            _signals: signals,
        })));
    });
}

/// Returns the child's end of its connection.
fn announce(fork: Fork, (childs_end, servers_end): (OwnedFd, OwnedFd), to: BorrowedFd) -> io::Result<OwnedFd> {
    Message::Birth(fork).send(to, Some(servers_end.as_fd())).map(|()| childs_end)
}

/// Returns once the server has noted how this process's memory is mapped.
fn announce_grandchild(pair: (OwnedFd, OwnedFd), connection: &Connection) -> io::Result<OwnedFd> {
    let socket = announce(Fork(0), pair, connection.socket().ok_or(io::ErrorKind::NotConnected)?)?;
    Message::receive(&socket)?;
    Ok(socket)
}

fn take_forking() -> Option<Forking> {
    FORKING.take().map(ManuallyDrop::into_inner)
}

fn in_parent() {
    Thread::current().inside(|| {
        let (Some(forking), Some(job)) = (take_forking(), JOB.get()) else { return };
        if Mode::get() == Mode::Far {
            job.cache.forks.end_fork();
            if let (Some(error), false) = (&forking.failure, job.cache.forks.is_wholly_inherited()) {
                job.cache.forks.end_job(&format!("cannot give the child of a `fork` its far memory: {error}"));
            }
        } else if is_served() {
            farside_cache::set_inherited(false);
        }
        connection::lineage().for_each(|job| drop(Connection::to(job).take_childs()));
        if let Some(room) = forking.room
            && let Some(socket) = socket_to_server()
        {
            room.give_back(socket);
        }
    });
}

/// It takes no lock and allocates nothing, for only `fork` itself makes the C library's locks usable in a child.
fn in_child() {
    // Little of the program's own stack can be relied on yet.
    farside_critical::run(|| {
        let (Some(Forking { _signals, _turn, _ranges, mut withheld, failure, room, stack }), Some(job)) =
            (take_forking(), JOB.get())
        else {
            return;
        };
        farside_shelter::note_fork();
        FORKED.store(std::process::id(), Relaxed);
        // The wires are the parent's.
        std::mem::forget((stack, failure));
        let is_jobs_child = Mode::get() == Mode::Far;
        if !is_jobs_child && !is_served() {
            return withheld.unmap_in_child();
        }
        Mode::Forked.set();
        farside_sections::note_forked();
        Thread::current().leave_heap(false);
        let room = room.unwrap_or_else(Room::make);
        connection::servers().for_each(|(_, connection)| connection.close_parents());
        descriptors::close_sheltered(&Connection::all_childs());
        for ancestor in connection::lineage() {
            let (socket, is_parent) = (Connection::to(ancestor).take_childs(), is_jobs_child && ptr::eq(ancestor, job));
            match socket {
                _ if ancestor.cache.forks.is_wholly_inherited() => {}
                Some(socket) => connect(ancestor, socket, is_parent),
                // The parent ends the job.
                None if is_parent => exit_now(EXIT_REFUSED),
                None => {}
            }
        }
        if let Some(socket) = socket_to_server() {
            room.give_back(socket);
        }
        withheld.unmap_in_child();
    });
}

fn connect(job: &Job, socket: OwnedFd, is_jobs_child: bool) {
    let socket = if farside_shelter::holds(socket.as_raw_fd()) { socket } else { farside_shelter::shelter(socket) };
    let connected =
        child::connect(job.cache, socket.as_fd(), is_jobs_child).and_then(|()| Ok(rustix::fs::fstat(&socket)?));
    let status = connected.unwrap_or_else(|error| {
        // If this fails, the parent has gone.
        let _ = Message::Failed(error.raw_os_error().unwrap_or(libc::EINVAL)).send(&socket, None);
        // The job must not see this child end.
        while Message::receive(&socket).is_ok() {}
        // A parent that has heard has ended the job already, with its own message.
        glibc::end_job(
            "the child of a `fork` could not get its far memory, after its parent had crashed or been killed, or had exited during \
             the fork. The whole job ends here rather than lose the child's work",
        )
    });
    farside_cache::set_inherited(false);
    Connection::to(job).set(socket, status.st_ino);
}

/// Makes a fork that the C library does not announce to its handlers. `fork` returns `in_the_child` there.
fn around<T: PartialEq>(in_the_child: T, fork: impl FnOnce() -> T) -> T {
    prepare();
    let result = fork();
    if result == in_the_child {
        in_child();
    } else {
        in_parent();
    }
    result
}

#[unsafe(no_mangle)]
unsafe extern "C" fn _Fork() -> pid_t {
    // SAFETY: that is its signature.
    let fork = unsafe { glibc::next!(c"_Fork" as unsafe extern "C" fn() -> pid_t) };
    // SAFETY: the caller's contract is passed on.
    around(0, || unsafe { fork() })
}

/// The last three arguments are optional, and are not looked at unless `flags` say so.
#[unsafe(no_mangle)]
unsafe extern "C" fn clone(
    start: Option<Start>,
    stack: *mut c_void,
    flags: c_int,
    argument: *mut c_void,
    parent_id: *mut pid_t,
    storage: *mut c_void,
    child_id: *mut pid_t,
) -> c_int {
    let Some(start) = start else { return (glibc::set_errno(libc::EINVAL), -1).1 };
    if flags & libc::CLONE_VM != 0 || stack.is_null() || !matches!(Mode::get(), Mode::Far | Mode::Forked) {
        // SAFETY: the caller's contract is passed on.
        return unsafe { __clone(start, stack, flags, argument, parent_id, storage, child_id) };
    }
    // The child's stack may be far, so it first goes on with its copy of ours, as after `fork`.
    let arguments = [flags.cast_unsigned() as usize, 0, parent_id.addr(), child_id.addr(), storage.addr()];
    // SAFETY: as above.
    match by_system_call(arguments[0] as u64, false, || unsafe { bypass(&Call::new(libc::SYS_clone, &arguments)) }) {
        // SAFETY: the caller gave this stack to the child.
        Ok(0) => exit_now(unsafe { call_on_stack(argument, start, stack) }),
        Ok(child) => c_int::try_from(child).unwrap_or(-1),
        Err(error) => {
            glibc::set_errno(error);
            -1
        }
    }
}

/// Makes a fork by `clone` or `clone3`, unless the child could not be served. The error is an `errno`.
pub(crate) fn by_system_call(
    flags: u64,
    has_own_stack: bool,
    fork: impl FnOnce() -> Result<usize, c_int>,
) -> Result<usize, c_int> {
    // The child would not return to us, or would close the job's descriptors, or would lose our thread-local variables.
    if has_own_stack || flags & u64::from((libc::CLONE_FILES | libc::CLONE_SETTLS).cast_unsigned()) != 0 {
        Thread::current().inside(|| {
            say(
                "refused a `clone` without CLONE_VM but with CLONE_FILES, CLONE_SETTLS or (by `syscall`) a stack: its \
                 child could not reach far memory",
            );
        });
        return Err(libc::EINVAL);
    }
    around(Ok(0), fork)
}

#[unsafe(naked)]
unsafe extern "C" fn call_on_stack(argument: *mut c_void, start: Start, stack: *mut c_void) -> c_int {
    std::arch::naked_asm!("push rbp", "mov rbp, rsp", "and rdx, -16", "mov rsp, rdx", "mov rcx, rsi", "call {}", "leave", "ret", sym crate::caller::call_program)
}
