//! Each thread's state: its cache of free slots, its site tag, and whether it is inside the runtime.
//!
//! `thread_local!` in a shared library makes a call on every access. For `malloc`'s sake the state
//! is an initial-exec variable, which stable Rust can declare only in assembly. It is two instructions away.

use std::arch::{asm, global_asm, naked_asm};
use std::cell::Cell;
use std::ffi::{c_int, c_void};
use std::ptr::NonNull;
use std::sync::OnceLock;

use farside_critical::Critical;
use farside_heap::{Tag, ThreadCache};

use crate::state::mode::{HEAP, Mode};

/// All zeros is its first value.
pub(crate) struct Thread {
    /// Absent until the thread first uses the far heap, while it is inside the runtime, and once it is exiting.
    cache: Cell<Option<NonNull<ThreadCache>>>,
    pub(crate) tag: Cell<Tag>,
    is_inside: Cell<bool>,
    is_exiting: Cell<bool>,
    /// It may hold a lock of glibc's allocator. That is noted only while profiling.
    pub(crate) is_in_glibcs_allocator: Cell<bool>,
    /// It counts as inside only for [`locally`](Self::locally), which has set its cache aside.
    is_only_local: Cell<bool>,
    set_aside: Cell<Option<NonNull<ThreadCache>>>,
}

global_asm!(
    ".pushsection .tbss.farside_thread, \"awT\", @nobits",
    ".globl farside_thread",
    ".hidden farside_thread",
    ".type farside_thread, @tls_object",
    ".balign {align}",
    "farside_thread: .zero {bytes}",
    ".popsection",
    align = const align_of::<Thread>(),
    bytes = const size_of::<Thread>(),
);

// Every `thread_local!` of this library comes here, by the linker's `--wrap`. The real function would read the thread's
// table of modules, which a program with a `malloc` of its own puts in far memory. All our variables lie at fixed distances
// from the one above. The argument points to a module's number, and then an offset in that module.
global_asm!(
    ".globl __wrap___tls_get_addr",
    ".hidden __wrap___tls_get_addr",
    ".type __wrap___tls_get_addr, @function",
    "__wrap___tls_get_addr:",
    "movq %fs:0, %rax",
    "addq farside_thread@GOTTPOFF(%rip), %rax",
    "subq $farside_thread@DTPOFF, %rax",
    "addq 8(%rdi), %rax",
    "ret",
    options(att_syntax),
);

impl Thread {
    /// The reference cannot leave the thread, as `Thread` is not `Sync`.
    #[inline]
    pub(crate) fn current() -> &'static Self {
        let state: *const Self;
        // SAFETY: this is the initial-exec sequence for the variable above, which lasts as long as the thread.
        unsafe {
            asm!(
                "mov {0}, qword ptr fs:[0]",
                "add {0}, qword ptr [rip + farside_thread@GOTTPOFF]",
                out(reg) state,
                options(pure, nomem, nostack),
            );
            &*state
        }
    }

    /// Whether what this thread allocates is the runtime's own.
    pub(crate) fn is_inside(&self) -> bool {
        self.is_inside.get()
    }

    /// Makes this one of the runtime's own threads, or the only thread of a forked child.
    pub(crate) fn leave_heap(&self, is_inside: bool) {
        self.cache.set(None);
        self.is_inside.set(is_inside);
    }

    /// The fast path: runs `quick`, which calls nothing, on the thread's cache if it has one.
    #[inline]
    pub(crate) fn quickly<T>(&self, quick: impl FnOnce(&mut ThreadCache) -> Option<T>) -> Option<T> {
        // SAFETY: the cache is this thread's, and `with_cache`, its only other user, takes it out of the cell first.
        quick(unsafe { self.cache.get()?.as_mut() })
    }

    /// Runs one of the C library's functions such that what it allocates is local, until a signal's handler interrupts it
    /// or the thread is cancelled.
    pub(crate) fn locally<T>(&self, work: impl FnOnce() -> T) -> T {
        if self.is_inside() {
            return work();
        }
        {
            let _section = Critical::begin();
            self.set_aside.set(self.cache.take());
            self.is_inside.set(true);
            self.is_only_local.set(true);
        }
        let (mut work, mut result) = (Some(work), None);
        call_locally(&mut Work(&mut || result = work.take().map(|work| work())));
        let _section = Critical::begin();
        self.end_locally();
        result.expect("the work has run")
    }

    /// Undoes [`locally`](Self::locally), if that is in force.
    pub(crate) fn end_locally(&self) {
        if self.is_only_local.replace(false) {
            self.is_inside.set(false);
            self.cache.set(self.set_aside.take());
        }
    }

    /// Whether the heap that an allocator maps now is for the program. It is so during [`locally`](Self::locally), which ends here:
    /// that is meant for one small block, and not for a whole arena.
    pub(crate) fn maps_for_program(&self) -> bool {
        let _section = Critical::begin();
        self.end_locally();
        !self.is_inside()
    }

    /// Runs `work` inside the runtime: on the runtime's stack, with signals postponed. What libc allocates for it is
    /// local, and it leaves `errno` and the floating-point flags alone.
    pub(crate) fn inside<T>(&self, work: impl FnOnce() -> T) -> T {
        farside_critical::run(|| {
            let _sampled = farside_sampler::enter(farside_sampler::Cost::RuntimeTime);
            let (cache, was_inside) = (self.cache.take(), self.is_inside.replace(true));
            let was_only_local = self.is_only_local.replace(false);
            let result = work();
            self.is_only_local.set(was_only_local);
            self.is_inside.set(was_inside);
            self.cache.set(cache);
            result
        })
    }

    /// The slow path: runs `work` inside the runtime, with the thread's cache.
    pub(crate) fn with_cache<T>(&self, work: impl FnOnce(&mut ThreadCache) -> T) -> T {
        if self.is_inside() || self.is_exiting.get() {
            return self.inside(|| {
                let mut cache = ThreadCache::default();
                let result = work(&mut cache);
                flush(&mut cache);
                result
            });
        }
        let _section = Critical::begin();
        let mut cache = self.cache.take().unwrap_or_else(|| self.inside(new_cache));
        // SAFETY: the cache is this thread's, and is out of its cell.
        let result = self.inside(|| work(unsafe { cache.as_mut() }));
        self.cache.set(Some(cache));
        result
    }
}

struct Work<'a>(&'a mut dyn FnMut());

/// Does the work in a frame whose unwinding ends [`Thread::locally`]. Under `panic = "abort"` no destructor would.
#[unsafe(naked)]
extern "C" fn call_locally(work: &mut Work) {
    extern "C" fn call(work: &mut Work) {
        work.0();
    }
    extern "C" fn personality() -> c_int {
        const CONTINUE_UNWIND: c_int = 8;
        Thread::current().end_locally();
        CONTINUE_UNWIND
    }
    naked_asm!(
        ".cfi_startproc",
        // Its address is given in four bytes, relative to their own.
        ".cfi_personality 0x1b, {personality}",
        "push rax", ".cfi_adjust_cfa_offset 8",
        "call {call}",
        "pop rax", ".cfi_adjust_cfa_offset -8",
        "ret",
        ".cfi_endproc",
        personality = sym personality,
        call = sym call,
    )
}

/// Tells the profiler something, if the program is being profiled and this is the program's doing.
/// What glibc's allocator maps through a library's hook is not: its blocks are noted one by one.
pub(crate) fn profile(note: impl FnOnce()) {
    let thread = Thread::current();
    if Mode::get() == Mode::Profiling && !thread.is_inside() && !thread.is_in_glibcs_allocator.get() {
        thread.inside(note);
    }
}

fn new_cache() -> NonNull<ThreadCache> {
    static KEY: OnceLock<ExitKey> = OnceLock::new();
    let cache = NonNull::from(Box::leak(Box::default()));
    KEY.get_or_init(|| ExitKey::new(drop_cache)).arm(cache.cast());
    cache
}

unsafe extern "C" fn drop_cache(cache: *mut c_void) {
    let thread = Thread::current();
    // A forked child has set aside the one that it inherited.
    let is_in_use = thread.cache.take().is_some();
    thread.is_exiting.set(true);
    // SAFETY: `new_cache` leaked it, and nothing refers to it any more.
    let mut cache = unsafe { Box::from_raw(cache.cast()) };
    if is_in_use {
        thread.inside(|| flush(&mut cache));
    }
}

fn flush(cache: &mut ThreadCache) {
    if let (Mode::Far, Some(heap)) = (Mode::get(), HEAP.get()) {
        heap.flush(cache);
    }
}

/// A function that is called when a thread ends, after its `thread_local` destructors.
pub(crate) struct ExitKey(Option<libc::pthread_key_t>);

impl ExitKey {
    /// If the process has no keys left, the function is never called.
    pub(crate) fn new(at_exit: unsafe extern "C" fn(*mut c_void)) -> Self {
        let mut key = 0;
        // SAFETY: it writes one key.
        let created = unsafe { libc::pthread_key_create(&raw mut key, Some(at_exit)) } == 0;
        Self(created.then_some(key))
    }

    /// Like [`arm`](Self::arm), and returns the argument that it had.
    pub(crate) fn replace(&self, argument: NonNull<c_void>) -> Option<NonNull<c_void>> {
        // SAFETY: the key exists, and is never deleted.
        let old = self.0.and_then(|key| NonNull::new(unsafe { libc::pthread_getspecific(key) }));
        self.arm(argument);
        old
    }

    /// Has the function called with `argument` when the calling thread ends.
    pub(crate) fn arm(&self, argument: NonNull<c_void>) {
        if let Some(key) = self.0 {
            // SAFETY: the key exists, and is never deleted.
            unsafe { libc::pthread_setspecific(key, argument.as_ptr()) };
        }
    }
}
