//! Keeps what threads are made of out of far memory, and the runtime's own threads out of the program's way.

use std::cell::Cell;
use std::ffi::{c_int, c_void};
use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::ptr::NonNull;
use std::str::FromStr;
use std::sync::atomic::{AtomicBool, AtomicU32, Ordering::SeqCst};
use std::sync::{LazyLock, OnceLock};
use std::time::Duration;

use farside_abi::PAGE_BYTES;
use farside_cache::SignalMask;
use farside_gate::{Call, bypass};
use farside_shelter::PerProcess;
use farside_shelter::proc::Stat;
use libc::{pthread_attr_t, pthread_t};

use crate::allocation::allocators;
use crate::c_library::caller::Caller;
use crate::c_library::glibc::next;
pub(crate) use crate::c_library::own_threads::is_own_thread;
use crate::c_library::own_threads::{self, Expected};
use crate::c_library::symbols;
use crate::job::dormancy;
use crate::job::wires::{self, Purpose};
use crate::state::backing::is_far;
use crate::state::mode::Mode;
use crate::state::thread::{ExitKey, Thread};
use crate::threads::stacks::Routine;

type Create = unsafe extern "C" fn(*mut pthread_t, *const pthread_attr_t, Routine, *mut c_void) -> c_int;

const LAST_THREAD_POLL: Duration = Duration::from_millis(20);

/// A thread's slots for keys come in blocks of this many.
const BLOCK_KEYS: libc::pthread_key_t = 32;
/// Where glibc's descriptor of a thread has the table of those blocks.
static SLOTS_OFFSET: OnceLock<usize> = OnceLock::new();

/// It is opened at the start, as the program may call `chroot`.
static STAT: PerProcess<File> = PerProcess::empty();
/// The C library's count of living threads.
static C_LIBRARYS_COUNT: OnceLock<&AtomicU32> = OnceLock::new();
/// By `pthread_exit`.
static HAS_MAIN_THREAD_LEFT: PerProcess<AtomicBool> = PerProcess::empty();

/// A runtime is starting its threads, which last as long as the process.
static IS_STARTING: AtomicBool = AtomicBool::new(false);

/// The first process of this line of forks in which the program has started a thread, or 0.
static FIRST_WITH_THREADS: AtomicU32 = AtomicU32::new(0);

/// Whether an ancestor had threads of the program's. glibc would give their stacks to this process's next threads, but the program may
/// still point into them, as the list of streams does after a fork beside `dprintf`. It can count on that until it starts a thread itself.
fn has_inherited_stacks() -> bool {
    let first = FIRST_WITH_THREADS.load(SeqCst);
    first != 0 && first != std::process::id()
}

/// Runs a start, whose threads get [lasting stacks](with_lasting_stack). Each of glibc's own would cost every forked child a page fault.
pub(crate) fn starting_lasting_threads<T>(start: impl FnOnce() -> T) -> T {
    IS_STARTING.store(true, SeqCst);
    let result = start();
    IS_STARTING.store(false, SeqCst);
    result
}

/// A thread that runs the runtime's code is inside the runtime all its life, and takes none of the program's signals.
#[unsafe(no_mangle)]
unsafe extern "C" fn pthread_create(
    thread: *mut pthread_t,
    attributes: *const pthread_attr_t,
    routine: Routine,
    argument: *mut c_void,
) -> c_int {
    // SAFETY: that is its signature.
    let create = unsafe { next!(c"pthread_create" as Create) };
    if !Caller(routine as usize).is_runtime() {
        let _ = FIRST_WITH_THREADS.fetch_update(SeqCst, SeqCst, |first| (first == 0).then(std::process::id));
        crate::job::expect_thread(allocators::is_the_programs());
        if dormancy::is_dormant() {
            watch_main_thread();
        }
        // SAFETY: the caller's contract is passed on.
        return unsafe {
            let mut stack_bytes = 0;
            if !attributes.is_null() && libc::pthread_attr_getstacksize(attributes, &raw mut stack_bytes) == 0 {
                crate::c_library::small_stacks::note_stack(stack_bytes);
            }
            crate::threads::stacks::create_thread(attributes, routine, argument, |attributes, routine, argument| {
                crate::threads::given_stacks::create_thread(attributes, routine, argument, |routine, argument| {
                    create(thread, attributes, routine, argument)
                })
            })
        };
    }
    let inherited = SignalMask::block_for_new_thread();
    let must_stay = allocators::must_thread_stay();
    // SAFETY: Rust's standard library gives each thread initialised attributes.
    let copy = match unsafe { with_room_for_locals(*attributes) } {
        // SAFETY: as above.
        copy if must_stay || IS_STARTING.load(SeqCst) || has_inherited_stacks() => unsafe { with_lasting_stack(copy) },
        copy => Ok(copy),
    };
    let attributes = match &copy {
        Ok(copy) => std::ptr::from_ref(copy),
        Err(error) => return *error,
    };
    let start = Box::into_raw(Box::new((routine, argument, must_stay, Expected::new())));
    let error = loop {
        // SAFETY: as above, and `run_own` takes what `start` points to.
        match inherited.without_sigsegv(|| unsafe { create(thread, attributes, run_own, start.cast()) }) {
            libc::EAGAIN if crate::state::placeholders::end_one() => {}
            error => break error,
        }
    };
    if error != 0 {
        // SAFETY: no thread took it.
        drop(unsafe { Box::from_raw(start) });
    }
    error
}

/// glibc takes the program's thread-local variables out of every thread's stack.
///
/// # Safety
/// `attributes` is a copy of initialised ones, and is never destroyed.
unsafe fn with_room_for_locals(mut attributes: pthread_attr_t) -> pthread_attr_t {
    let mut bytes = 0;
    // SAFETY: the caller's, and that is its signature.
    unsafe {
        libc::pthread_attr_getstacksize(&raw const attributes, &raw mut bytes);
        bytes += next!(c"__pthread_get_minstack" as unsafe extern "C" fn(*const pthread_attr_t) -> usize)(
            &raw const attributes,
        );
        libc::pthread_attr_setstacksize(&raw mut attributes, bytes);
    }
    attributes
}

/// In a forked child glibc takes over the stacks that it has made for other threads, and in time frees those threads' blocks.
/// It forgets a thread that was given its stack. The error is an `errno`.
///
/// # Safety
/// `attributes` is a copy of initialised ones, and is never destroyed.
unsafe fn with_lasting_stack(mut attributes: pthread_attr_t) -> Result<pthread_attr_t, c_int> {
    let (mut bytes, access) = (0, (libc::PROT_READ | libc::PROT_WRITE) as usize);
    let flags = (libc::MAP_PRIVATE | libc::MAP_ANONYMOUS | libc::MAP_STACK) as usize;
    // SAFETY: the caller's, and the mapping is new. Its first page stays a guard.
    unsafe {
        libc::pthread_attr_getstacksize(&raw const attributes, &raw mut bytes);
        let stack = bypass(&Call::new(libc::SYS_mmap, &[0, PAGE_BYTES + bytes, 0, flags, usize::MAX]))? + PAGE_BYTES;
        bypass(&Call::new(libc::SYS_mprotect, &[stack, bytes, access]))?;
        // Each mapping makes a fork and its child's `exec` slower, and no thread of the child's uses this stack.
        let _ = bypass(&Call::new(libc::SYS_madvise, &[stack - PAGE_BYTES, PAGE_BYTES, libc::MADV_DONTFORK as usize]));
        match libc::pthread_attr_setstack(&raw mut attributes, std::ptr::with_exposed_provenance_mut(stack), bytes) {
            0 => Ok(attributes),
            error => Err(error),
        }
    }
}

unsafe extern "C" fn run_own(start: *mut c_void) -> *mut c_void {
    farside_critical::stay_on_this_stack();
    Thread::current().leave_heap(true);
    farside_sampler::mark_own_thread();
    // SAFETY: `pthread_create` boxed it for this thread alone.
    let (routine, argument, must_stay, expected) =
        *unsafe { Box::from_raw(start.cast::<(Routine, *mut c_void, bool, Expected)>()) };
    expected.run(|| {
        // SAFETY: this is the call that was asked for.
        let result = unsafe { routine(argument) };
        if must_stay {
            loop {
                std::thread::sleep(Duration::MAX);
            }
        }
        result
    })
}

/// Tells the C library that so many threads have ended behind its back.
pub(crate) fn forget_threads(ended: usize) {
    C_LIBRARYS_COUNT.get().map(|count| count.fetch_sub(ended.try_into().unwrap_or(0), SeqCst));
}

/// glibc allocates the slots of all keys but the first 32. In a forked child it clears those of the other threads
/// before it calls any handler, and so before far memory can be fetched there.
#[unsafe(no_mangle)]
unsafe extern "C" fn pthread_setspecific(key: libc::pthread_key_t, value: *const c_void) -> c_int {
    type SetSpecific = unsafe extern "C" fn(libc::pthread_key_t, *const c_void) -> c_int;
    // SAFETY: that is its signature, and the caller's contract is passed on.
    let error = Thread::current().locally(|| unsafe { next!(c"pthread_setspecific" as SetSpecific)(key, value) });
    if error == 0 && key >= BLOCK_KEYS && Mode::get() == Mode::Far {
        wire_slots_if_far(key / BLOCK_KEYS);
    }
    error
}

/// A program's own `malloc` may give glibc far memory all the same. The slots then stay mapped while their thread lives.
fn wire_slots_if_far(block: libc::pthread_key_t) {
    const BLOCK_BYTES: usize = BLOCK_KEYS as usize * 16;
    thread_local!(static WIRED: Cell<u32> = const { Cell::new(0) });
    let Some(&offset) = SLOTS_OFFSET.get() else { return };
    // SAFETY: a thread's id is the address of its descriptor, whose table has this block, since one of its keys was valid.
    let start = unsafe { (libc::pthread_self() as *const usize).byte_add(offset).add(block as usize).read() };
    if is_far(start) && WIRED.replace(WIRED.get() | 1 << block) & 1 << block == 0 {
        wires::on_this_thread(|cache, thread| {
            [start, start + BLOCK_BYTES - 1]
                .into_iter()
                .for_each(|byte| wires::set(cache, thread, Purpose::Slots(byte), byte));
        });
    }
}

/// Finds what glibc shows of its threads to debuggers. Call it before the program runs.
pub(crate) fn prepare() {
    // SAFETY: glibc describes each field of a thread by three numbers, of which the last is its offset.
    if let Some(field) = unsafe { (symbols::first(c"_thread_db_pthread_specific") as *const [u32; 3]).as_ref() } {
        SLOTS_OFFSET.get_or_init(|| field[2] as usize);
    }
    // SAFETY: glibc changes it atomically.
    if let Some(count) = unsafe { (symbols::first(c"__nptl_nthreads") as *const AtomicU32).as_ref() } {
        C_LIBRARYS_COUNT.get_or_init(|| count);
    }
}

fn stat_field<T: FromStr>(field: Stat) -> Option<T> {
    let mut text = [0; 1024];
    let length = STAT.get()?.read_at(&mut text, 0).ok()?;
    field.in_text(&text[..length])
}

/// Whether the program has no thread left, once its main thread has ended. The kernel counts that one until the process ends.
fn have_all_ended() -> bool {
    let own = own_threads::count();
    // The kernel also counts the threads of io_uring, and the C library those that have ended by a bare system call.
    let by_c_library = C_LIBRARYS_COUNT.get().is_some_and(|count| count.load(SeqCst) as usize == own);
    (by_c_library || stat_field(Stat::Threads) == Some(own + 1)) && own_threads::count() == own
}

/// Whether the caller, one of the program's threads, is known to be the only one.
pub(crate) fn is_only_thread() -> bool {
    program_threads() == Some(1)
}

/// At least as many as the program has threads, if that is known.
pub(crate) fn program_threads() -> Option<usize> {
    let own = own_threads::count();
    all_threads()?.checked_sub(own).filter(|_| own_threads::count() == own)
}

/// The program's threads and ours, as the C library counts them.
pub(crate) fn all_threads() -> Option<usize> {
    Some(C_LIBRARYS_COUNT.get()?.load(SeqCst) as usize)
}

/// The job's status, if the system call `exit` has ended its main thread, and the others have ended too.
pub(crate) fn status_after_bare_exits() -> Option<c_int> {
    let has_ended = stat_field(Stat::State) == Some('Z') && !HAS_MAIN_THREAD_LEFT.load(SeqCst) && have_all_ended();
    has_ended.then(|| stat_field(Stat::ExitCode).map_or(0, |code| libc::WEXITSTATUS(code)))
}

/// After `pthread_exit` on the main thread, a process ends with its last thread. Ours must not count.
pub(crate) fn end_with_the_last_thread() -> io::Result<()> {
    let stat = farside_shelter::shelter(File::open("/proc/self/stat")?);
    STAT.get_or_init(|| stat);
    watch_main_thread();
    Ok(())
}

/// Does nothing on any other thread.
fn watch_main_thread() {
    static KEY: LazyLock<ExitKey> = LazyLock::new(|| ExitKey::new(main_thread_ended));
    if rustix::thread::gettid() == rustix::process::getpid() {
        KEY.arm(NonNull::dangling());
    }
}

unsafe extern "C" fn main_thread_ended(_: *mut c_void) {
    // A start needs the files in `/proc/self`, which are the main thread's.
    if dormancy::is_dormant() && !is_only_thread() {
        crate::job::become_worker();
    }
    dormancy::await_start();
    if Mode::get() != Mode::Far || HAS_MAIN_THREAD_LEFT.swap(true, SeqCst) {
        return;
    }
    Thread::current().inside(|| {
        std::thread::spawn(|| {
            while !have_all_ended() {
                std::thread::sleep(LAST_THREAD_POLL);
            }
            // The program's exit handlers are about to run.
            Thread::current().leave_heap(false);
            std::process::exit(0);
        });
    });
}
