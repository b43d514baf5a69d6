//! Globals for a forked child that starts a runtime of its own.
//!
//! What it has inherited belongs to threads that it does not have: a lock may be held for good, and a descriptor has been closed. So it
//! [begins anew](begin_anew), and each [`PerProcess`] is then empty again. Old values are never dropped or changed.

use std::marker::PhantomData;
use std::sync::atomic::{AtomicPtr, AtomicU32, Ordering::SeqCst};

static GENERATION: AtomicU32 = AtomicU32::new(0);

static FORKS: AtomicU32 = AtomicU32::new(0);

/// Call it in each forked child.
pub fn note_fork() {
    FORKS.fetch_add(1, SeqCst);
    crate::file_limit::note_fork();
}

/// Tells a process from those whose memory it has inherited or shares, even if a namespace has given it the same id. It is never 0.
pub fn process_mark() -> u32 {
    const ID_BITS: u32 = 22;
    FORKS.load(SeqCst) << ID_BITS | std::process::id()
}

/// Empties every [`PerProcess`].
pub fn begin_anew() {
    GENERATION.fetch_add(1, SeqCst);
}

/// A global that keeps its old value until it is given a new one.
pub struct Latest<T>(AtomicPtr<T>, PhantomData<T>);

impl<T> Latest<T> {
    /// One with no value.
    pub const fn empty() -> Self {
        Self(AtomicPtr::new(std::ptr::null_mut()), PhantomData)
    }

    /// The value that was set last.
    #[inline]
    pub fn get(&self) -> Option<&'static T> {
        // SAFETY: only leaked boxes are stored.
        unsafe { self.0.load(SeqCst).as_ref() }
    }

    /// Those who have the old value keep it.
    pub fn set(&self, value: T) -> &'static T {
        let value = &*Box::leak(Box::new(value));
        self.0.store(std::ptr::from_ref(value).cast_mut(), SeqCst);
        value
    }
}

/// A global that is set once in each process that has a runtime. As a pointer, it gives a default value.
pub struct PerProcess<T>(Latest<(u32, T)>);

impl<T: 'static> PerProcess<T> {
    /// One with no value.
    pub const fn empty() -> Self {
        Self(Latest::empty())
    }

    /// This process's value.
    #[inline]
    pub fn get(&self) -> Option<&'static T> {
        self.0.get().filter(|(generation, _)| *generation == GENERATION.load(SeqCst)).map(|(_, value)| value)
    }

    /// Of threads that race, each may make a value, but all get the same.
    pub fn get_or_init(&self, make: impl FnOnce() -> T) -> &'static T {
        let old = self.0.0.load(SeqCst);
        self.get().unwrap_or_else(|| {
            let new = Box::into_raw(Box::new((GENERATION.load(SeqCst), make())));
            // SAFETY: either is a leaked box.
            unsafe { &(*self.0.0.compare_exchange(old, new, SeqCst, SeqCst).err().unwrap_or(new)).1 }
        })
    }
}

impl<T: Default + 'static> std::ops::Deref for PerProcess<T> {
    type Target = T;

    fn deref(&self) -> &T {
        self.get_or_init(T::default)
    }
}
