//! The start and the end of the process.

use std::error::Error;
use std::ffi::{c_int, c_void};
use std::os::fd::{AsRawFd, OwnedFd};
use std::sync::atomic::Ordering::SeqCst;

use farside_gate::{Call, bypass};
use farside_launch::{Admission, Feed, Handover, Invitation, Settings, SharedJobState, Welcome, Wish};
use rustix::fs::{FileType, OFlags, makedev};

use crate::allocation::allocators;
use crate::c_library::environment::{self, Arrival, Strings};
use crate::c_library::glibc::{end_job, exit_now, next, read_text, set_errno};
use crate::c_library::{bindings, caller, destructors, diversion, jumps, limits, sanitizers, symbols, usual_addresses};
use crate::fork;
use crate::job::{self, Job, descriptors, dormancy};
use crate::signalling::signals;
use crate::spawning::{children, stepping_down};
use crate::state::mode::Mode;
use crate::state::thread::Thread;
use crate::state::{local_heap, placeholders};
use crate::system_calls::{folders, helpers, priorities, sandboxes, small_children, syscalls, transfers};
use crate::threads::{halting, ids, pthread};

unsafe extern "C" {
    /// glibc calls the function as it does those of `__cxa_atexit`, with an argument and the status.
    safe fn at_quick_exit(function: extern "C" fn(*mut c_void, c_int)) -> c_int;
    safe fn on_exit(function: extern "C" fn(c_int, *mut c_void), argument: *mut c_void) -> c_int;
    safe fn fcloseall() -> c_int;
}

#[used]
#[unsafe(link_section = ".init_array")]
static START: extern "C" fn(c_int, Strings, Strings) = start;

#[used]
#[unsafe(link_section = ".fini_array")]
static EXIT: extern "C" fn() = exit;

extern "C" fn start(_: c_int, _: Strings, environment: Strings) {
    // SAFETY: there is only this thread.
    unsafe { environment::adopt(environment) };
    sanitizers::prepare();
    bindings::keep_imports_in_glibc();
    symbols::prepare();
    jumps::prepare();
    bindings::yield_to_later_libraries();
    allocators::prepare();
    caller::locate();
    destructors::prepare();
    ids::prepare();
    Thread::current().inside(|| {
        if let Err(error) = choose_mode() {
            end_job(format_args!("cannot start the job: {error}"));
        }
    });
}

fn choose_mode() -> Result<(), Box<dyn Error>> {
    // SAFETY: this is the only call, and no thread has started.
    let arrival = unsafe { environment::take_handover() }.inspect(|_| crate::threads::stacks::restore_default_size());
    match arrival {
        Some(Arrival::First(handover)) => start_first_process(handover)?,
        Some(Arrival::Child(call)) => match ask_to_begin(&call) {
            Some((welcome, status)) => begin_step(welcome, &status)?,
            None => limits::stay_local(),
        },
        None => {}
    }
    if Mode::get() != Mode::Plain {
        let unexported =
            [transfers::replacements(), folders::replacements(), helpers::replacements(), priorities::replacements()]
                .concat();
        bindings::rebind_from_glibc(&unexported);
        symbols::redirect(&[allocators::replacements(), unexported].concat())?;
        on_exit(after_destructors, std::ptr::null_mut());
    } else if farside_profiler::start() {
        fork::watch_while_profiling()?;
        Mode::Profiling.set();
    }
    at_quick_exit(after_quick_handlers);
    Ok(())
}

/// Gives the process that `farside run` became its heap at once.
fn start_first_process(handover: Handover) -> Result<(), Box<dyn Error>> {
    job::check_addresses()?;
    limits::adopt_ceiling()?;
    descriptors::open_shelter();
    let admission = environment::HANDOVER.get_or_init(|| handover.sheltered()).connect()?;
    let (job_state, filters) = (admission.job_state, sandboxes::count_filters(&own_status()));
    stepping_down::prepare(job_state);
    job_state.filters.fetch_max(filters, SeqCst);
    // One is the gate's.
    if filters != 1 {
        job_state.forbidden_calls.fetch_or(sandboxes::try_inherited_filters(), SeqCst);
    }
    limits::around_start(|| {
        prepare_program(job_state, true)?;
        allocators::without_the_programs(|| start_first_heap(admission, stand_in_for_glibc))
    })?;
    job_state.gatekeeper.store(farside_gate::gatekeeper_id(), SeqCst);
    Ok(())
}

/// Returns the agent's answer and the step's [status](own_status). `None` if the step has to run without the runtime. It is named by the
/// agent if it grows large.
fn ask_to_begin(call: &farside_launch::Call) -> Option<(Welcome, String)> {
    let may_ask = job::check_addresses().is_ok() && descriptors::has_room_for_shelter();
    // Whoever gets an answer holds the job's port open from then on.
    let Some(welcome) = may_ask.then(|| call.make(Wish::Begin, Welcome::receive).ok()).flatten() else {
        farside_gate::announce_local_program();
        return None;
    };
    limits::adopt_jobs_ceiling(welcome.job_state.gatekeeper.load(SeqCst));
    let status = own_status();
    is_unconfined(welcome.job_state, &status).then_some((welcome, status))
}

/// What the kernel says of this process. That takes it some time, so a step asks only once.
fn own_status() -> String {
    read_text(c"/proc/self/status")
}

/// Whether this child's seccomp filters and limits on memory let a runtime start.
fn is_unconfined(job_state: &SharedJobState, status: &str) -> bool {
    sandboxes::count_filters(status) <= job_state.filters.load(SeqCst) && limits::allow_a_start()
}

/// Prepares a step for a heap that it may never need. Until then it is [dormant](dormancy).
fn begin_step(welcome: Welcome, status: &str) -> Result<(), Box<dyn Error>> {
    crate::c_library::arenas::limit_under_a_ceiling();
    let job_state = welcome.job_state;
    farside_gate::prepare_without_threads(job_state.gatekeeper.load(SeqCst))?;
    let start = limits::Start::begin();
    // A supervisor may set its limits at any moment.
    if dormancy::reserve_addresses().is_err() || !start.may_go_on() {
        dormancy::release_addresses();
        limits::stay_local();
        farside_gate::abandon_preparation();
        return Ok(());
    }
    diversion::in_one_go(|| {
        prepare_program(job_state, false)?;
        dormancy::begin(welcome, start_step, pthread::is_only_thread);
        start.finish();
        fork::become_forked_child();
        job::allow_worker();
        stand_in_for_glibc();
        Ok::<_, Box<dyn Error>>(())
    })?;
    // The agent follows a job that one of its steps submits by that step's process slot.
    // The gatekeeper cannot hand a bare call back to a step that has another tracer.
    if job::program_name() == "farside" || !status.contains("\nTracerPid:\t0\n") {
        job::become_worker();
    }
    Ok(())
}

/// What every program of a job needs before it has a heap.
fn prepare_program(job_state: &'static SharedJobState, is_first: bool) -> Result<(), Box<dyn Error>> {
    sandboxes::do_without_calls(job_state.forbidden_calls.load(SeqCst));
    local_heap::start(limits::plan().local_heap_bytes).map_err(|error| {
        format!("cannot reserve addresses: {error}; lift any limit on address space (`ulimit -v unlimited`)")
    })?;
    // This makes the standard library take its key for threads, before the program can have used them all up.
    drop(std::thread::current());
    crate::c_library::imitated::find();
    // These look at the libraries that the program has begun with.
    allocators::is_the_programs();
    allocators::is_in_another_library();
    farside_shelter::share_ending(&job_state.ending, is_first);
    fork::watch()?;
    // A parent may wait for the end of a pipe that its child has closed.
    farside_shelter::keep_standard_error(is_first);
    usual_addresses::prepare()?;
    pthread::prepare();
    syscalls::prepare(leave);
    folders::prepare();
    transfers::prepare();
    Ok(())
}

/// Takes over the C library's signals and its `exec`. Call it before the program runs.
fn stand_in_for_glibc() {
    signals::stand_in_for_core_dumps();
    signals::divert_glibc();
    fork::refuse_unserved_copies();
    children::prepare();
    small_children::prepare();
    signals::let_default_actions_through();
}

/// Gives a dormant process a heap, if it can have one.
fn start_step(invitation: &'static Invitation) {
    // The program may have used up its soft limit on open files.
    let _raised = farside_shelter::Raised::default();
    let start = |admission| {
        start_first_heap(admission, || {
            signals::adopt_handlers();
            small_children::prepare();
            crate::mappings::hidden::tell_what_was_noted();
        })
    };
    fork::without_forks(|| {
        let _plugs = descriptors::Plugs::insert();
        job::grow(|| {
            if dormancy::has_whole_reservation() {
                start_child(invitation, start);
            }
        });
    });
}

/// Gives a forked child a heap of its own, at the addresses that its `parent` had never used. One with other threads stays local.
fn start_worker(parent: &'static Job) {
    let addresses = parent.untouched_addresses();
    let may_start = addresses.len() >= limits::plan().far.len() / 8 && pthread::all_threads() == Some(1);
    let start = |admission: Admission| {
        farside_shelter::begin_anew();
        // SAFETY: nothing of the program's has ever been there.
        unsafe { bypass(&Call::new(libc::SYS_munmap, &[addresses.start, addresses.len()])) }
            .map_err(std::io::Error::from_raw_os_error)?;
        let (job_state, (mut settings, feed, guardian)) = (admission.job_state, admission.into_feed()?);
        settings.without.sections = true;
        start_heap(settings, (feed, guardian), job_state, signals::adopt_handlers)
    };
    if let Some(invitation) = parent.place.invitation.as_ref().filter(|_| may_start) {
        fork::without_forks(|| start_child(invitation, start));
    }
    // They count against a hard limit, and its local heap needs the room.
    if limits::has_ceiling() && Mode::get() != Mode::Far && !job::has_addresses_for_a_cache() {
        crate::spawning::retreat::give_up(&addresses);
    }
}

/// Calls `start` if this child can have a heap, and the agent admits it. Otherwise it stays local.
fn start_child(invitation: &Invitation, start: impl FnOnce(Admission) -> Result<(), Box<dyn Error>>) {
    if fork::has_undiverted_copy() {
        return crate::c_library::glibc::say(format_args!(
            "a child of the job, {}, stays in local memory, as it has a second copy of the C library whose forks may go unseen",
            job::program_name()
        ));
    }
    let _signals = farside_cache::SignalMask::block();
    let can_be_far = dormancy::job_state().is_some_and(|job_state| is_unconfined(job_state, &own_status()))
        && children::has_addresses()
        && job::has_addresses_for_a_cache()
        && children::can_have_threads()
        && descriptors::has_room_for_shelter()
        && farside_cache::check(farside_cache::MIN_BUDGET_BYTES).is_ok();
    let admission = can_be_far.then(|| invitation.call().make(Wish::Join, Admission::receive).ok()).flatten();
    let Some(admission) = admission.filter(|_| placeholders::start()) else { return };
    descriptors::open_shelter();
    farside_shelter::share_ending(&admission.job_state.ending, false);
    ids::prepare();
    if let Err(error) = limits::around_start(|| allocators::without_the_programs(|| start(admission))) {
        end_job(format_args!("cannot give a child far memory: {error}"));
    }
}

/// Like [`start_heap`], for a process that has inherited none. Only such a one runs tuned loops.
fn start_first_heap(admission: Admission, finish: fn()) -> Result<(), Box<dyn Error>> {
    let (job_state, (mut settings, feed, guardian)) = (admission.job_state, admission.into_feed()?);
    usual_addresses::survey(&settings.unseen_offsets)?;
    settings.without.sections |= allocators::is_in_another_library() || usual_addresses::may_hide_handlers();
    start_heap(settings, (feed, guardian), job_state, || {
        finish();
        crate::job::core_dump::allow_for_a_debugger();
        farside_critical::shield_thread_ends();
    })
}

/// Starts the runtime's threads. `finish` runs once the heap is far, while files can still be opened in the usual way.
fn start_heap(
    settings: Settings,
    (feed, guardian): (Feed, OwnedFd),
    job_state: &'static SharedJobState,
    finish: impl FnOnce(),
) -> Result<(), Box<dyn Error>> {
    let gate = syscalls::start(crate::system_calls::mmap::serve_stopped)?;
    let tidy = || {
        crate::job::wires::sweep();
        crate::threads::given_stacks::sweep();
        crate::c_library::own_threads::sweep();
        local_heap::trim();
        if let Some(status) = pthread::status_after_bare_exits() {
            leave(status);
        }
    };
    let (before_exit, forks) = (job::abandon, fork::HOOKS);
    let hooks = job::Hooks { tidy, before_exit, start_worker, forks };
    pthread::starting_lasting_threads(|| job::start(settings, feed, job_state, hooks))?;
    farside_shelter::follow_ending(before_exit, signals::watch_for_unseen_handlers)?;
    // If its last descriptor were closed behind our back, the kernel would fill far memory with zeros.
    job::JOB.get().map(|job| gate.keep_open(job.cache.userfault())).transpose()?;
    crate::c_library::soft_dirty::prepare();
    let after_each_move = || {
        crate::c_library::soft_dirty::refuse_if_tracked();
        crate::job::direct_io::needs_test()
    };
    job::JOB.get().inspect(|job| job.cache.lines.test_references_if(after_each_move));
    fork::start(guardian)?;
    if let Some(worker) = job::JOB.get().filter(|job| job.older.is_some()) {
        crate::mappings::adoption::start(worker)?;
    }
    finish();
    pthread::end_with_the_last_thread()?;
    farside_shelter::appoint_descriptor_thread(gate)?;
    placeholders::end_all();
    farside_shelter::yield_to_ending();
    Ok(())
}

extern "C" fn exit() {
    destructors::run();
    finish_profile();
}

/// This was registered before the program's handlers and before the loader's, so it runs after them all.
extern "C" fn after_destructors(status: c_int, _: *mut c_void) {
    if matches!(Mode::get(), Mode::Far | Mode::Forked) {
        // glibc's `exit` does just this next. It may read far memory, and may block, so it must come before the goodbye.
        fcloseall();
        leave(status);
        // The gate would stop glibc's own call, and a signal could then make that fail.
        exit_now(status);
    }
}

extern "C" fn after_quick_handlers(_: *mut c_void, status: c_int) {
    finish_and_leave(status);
    if Mode::get() == Mode::Forked {
        exit_now(status);
    }
}

fn finish_and_leave(status: c_int) {
    finish_profile();
    leave(status);
}

fn finish_profile() {
    if Mode::get() == Mode::Profiling {
        Thread::current().inside(farside_profiler::finish);
    }
}

/// The last that a job does, however it exits. It returns only in other processes: a halted thread may hold any of the C library's locks.
fn leave(status: c_int) {
    dormancy::await_start();
    // The child of a `vfork` shares the job's memory, but its end is not the job's.
    if Mode::get() != Mode::Far || !job::JOB.get().is_some_and(Job::is_this_process) {
        return job::container::release_reservation(|| true);
    }
    Thread::current().inside(|| {
        let _turn = halting::take_turn_to_end();
        halting::shut_out_signals();
        let _pause = crate::mappings::pins::Pause::begin();
        signals::refuse_unseen_handlers();
        job::refuse_hidden_stores();
        let halt_or_hold = || halt_the_program() || halting::are_held_by_agent();
        fork::take_last_leave(halt_the_program, halt_or_hold);
        farside_shelter::yield_to_ending();
        job::finish(status, halt_or_hold);
        job::container::release_reservation(halt_or_hold);
        job::say_goodbye(halt_or_hold);
        farside_shelter::yield_to_ending();
        exit_now(status)
    })
}

fn halt_the_program() -> bool {
    halting::halt_the_program(ids::wrap_handler)
}

#[unsafe(no_mangle)]
extern "C" fn _exit(status: c_int) -> ! {
    // The handler of a fault in the runtime may call this, and must not wait for a lock that it holds itself.
    if !Thread::current().is_inside() {
        finish_and_leave(status);
    }
    exit_now(status)
}

#[unsafe(no_mangle)]
extern "C" fn _Exit(status: c_int) -> ! {
    _exit(status)
}

/// The C library's would end the job by its private `_exit`, without its last statistics.
#[unsafe(no_mangle)]
unsafe extern "C" fn daemon(keeps_folder: c_int, keeps_files: c_int) -> c_int {
    // SAFETY: that is its signature, and the other calls are the ones that it is documented to make.
    unsafe {
        if !matches!(Mode::get(), Mode::Far | Mode::Forked) {
            return next!(c"daemon" as unsafe extern "C" fn(c_int, c_int) -> c_int)(keeps_folder, keeps_files);
        }
        match libc::fork() {
            1.. => _exit(0),
            0 if libc::setsid() >= 0 => {}
            _ => return -1,
        }
        if keeps_folder == 0 {
            libc::chdir(c"/".as_ptr());
        }
    }
    if keeps_files == 0
        && let Err(error) = replace_standard_files()
    {
        set_errno(error.raw_os_error());
        return -1;
    }
    0
}

/// Puts the null device at descriptors 0 to 2.
fn replace_standard_files() -> rustix::io::Result<()> {
    let null = rustix::fs::open(c"/dev/null", OFlags::RDWR, rustix::fs::Mode::empty())?;
    let status = rustix::fs::fstat(&null)?;
    if FileType::from_raw_mode(status.st_mode) != FileType::CharacterDevice || status.st_rdev != makedev(1, 3) {
        return Err(rustix::io::Errno::NODEV);
    }
    for standard in 0..=libc::STDERR_FILENO {
        // SAFETY: the program has asked for it.
        unsafe { libc::dup2(null.as_raw_fd(), standard) };
    }
    if null.as_raw_fd() <= libc::STDERR_FILENO {
        std::mem::forget(null);
    }
    Ok(())
}
