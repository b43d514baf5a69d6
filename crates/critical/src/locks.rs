//! Locks and threads that signals cannot interrupt.
//!
//! A signal handler may touch far memory. If it interrupted a thread that holds one of our locks, its fault could
//! never be served. So signals are blocked for as long as such a lock is held.

use std::cell::Cell;
use std::io;
use std::marker::PhantomData;
use std::ops::{Deref, DerefMut};
use std::sync::{Mutex, MutexGuard, PoisonError, RwLock, RwLockReadGuard, RwLockWriteGuard};

/// A lock is tried this often before its thread sleeps, over some ten microseconds.
const SPIN_DOUBLINGS: u32 = 9;
const THREAD_STACK_BYTES: usize = 512 << 10;
/// The C library's own two signals (cancellation and `setuid`) stay open, as with `pthread_sigmask`.
const C_LIBRARYS: u64 = 0b11 << 31;
const SIGSEGV: u64 = 1 << (libc::SIGSEGV - 1);
const ALL: u64 = !(C_LIBRARYS | SIGSEGV);

thread_local! {
    /// How many masks this thread holds, and the signals that were blocked before the first.
    static MASKS: Cell<(u32, u64)> = const { Cell::new((0, 0)) };
    static IS_OWN: Cell<bool> = const { Cell::new(false) };
}

/// Blocks this thread's signals while it lives. Nested ones, and the locks that are taken under it, cost nothing.
pub struct SignalMask(PhantomData<*const ()>);

impl SignalMask {
    /// Blocks all signals, but leaves `SIGSEGV` as it is. A buffered store may drain into a page that another thread has protected since,
    /// and the program's write barrier must then open it; if the signal were blocked, the kernel would end the process.
    ///
    /// In a critical section it leaves alone those that have no handler, so that `SIGTERM` ends a job that waits for its lenders.
    #[inline]
    pub fn block() -> Self {
        match MASKS.get() {
            (0, _) => MASKS.set((1, block_all_but(crate::harmless_signals()))),
            (depth, before) => MASKS.set((depth + 1, before)),
        }
        Self(PhantomData)
    }

    /// Blocks those too, for a new thread to inherit.
    pub fn block_for_new_thread() -> Self {
        let mask = Self::block();
        change_mask(libc::SIG_BLOCK, ALL);
        mask
    }

    /// Runs `start`, whose new thread will not even take a `SIGSEGV` that is sent to the process.
    pub fn without_sigsegv<T>(&self, start: impl FnOnce() -> T) -> T {
        let before = change_mask(libc::SIG_BLOCK, SIGSEGV);
        let result = start();
        change_mask(libc::SIG_SETMASK, before);
        result
    }

    /// Where this thread counts those that it has, for a tracer to see.
    pub fn depth_address() -> usize {
        MASKS.with(Cell::as_ptr).addr() + std::mem::offset_of!((u32, u64), 0)
    }

    /// Whether this thread has one.
    pub fn is_held() -> bool {
        MASKS.get().0 > 0
    }
}

impl Drop for SignalMask {
    #[inline]
    fn drop(&mut self) {
        let (depth, before) = MASKS.get();
        MASKS.set((depth - 1, before));
        if depth == 1 {
            change_mask(libc::SIG_SETMASK, before);
        }
    }
}

/// Returns the mask that there was. The `spared` signals stay as they are.
fn block_all_but(spared: u64) -> u64 {
    let before = change_mask(libc::SIG_BLOCK, ALL & !spared);
    if before & C_LIBRARYS != 0 {
        change_mask(libc::SIG_UNBLOCK, C_LIBRARYS);
    }
    before
}

fn change_mask(how: libc::c_int, mask: u64) -> u64 {
    let mut before = 0_u64;
    // SAFETY: both pointers are to the eight bytes of a kernel signal set.
    unsafe { libc::syscall(libc::SYS_rt_sigprocmask, how, &raw const mask, &raw mut before, 8_usize) };
    before
}

/// A mutex whose holder has its signals blocked.
#[derive(Default)]
pub struct Lock<T>(Mutex<T>);

/// A held [`Lock`].
pub struct Guard<'a, T> {
    // Declared first, so that the mutex is released before signals come back.
    value: MutexGuard<'a, T>,
    _mask: SignalMask,
}

impl<T> Lock<T> {
    /// An open lock.
    pub fn new(value: T) -> Self {
        Self(Mutex::new(value))
    }

    /// Waits for the lock.
    pub fn lock(&self) -> Guard<'_, T> {
        let mask = SignalMask::block();
        // The mutex stops spinning once anyone sleeps on it, and a wake-up takes far longer than most holds.
        let spun = (0..SPIN_DOUBLINGS).find_map(|doublings| {
            self.0.try_lock().inspect_err(|_| (0..1 << doublings).for_each(|_| std::hint::spin_loop())).ok()
        });
        Guard { value: spun.unwrap_or_else(|| self.0.lock().unwrap_or_else(PoisonError::into_inner)), _mask: mask }
    }

    /// Takes the lock if it is open.
    pub fn try_lock(&self) -> Option<Guard<'_, T>> {
        let mask = SignalMask::block();
        Some(Guard { value: self.0.try_lock().ok()?, _mask: mask })
    }

    /// Shows the value as the lock's holder had left it when this process was forked.
    ///
    /// # Safety
    /// That holder is not in this process, and `look` allows for a change that is half made.
    pub unsafe fn peek_after_fork<R>(&self, look: impl FnOnce(&T) -> R) -> R {
        // SAFETY: nobody changes the value any more, and the copy is never dropped.
        let mut copy = std::mem::ManuallyDrop::new(unsafe { std::ptr::read(&raw const self.0) });
        look(copy.get_mut().unwrap_or_else(PoisonError::into_inner))
    }
}

impl<T> Deref for Guard<'_, T> {
    type Target = T;

    fn deref(&self) -> &T {
        &self.value
    }
}

impl<T> DerefMut for Guard<'_, T> {
    fn deref_mut(&mut self) -> &mut T {
        &mut self.value
    }
}

/// Whether [`spawn`] started this thread.
pub fn is_own_thread() -> bool {
    IS_OWN.get()
}

/// A reader-writer lock whose holders have their signals blocked.
#[derive(Default)]
pub struct SharedLock<T>(RwLock<T>);

/// A held [`SharedLock`].
pub struct Masked<G> {
    guard: G,
    _mask: SignalMask,
}
/// A [`SharedLock`] that is held for reading.
pub type SharedGuard<'a, T> = Masked<RwLockReadGuard<'a, T>>;

impl<T> SharedLock<T> {
    /// Waits until nobody is writing.
    pub fn read(&self) -> SharedGuard<'_, T> {
        Masked { _mask: SignalMask::block(), guard: self.0.read().unwrap_or_else(PoisonError::into_inner) }
    }

    /// Takes the lock for reading, unless somebody is writing.
    pub fn try_read(&self) -> Option<SharedGuard<'_, T>> {
        Some(Masked { _mask: SignalMask::block(), guard: self.0.try_read().ok()? })
    }

    /// Waits until nobody else holds the lock.
    pub fn write(&self) -> Masked<RwLockWriteGuard<'_, T>> {
        Masked { _mask: SignalMask::block(), guard: self.0.write().unwrap_or_else(PoisonError::into_inner) }
    }
}

impl<G: Deref> Deref for Masked<G> {
    type Target = G::Target;

    fn deref(&self) -> &G::Target {
        &self.guard
    }
}

impl<G: DerefMut> DerefMut for Masked<G> {
    fn deref_mut(&mut self) -> &mut G::Target {
        &mut self.guard
    }
}

/// Starts a detached thread that never takes a signal.
pub fn spawn(name: &str, body: impl FnOnce() + Send + 'static) -> io::Result<()> {
    let _inherited = SignalMask::block_for_new_thread();
    let thread = std::thread::Builder::new().name(name.into()).stack_size(THREAD_STACK_BYTES);
    thread
        .spawn(|| {
            let _for_life = SignalMask::block();
            IS_OWN.set(true);
            body();
        })
        .map(drop)
}
