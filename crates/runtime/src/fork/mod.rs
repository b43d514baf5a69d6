//! `fork` in a job: the child sees far memory as it was at the fork, whatever becomes of its parent.
//!
//! The child inherits the pages that are mapped, as it inherits all other memory. If far memory has never left the
//! machine, that is all. Otherwise the [`child`] hands its faults to the job's [`guardian`], which reads the rest from the
//! lenders. If a child cannot be served, the whole job ends with status 78. A child that has grown has a heap too, so its own children have a [`connection`] for each of several heaps.
//!
//! `vfork`, `posix_spawn`, `system` and `popen` need none of this: their children share the job's memory until `exec`.

mod child;
mod connection;
mod copies;
mod estrangement;
mod filters;
mod guardian;
mod handlers;
mod spares;
mod streams;

use std::cell::Cell;
use std::ffi::{c_int, c_void};
use std::io;
use std::mem::ManuallyDrop;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd, OwnedFd};
use std::ptr;
use std::sync::atomic::{AtomicBool, AtomicU32, Ordering::Relaxed};
use std::sync::{Mutex, MutexGuard, PoisonError};

use farside_abi::{EXIT_REFUSED, PAGE_BYTES};
use farside_cache::{SignalMask, Wire};
use farside_gate::{Call, bypass};
use farside_launch::EXIT_TRY_AGAIN;
use farside_launch::forks::{self, Message};
use farside_shelter::Step;
use libc::pid_t;

use crate::c_library::diversion;
use crate::c_library::glibc::{self, __clone, Start, exit_now, say};
use crate::job::descriptors;
use crate::job::wires::keep_writable;
use crate::job::{JOB, Job, dormancy, local_ranges};
use crate::state::mode::Mode;
use crate::state::thread::Thread;
use crate::state::withheld::Withheld;
pub(crate) use child::WINDOW_NAME;
use connection::Connection;
pub(crate) use copies::{has_undiverted_copy, map_code, refuse_unserved_copies};
pub(crate) use filters::{do_without_aio, do_without_ptracer, expect_filter};
pub(crate) use guardian::{HOOKS, take_last_leave, take_leave};
use handlers::{__register_atfork, Handler};
use spares::Room;

/// A heap of up to this fraction of the budget, which has never left the machine, is inherited whole.
const CROWDING_DIVISOR: usize = 3;

/// Whether the C library's `fork` goes through [`fork_and_serve`].
static IS_DIVERTED: AtomicBool = AtomicBool::new(false);
/// The id of this process, if it is a forked child.
static FORKED: AtomicU32 = AtomicU32::new(0);
/// Held during a fork.
static TURN: Mutex<()> = Mutex::new(());

/// A fork that the kernel has not finished.
struct Forking {
    /// This process is [estranged](estrangement), and its child could not be served.
    is_refused: bool,
    /// Why the child has no connection for this process's own heap.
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
        if !IS_DIVERTED.load(Relaxed) {
            hand_over();
        }
    }
    extern "C" fn after() {
        in_parent();
        streams::release();
    }
    extern "C" fn after_in_child() {
        in_child();
        streams::reset();
        crate::job::allow_worker();
    }
    IS_DIVERTED.store(diversion::wrap(c"_Fork", (fork_and_serve as *const ()).addr()), Relaxed);
    if !IS_DIVERTED.load(Relaxed) {
        handlers::watch_allocations();
        watch_copies();
    }
    copies::locate_original();
    register(before, after, after_in_child)
}

/// The first C library knows nothing of another's fork, so that is served as `_Fork` is.
fn watch_copies() {
    extern "C" fn before() {
        prepare();
        hand_over();
    }
    extern "C" fn after() {
        in_parent();
    }
    extern "C" fn after_in_child() {
        in_child();
    }
    copies::watch([before, after, after_in_child], (_Fork as *const ()).addr());
}

/// Takes the place of the function in which the C library's `fork` makes its system call. So the child is served, and the parent's
/// lines are thawed, before any code can touch far memory, as the library does on its way to the handlers. Those alone must do if its code cannot be changed.
extern "C" fn fork_and_serve() -> pid_t {
    // SAFETY: that is the function that was called.
    let fork = || unsafe { diversion::wrapped() };
    let Some(prepared) = FORKING.take() else { return around(0, refuse, fork) };
    FORKING.set(Some(prepared));
    complete(0, refuse, fork)
}

fn refuse() -> pid_t {
    glibc::set_errno(libc::EPERM);
    -1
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

fn register(before: Handler, in_parent: Handler, in_child: Handler) -> io::Result<()> {
    // `pthread_atfork` would name this library, whose handlers `exit` then removes, even in the middle of a fork.
    // SAFETY: the handlers live as long as the process.
    match unsafe { __register_atfork(Some(before), Some(in_parent), Some(in_child), ptr::null_mut()) } {
        0 => Ok(()),
        error => Err(io::Error::from_raw_os_error(error)),
    }
}

/// Call it once the job has started, with the socket to its guardian.
pub(crate) fn start(socket: OwnedFd) -> io::Result<()> {
    Room::make().give_back(guardian::start(JOB.get().expect("the job has started"), socket)?.socket.as_fd());
    for socket in connection::servers().filter_map(|(_, connection)| connection.socket()) {
        let _ = Message::Grown.send(socket, None);
    }
    Ok(())
}

/// Call it before this process sets its hard limit on open files.
pub(crate) fn expect_file_limit(hard_limit: u64) {
    if let Some(socket) = socket_to_guardian().filter(|_| !spares::are_under(hard_limit)) {
        between_forks(|| Room::make().give_back_under(hard_limit, socket));
    }
}

/// Runs `work`, which closes what it opens, with the spare descriptors free. Call it [`between_forks`].
pub(crate) fn with_spare_descriptors<T>(work: impl FnOnce() -> T) -> T {
    let Some(socket) = socket_to_guardian() else { return work() };
    let room = Room::make();
    let result = work();
    room.give_back(socket);
    result
}

/// One of the sockets on which this process announces its forks.
fn socket_to_guardian() -> Option<BorrowedFd<'static>> {
    guardian::get().map(|it| it.socket.as_fd()).or_else(|| connection::servers().find_map(|(_, it)| it.socket()))
}

/// Call it in a forked child that has just become another user.
pub(crate) fn estrange() {
    // The child of a `vfork` would do that to its parent.
    if FORKED.load(Relaxed) != std::process::id() {
        return;
    }
    match filters::may_use_aio() {
        true => between_forks(|| with_spare_descriptors(estrangement::begin)),
        false => estrangement::begin(),
    }
}

/// Has the job ended, because this process cannot fork. That takes neither a descriptor nor a system call.
fn raise_alarm(ancestor: &Job) -> ! {
    // SAFETY: the page is mapped, and nobody's. The guardian serves no write there, and this process is killed meanwhile.
    unsafe { ptr::with_exposed_provenance_mut::<u8>(ancestor.cache.addresses().start).write_volatile(0) };
    // Somebody had read it.
    glibc::end_job(forks::CANNOT_FORK)
}

/// Whether this process's own seccomp filters let it ask others to sync for it.
pub(crate) fn may_sync() -> bool {
    let may_ask_guardian = filters::check().is_ok() && !filters::FORBIDS_SYNC.load(Relaxed);
    !filters::FORBIDS_REQUESTS.load(Relaxed) && (may_ask_guardian || !is_served())
}

/// Returns once two lenders hold all that the guardian serves to this process.
pub(crate) fn sync_snapshots() -> io::Result<()> {
    let ask = |connection: &Connection| {
        let (ours, guardians) = pair(|| None)?;
        Message::Sync.send(connection.socket().ok_or(io::ErrorKind::NotConnected)?, Some(guardians.as_fd()))?;
        Ok::<_, io::Error>(ours)
    };
    let asked: Vec<_> = connection::servers().map(|(_, it)| without_forks(|| ask(it))).collect();
    asked.into_iter().try_for_each(|socket| match Message::receive(socket?)?.0 {
        Message::Failed(errno) => Err(io::Error::from_raw_os_error(errno)),
        _ => Ok(()),
    })
}

/// Calls `take` once the guardian has stopped serving `lines`, in which no page may be missing. If anything fails, the guardian serves
/// them again. Call it [`without_forks`].
pub(crate) fn leave_snapshots(lines: &std::ops::Range<usize>, take: impl FnOnce() -> io::Result<()>) -> io::Result<()> {
    let ask = |socket, message: Message, (ours, guardians): (OwnedFd, OwnedFd)| {
        message.send(socket, Some(guardians.as_fd()))?;
        drop(guardians);
        io::Result::Ok(Message::receive(ours).map(drop)?)
    };
    let mut ways_back = Vec::new();
    let left = connection::servers().try_for_each(|(_, connection)| {
        let socket = connection.socket().ok_or(io::ErrorKind::NotConnected)?;
        ways_back.push((socket, pair(|| None)?));
        ask(socket, Message::Adopted(lines.clone()), pair(|| None)?)
    });
    left.and_then(|()| take()).inspect_err(|_| {
        if ways_back.into_iter().any(|(socket, pair)| ask(socket, Message::Kept(lines.clone()), pair).is_err()) {
            end_without_guardian();
        }
    })
}

/// Tells the guardian that this worker's own heap has all of these adopted lines. If that fails, they only take room twice.
pub(crate) fn report_saved(lines: std::ops::Range<usize>) {
    without_forks(|| {
        for socket in connection::servers().filter_map(|(_, connection)| connection.socket()) {
            let _ = Message::Saved(lines.clone()).send(socket, None);
        }
    });
}

/// Call it when the guardian has hung up.
fn end_without_guardian() -> ! {
    // A guardian that lives has a truer message. The kernel closes a connection for which it has no descriptor before it knows.
    JOB.get().inspect(|job| _ = job.place.job_state.ending.wait_for(Step::Decided, farside_shelter::WINDING_UP_TIME));
    farside_shelter::end_job(EXIT_TRY_AGAIN, forks::WITHOUT_GUARDIAN)
}

/// Whether the guardian serves some of this process's faults.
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
        become_forked_child();
        Mode::Forked.set();
        farside_sections::note_forked();
        // Nobody prepares its forks from now on, and all that it has inherited is there.
        if JOB.get().is_some_and(|job| job.older.is_some()) {
            farside_cache::set_inherited(true);
        }
    })
}

/// Call it in a process that has no thread of ours, when it begins.
pub(crate) fn become_forked_child() {
    farside_shelter::note_fork();
    FORKED.store(std::process::id(), Relaxed);
    if !filters::FORBIDS_PTRACER.load(Relaxed) {
        farside_gate::allow_tracing();
    }
}

/// No other thread forks meanwhile. Calls may nest.
pub(crate) fn without_forks<T>(work: impl FnOnce() -> T) -> T {
    thread_local!(static HAS_TURN: Cell<bool> = const { Cell::new(false) });
    let turn = (!HAS_TURN.replace(true)).then(|| TURN.lock().unwrap_or_else(PoisonError::into_inner));
    let result = work();
    HAS_TURN.set(turn.is_none());
    result
}

/// Runs a call that unmaps or discards far memory in a descendant. The guardian must know which side of a fork it is on.
pub(crate) fn between_forks<T>(call: impl FnOnce() -> T) -> T {
    // In any other process a bare fork is let through, and its child could inherit the lock.
    if is_served() || guardian::get().is_some() { without_forks(call) } else { call() }
}

fn prepare() {
    let Some(job_state) = dormancy::job_state() else { return };
    job_state.note_spawn();
    let here = (&raw const job_state).addr();
    Thread::current().inside(|| {
        // In here that spares the signals which simply end the process, as it may have to wait for the lenders.
        let signals = SignalMask::block();
        let stack = [here - PAGE_BYTES, here, here + PAGE_BYTES].map(keep_writable);
        let turn = TURN.lock().unwrap_or_else(PoisonError::into_inner);
        let mut room = None;
        let is_refused = !announce_to_guardian(&mut room);
        // A step's runtime may have started while this thread waited for its turn.
        if let (Mode::Far, Some(job)) = (Mode::get(), JOB.get()) {
            lighten(job);
            job.has_forked.fetch_or(!job.cache.forks.is_wholly_inherited(), Relaxed);
            if job.has_forked.load(Relaxed) {
                estrangement::prepare();
            }
            job.cache.forks.begin_fork();
        }
        if !filters::FORBIDS_REQUESTS.load(Relaxed) {
            local_ranges::complete();
        }
        let (_ranges, withheld) = (local_ranges::hold(), Withheld::hold());
        FORKING.set(Some(ManuallyDrop::new(Forking {
            is_refused,
            failure: None,
            room,
            stack,
            withheld,
            _ranges,
            _turn: turn,
            _signals: signals,
        })));
    });
}

/// Gives the coming child a connection for each heap that is served to this process. If that fails the job ends, but an
/// [estranged](estrangement) process has no power over the job. Its fork has to fail, and this returns false.
fn announce_to_guardian(room: &mut Option<Room>) -> bool {
    for (ancestor, connection) in connection::servers() {
        match new_connection(room).and_then(|pair| announce_grandchild(pair, connection)) {
            Ok(socket) => connection.keep_childs(socket),
            Err(_) if estrangement::is_estranged() => return false,
            Err(_) => raise_alarm(ancestor),
        }
        farside_cache::set_inherited(true);
    }
    if estrangement::is_estranged() && is_served() {
        room.get_or_insert_with(Room::make);
        return estrangement::has_own_right();
    }
    true
}

/// What a child inherits stays local for as long as any of its siblings holds it. So a heap that has so far fitted begins to
/// page if it would crowd out the workers' own, and if they can be served.
fn lighten(job: &Job) {
    let (forks, most_bytes) = (&job.cache.forks, job.bytes_for_forks());
    let can_serve = || {
        let may_call = !filters::FORBIDS_USERFAULTFD.load(Relaxed);
        filters::check().is_ok() && may_call && farside_shelter::privately(farside_cache::Userfault::is_allowed)
    };
    if forks.is_wholly_inherited()
        && job.cache.space.committed_bytes() > most_bytes
        && forks.touched_bytes() > most_bytes.max(job.budget_bytes() / CROWDING_DIVISOR)
        && can_serve()
    {
        forks.begin_paging();
    }
    forks.lighten(most_bytes);
}

/// The last step before the system call. Other threads may have to wait from here on, so this one must not wait for them.
fn hand_over() {
    Thread::current().inside(|| {
        let Some(mut forking) = FORKING.take() else { return };
        // Only a handler of the C library's comes here then, and that cannot make the fork fail.
        if let Some((ancestor, _)) = connection::servers().next().filter(|_| forking.is_refused) {
            say(estrangement::REFUSAL);
            raise_alarm(ancestor);
        }
        if let (Mode::Far, Some(job)) = (Mode::get(), JOB.get())
            && job.cache.forks.freeze()
        {
            let connection = new_connection(&mut forking.room).and_then(|(childs_end, guardians_end)| {
                guardian::hand_over_snapshot(guardians_end.as_fd()).map(|()| (close(guardians_end), childs_end).1)
            });
            forking.failure = connection.map(|socket| Connection::to(job).keep_childs(socket)).err();
        }
        // The signals that were spared stay blocked too, until the fork's own mask is dropped.
        drop(SignalMask::block_for_new_thread());
        FORKING.set(Some(forking));
    });
}

/// The child's end, and the guardian's.
fn new_connection(room: &mut Option<Room>) -> io::Result<(OwnedFd, OwnedFd)> {
    filters::check()?;
    pair(spares::take).or_else(|_| (room.get_or_insert_with(Room::make), pair(|| None)).1)
}

/// In the shelter, the children of other forks close them. A program that has lowered its limit may have left no room there.
fn pair(spare: fn() -> Option<OwnedFd>) -> io::Result<(OwnedFd, OwnedFd)> {
    farside_shelter::make_pair(forks::pair, spare).or_else(|_| forks::pair())
}

/// Closes one end of a [new connection](new_connection), in the parent.
fn close(end: OwnedFd) {
    if let Some(socket) = socket_to_guardian() {
        spares::close(end, socket);
    }
}

/// Returns the child's end, once the guardian has noted how this process's memory is mapped.
fn announce_grandchild((childs_end, guardians_end): (OwnedFd, OwnedFd), own: &Connection) -> io::Result<OwnedFd> {
    Message::Birth.send(own.socket().ok_or(io::ErrorKind::NotConnected)?, Some(guardians_end.as_fd()))?;
    close(guardians_end);
    Message::receive(&childs_end)?;
    Ok(childs_end)
}

fn is_refused() -> bool {
    Thread::current().inside(|| {
        let forking = FORKING.take();
        let is_refused = forking.as_ref().is_some_and(|forking| forking.is_refused);
        FORKING.set(forking);
        is_refused
    })
}

fn take_forking() -> Option<Forking> {
    FORKING.take().map(ManuallyDrop::into_inner)
}

fn in_parent() {
    Thread::current().inside(|| {
        let Some(forking) = take_forking() else { return };
        if let (Mode::Far, Some(job)) = (Mode::get(), JOB.get()) {
            job.cache.forks.end_fork();
            if let Some(error) = &forking.failure {
                if matches!(error.raw_os_error(), Some(libc::EPIPE | libc::ECONNRESET)) {
                    guardian::end_job();
                }
                job.cache.forks.end_job(&format!("cannot give the child of a `fork` its far memory: {error}"));
            }
        } else if is_served() {
            farside_cache::set_inherited(false);
        }
        connection::lineage().filter_map(|job| Connection::to(job).take_childs()).for_each(close);
        if let Some(room) = forking.room
            && let Some(socket) = socket_to_guardian()
        {
            room.give_back(socket);
        }
    });
}

/// It takes no lock and allocates nothing, for only `fork` itself makes the C library's locks usable in a child.
fn in_child() {
    // Little of the program's own stack can be relied on yet.
    farside_critical::run(|| {
        let Some(Forking { _signals, _turn, _ranges, mut withheld, failure, room, stack, .. }) = take_forking() else {
            return;
        };
        become_forked_child();
        dormancy::note_fork();
        if failure.is_some() {
            // The parent ends the job.
            exit_now(EXIT_REFUSED);
        }
        farside_cache::restore_huge_page_switch();
        // The wires are the parent's.
        std::mem::forget(stack);
        let is_jobs_child = Mode::get() == Mode::Far;
        let Some(job) = JOB.get().filter(|_| is_jobs_child || is_served()) else { return withheld.unmap_in_child() };
        Mode::Forked.set();
        farside_sections::note_forked();
        Thread::current().leave_heap(false);
        let room = room.unwrap_or_else(Room::make);
        connection::servers().for_each(|(_, connection)| connection.close_parents());
        descriptors::close_sheltered(&Connection::all_childs());
        for ancestor in connection::lineage() {
            if let Some(socket) = Connection::to(ancestor).take_childs() {
                connect(ancestor, socket, is_jobs_child && ptr::eq(ancestor, job));
            }
        }
        if let Some(socket) = socket_to_guardian() {
            room.give_back(socket);
        }
        withheld.unmap_in_child();
    });
}

fn connect(job: &Job, socket: OwnedFd, is_jobs_child: bool) {
    let socket = if farside_shelter::holds(socket.as_raw_fd()) { socket } else { farside_shelter::shelter(socket) };
    let connected = child::connect(job.cache, socket.as_fd(), is_jobs_child)
        .and_then(|is_parked| Ok((is_parked, rustix::fs::fstat(&socket)?)));
    let (is_parked, status) = connected.unwrap_or_else(|error| {
        // If this fails, the guardian has gone.
        let _ = Message::Failed(error.raw_os_error().unwrap_or(libc::EINVAL)).send(&socket, None);
        // The job must not see this child end.
        while Message::receive(&socket).is_ok() {}
        end_without_guardian()
    });
    let is_parked = is_parked && estrangement::keeps_parked(socket.as_fd());
    farside_cache::set_inherited(false);
    Connection::to(job).set(socket, status.st_ino);
    Connection::to(job).has_parked_userfault.store(is_parked, Relaxed);
}

/// Makes a fork that the C library does not announce to its handlers. `fork` returns `in_the_child` there.
fn around<T: PartialEq>(in_the_child: T, refuse: fn() -> T, fork: impl FnOnce() -> T) -> T {
    prepare();
    complete(in_the_child, refuse, fork)
}

/// Makes a fork that has been prepared, or else has `refuse` say that it has failed with `EPERM`.
fn complete<T: PartialEq>(in_the_child: T, refuse: fn() -> T, fork: impl FnOnce() -> T) -> T {
    if is_refused() {
        in_parent();
        Thread::current().inside(|| say(estrangement::REFUSAL));
        return refuse();
    }
    hand_over();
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
    let fork = || unsafe { fork() };
    if IS_DIVERTED.load(Relaxed) { fork() } else { around(0, refuse, fork) }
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
    match by_system_call(arguments[0] as u64, false, [parent_id.addr(), 0, 0, 0], || unsafe {
        bypass(&Call::new(libc::SYS_clone, &arguments))
    }) {
        // SAFETY: the caller gave this stack to the child.
        Ok(0) => exit_now(unsafe { call_on_stack(argument, start, stack) }),
        Ok(child) => c_int::try_from(child).unwrap_or(-1),
        Err(error) => {
            glibc::set_errno(error);
            -1
        }
    }
}

/// Makes a fork by `clone` or `clone3`, unless the child could not be served. The kernel may use those `words` in the parent,
/// which cannot take a fault then. The error is an `errno`.
pub(crate) fn by_system_call(
    flags: u64,
    has_own_stack: bool,
    words: [usize; 4],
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
    let wires = Thread::current().inside(|| words.map(keep_writable));
    let child = around(Ok(0), || Err(libc::EPERM), fork);
    if child == Ok(0) {
        std::mem::forget(wires)
    } else {
        Thread::current().inside(|| drop(wires))
    }
    child
}

#[unsafe(naked)]
unsafe extern "C" fn call_on_stack(argument: *mut c_void, start: Start, stack: *mut c_void) -> c_int {
    std::arch::naked_asm!("push rbp", "mov rbp, rsp", "and rdx, -16", "mov rsp, rdx", "mov rcx, rsi", "call {}", "leave", "ret", sym crate::c_library::caller::call_program)
}
