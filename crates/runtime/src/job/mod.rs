//! One process of a job: the one that `farside run` became, or a descendant. Each has a far heap of its own.

pub(crate) mod container;
pub(crate) mod core_dump;
pub(crate) mod descriptors;
pub(crate) mod direct_io;
pub(crate) mod dormancy;
mod growth;
pub(crate) mod local_ranges;
mod meter;
mod place;
mod reporting;
pub(crate) mod rings;
mod stats;
pub(crate) mod wires;

use std::error::Error;
use std::ops::Range;
use std::ptr;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use bytesize::ByteSize;
use farside_abi::{FAR_BASE, FAR_RANGE, LINE_BYTES};
use farside_cache::{Cache, MAX_POOL_BYTES};
use farside_heap::{Exhausted, Heap};
use farside_launch::{Feed, Settings, SharedJobState};
use farside_shelter::Latest;
use farside_store::Store;
use rustix::mm::{Advice, MapFlags, ProtFlags};

use crate::c_library::glibc::{post, say};
use crate::c_library::limits;
use crate::state::backing::FarMemory;
use crate::state::heap_budget::HeapBudget;
use crate::state::mode::{HEAP, Mode};
use crate::state::thread::Thread;
pub(crate) use growth::{
    MAX_GENERATIONS, allow_worker, are_workers_forbidden, become_worker, expect_change_beside_threads,
    expect_loss_of_rights, expect_thread, forbid_workers, grow, has_little_far_memory, is_for_far_memory,
    is_mapping_for_far_memory, is_small, may_become_worker, note_local_free, wake_for_addresses, wake_for_adoption,
};
use place::Place;
use reporting::Reporter;
pub(crate) use reporting::{abandon, finish, finish_early, resume_reports, say_goodbye};
use stats::Timeline;

const FORKS_DIVISOR: usize = 4;
/// The heap gives idle lines back, this often: lenders reclaim whole slabs, so one idle line may hold many.
const TRIM_PERIOD: Duration = Duration::from_secs(1);
/// Refusals that come closer together than this are reported as one.
const REFUSAL_QUIET_SECONDS: u64 = 10;

pub(crate) struct Job {
    pub(crate) cache: &'static Cache,
    pub(crate) place: Place,
    /// The ancestor whose heap a worker has inherited.
    pub(crate) older: Option<&'static Job>,
    start_worker: fn(&'static Job),
    store: Arc<Store>,
    pub(crate) has_forked: AtomicBool,
    exits_if_full: bool,
    process_mark: u32,
    pub(crate) program: String,
    started: Instant,
    timeline: Timeline,
    reporter: Reporter,
}

/// What the rest of the runtime does for a job.
pub(crate) struct Hooks {
    /// Called every second.
    pub(crate) tidy: fn(),
    /// Called if the cache ends the job.
    pub(crate) before_exit: fn(i32),
    /// Tries to give a forked child of this process a heap of its own.
    pub(crate) start_worker: fn(&'static Job),
    pub(crate) forks: farside_cache::ForkHooks,
}

impl Job {
    /// The whole job's budget, as it is now. Ask at each use, as it moves.
    pub(crate) fn budget_bytes(&self) -> usize {
        usize::try_from(self.place.job_state.budget_bytes()).unwrap_or(usize::MAX)
    }

    /// The highest that it has been. Refusals go by this, so that lowering a budget makes no call of the program's fail.
    pub(crate) fn highest_budget_bytes(&self) -> usize {
        usize::try_from(self.place.job_state.highest_budget_bytes()).unwrap_or(usize::MAX)
    }

    /// How much of this heap its forked children may keep local by inheriting it, and as much by reading it. Workers need the rest for theirs.
    pub(crate) fn bytes_for_forks(&self) -> usize {
        let may_have_workers = self.place.job_state.has_had_workers.load(Relaxed)
            || self.place.has_far_children && !self.has_forked.load(Relaxed);
        self.budget_bytes() / if may_have_workers { FORKS_DIVISOR } else { 1 }
    }

    /// The addresses of its cache that no object has ever had.
    pub(crate) fn untouched_addresses(&self) -> Range<usize> {
        let end = self.cache.addresses().end;
        self.cache.space.untouched().start.min(end)..end
    }

    /// How many heaps it has inherited.
    pub(crate) fn generation(&self) -> usize {
        std::iter::successors(self.older, |job| job.older).count()
    }

    /// A child of `vfork` shares our memory, so only its id tells it from the job.
    pub(crate) fn is_this_process(&self) -> bool {
        self.process_mark == farside_shelter::process_mark()
    }
}

/// This process; or, in a forked child that has no heap, its parent.
pub(crate) static JOB: Latest<Job> = Latest::empty();

/// Connects to the cluster, and makes the heap far. The error names its cure.
pub(crate) fn start(
    settings: Settings,
    feed: Feed,
    job_state: &'static SharedJobState,
    hooks: Hooks,
) -> Result<(), Box<dyn Error>> {
    let (Hooks { tidy, before_exit, start_worker, forks }, older) = (hooks, JOB.get());
    let Settings {
        job,
        slot,
        has_far_children,
        invitation,
        secret,
        machine_bytes,
        far_limit_bytes,
        reserved_bytes,
        unreachable_timeout,
        awaits_second_host,
        exits_if_full,
        without,
        governing,
        stats_path,
        unseen_offsets: _,
        members,
        whole,
    } = settings;
    let plan = limits::plan();
    let budget_bytes = usize::try_from(job_state.budget_bytes())?.min(plan.max_budget_bytes);
    farside_cache::check(budget_bytes)?;
    crate::state::local_heap::fit_to(budget_bytes);

    farside_transport::tcp::limit_send_buffers(farside_cache::socket_share(budget_bytes).send_buffer_bytes());
    if let Some(bytes) = farside_cache::socket_share(budget_bytes).receive_buffer_bytes() {
        farside_transport::tcp::limit_receive_buffers(bytes);
    }
    farside_shelter::start_posting()?;
    let store = Store::new(farside_store::Config {
        unreachable_timeout,
        awaits_second_host,
        is_child: job != job.heap(1),
        limit_bytes: far_limit_bytes,
        count_reserved: place::count_reserved,
        ask_for_members: place::ask_for_members,
        note_waking,
        reserved_bytes,
        credits: !without.credits,
        balancing: !without.balancing,
        packing: !without.packing,
        log: |line| post(line),
        ..farside_store::Config::new(job, secret)
    })?;
    let place = Place::new(job_state, slot, has_far_children, invitation, (members.clone(), whole.clone()));
    if place.is_first() {
        store.set_members(members);
        store.inherit(whole);
    }

    let config = farside_cache::Config {
        prefetch: !without.prefetch,
        hints: !without.hints,
        sections: !without.sections && !dormancy::has_been_forked(),
        pacing: !without.pacing,
        huge_pages: !without.huge_pages,
        moves: !without.moves,
        before_exit,
        forks,
        max_budget_bytes: usize::try_from(machine_bytes)?.clamp(budget_bytes, plan.max_budget_bytes)
            + place.inherited_bytes,
        sparse_slots: plan.sparse_slots,
        share: place::exchange,
        after_turnover: farside_sections::give_back_unused,
        before_write: crate::c_library::soft_dirty::refuse_if_tracked,
        addresses: older.map_or_else(|| plan.far.clone(), Job::untouched_addresses),
        ..farside_cache::Config::new(budget_bytes + place.inherited_bytes)
    };
    let cache = dormancy::hand_addresses_to(|| Cache::start(config, Arc::clone(&store)))?;

    let heap_budget = HeapBudget { job_state, processes: slot + 1 };
    let far = cache.addresses();
    let pool = if older.is_some() { far.start..far.start } else { map_pool(heap_budget.allowances().pool_bytes)? };
    let config = farside_sections::Config {
        prefetch: !without.prefetch,
        fields: !without.fields,
        governing,
        local_pool: pool.clone(),
        block_around: |address, reach_bytes| HEAP.get()?.block_around(address, reach_bytes),
        heap: crate::state::growth::BLOCKS,
    };
    if older.is_none() {
        farside_sections::start(cache, config);
    }
    let backing = FarMemory::new(cache, heap_budget, limits::most_bytes_now, HEAP.get());
    let heap = Heap::new(farside_heap::Config { pool, far }, backing)?;
    let heap = HEAP.set(heap);
    std::thread::Builder::new().name("farside-trim".into()).spawn(move || {
        loop {
            std::thread::sleep(TRIM_PERIOD);
            heap.trim();
            tidy();
        }
    })?;

    let job = JOB.set(Job {
        older,
        start_worker,
        cache,
        place,
        store,
        has_forked: AtomicBool::new(false),
        exits_if_full,
        process_mark: farside_shelter::process_mark(),
        program: program_name(),
        started: Instant::now(),
        timeline: Timeline::default(),
        reporter: Reporter::new(feed, stats_path),
    });
    job.start_reporting(before_exit)?;
    Mode::Far.set();
    Ok(())
}

/// The name of this process's executable file.
pub(crate) fn program_name() -> String {
    let path = std::env::current_exe().unwrap_or_default();
    path.file_name().unwrap_or_default().to_string_lossy().into_owned()
}

/// Call it before an exit or an `exec`, which drop the stores in the shared cache unsent. Soft-dirty tracking cannot be undone, so
/// a job that passes this has hidden no store from its collector.
pub(crate) fn refuse_hidden_stores() {
    JOB.get().inspect(|job| job.cache.sharing.announce_unsent_stores());
}

/// Call it before joining the gate, which would take the calls on whatever lies there for calls on far memory.
pub(crate) fn check_addresses() -> Result<(), String> {
    let (start, bytes) = (FAR_BASE - MAX_POOL_BYTES, MAX_POOL_BYTES + FAR_RANGE.len() + 2 * LINE_BYTES);
    // The gate would stop the `munmap` of a trial mapping. This one is neither private nor shared, so it always fails, but the kernel
    // looks at the addresses first.
    let flags = MapFlags::FIXED_NOREPLACE;
    // SAFETY: it maps nothing.
    let tried =
        unsafe { rustix::mm::mmap_anonymous(ptr::without_provenance_mut(start), bytes, ProtFlags::empty(), flags) };
    // The cache explains any other failure.
    if tried != Err(rustix::io::Errno::EXIST) {
        return Ok(());
    }
    Err(format!(
        "the addresses of far memory, from {FAR_BASE:#x} on, are taken. Build without sanitizers, and let `ulimit -s` be \
         unlimited or below 16 TiB"
    ))
}

/// False if a child's program has used up what a hard limit had left for its cache.
pub(crate) fn has_addresses_for_a_cache() -> bool {
    if !limits::has_ceiling() {
        return true;
    }
    let inherited_bytes = JOB.get().map_or(0, |parent| parent.budget_bytes().min(limits::plan().max_budget_bytes));
    let bytes = limits::plan().bytes_for_a_cache(limits::plan().max_budget_bytes + inherited_bytes);
    let protection = (libc::PROT_READ | libc::PROT_WRITE).cast_unsigned();
    let flags = (libc::MAP_PRIVATE | libc::MAP_ANONYMOUS | libc::MAP_NORESERVE).cast_unsigned();
    let system = |number, arguments: &[usize]| {
        // SAFETY: the mapping replaces nothing, and nobody uses it.
        unsafe { farside_gate::bypass(&farside_gate::Call::new(number, arguments)) }
    };
    let trial = system(libc::SYS_mmap, &[0, bytes, protection as usize, flags as usize, usize::MAX]);
    trial.and_then(|start| system(libc::SYS_munmap, &[start, bytes])).is_ok()
}

/// The pool lies just below the far range, so that one table covers both.
fn map_pool(bytes: usize) -> Result<Range<usize>, String> {
    let start = ptr::without_provenance_mut(FAR_BASE - bytes);
    let (protection, flags) = (ProtFlags::READ | ProtFlags::WRITE, MapFlags::PRIVATE | MapFlags::FIXED_NOREPLACE);
    // SAFETY: it replaces nothing.
    let pool = unsafe { rustix::mm::mmap_anonymous(start, bytes, protection, flags) }
        .map_err(|error| format!("the addresses below {FAR_BASE:#x} are taken ({error}); build without sanitizers"))?;
    // It is to cost only what is used of it. A kernel without huge pages refuses, which is as good.
    // SAFETY: the advice changes no contents.
    let _ = unsafe { rustix::mm::madvise(pool, bytes, Advice::LinuxNoHugepage) };
    Ok(pool.expose_provenance()..FAR_BASE)
}

/// Says why an allocation failed. A program that goes on may fail many more, and that is said once.
#[cold]
pub(crate) fn report_refusal(bytes: usize, why: &Exhausted) {
    static QUIET_UNTIL_SECONDS: AtomicU64 = AtomicU64::new(0);
    if let Some(state) = JOB.get().map(|job| job.place.job_state) {
        state.refused_peak_bytes.fetch_max(state.reserved_bytes().saturating_add(bytes as u64), Relaxed);
    }
    let message = format_args!("refused an allocation of {}: {why}", ByteSize(bytes as u64));
    if matches!(why, Exhausted::Lenders(_)) && JOB.get().is_some_and(|job| job.exits_if_full) {
        Thread::current().inside(|| farside_shelter::end_job_after(farside_launch::EXIT_TRY_AGAIN, message, abandon));
    }
    let now_seconds = JOB.get().map_or(0, |job| job.started.elapsed().as_secs());
    if QUIET_UNTIL_SECONDS.swap(now_seconds + REFUSAL_QUIET_SECONDS, Relaxed) <= now_seconds {
        Thread::current().inside(|| say(message));
    }
}

/// Tells the guardian, which reads for forked children, that the lenders which it knows may all have been replaced.
fn note_waking() {
    if let Some(job) = JOB.get() {
        job.place.job_state.enquiry.note_waking();
    }
}
