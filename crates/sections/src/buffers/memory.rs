//! The memory of a thread's buffers, which is charged to the job's local budget.

use std::marker::PhantomData;
use std::ops::{Deref, DerefMut};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use farside_cache::Buffer;
use farside_governor::budget::Use;
use zerocopy::FromZeros;

use super::{span, zero};
use crate::job::{Job, Resting};
use crate::mapped::pinned::PINNED;

thread_local! {
    /// What this thread's buffers hold. It is shared, as another thread may free the buffers of one that is idle.
    static HELD_BYTES: Arc<AtomicUsize> = Arc::default();
}

pub(crate) struct BufferMemory {
    buffer: Buffer,
    held_bytes: Arc<AtomicUsize>,
}

impl BufferMemory {
    pub fn zeroed(job: &Job, bytes: usize) -> Option<Self> {
        let memory = Self::new(job, bytes)?;
        if !memory.buffer.is_zeroed() {
            // SAFETY: the memory owns these bytes.
            unsafe { zero(memory.address(), memory.bytes()) };
        }
        Some(memory)
    }

    /// Memory with arbitrary contents, or `None` if the budget has no room even after idle frames have freed theirs.
    pub fn new(job: &Job, bytes: usize) -> Option<Self> {
        let held_bytes = HELD_BYTES.try_with(Arc::clone).ok()?;
        let would_exceed = |purpose| held_bytes.load(Relaxed) + bytes > job.most_bytes(purpose);
        if would_exceed(Use::Buffers) {
            job.rest_other_frames(if would_exceed(Use::BuffersWithReserve) { Resting::All } else { Resting::Idle });
        }
        let buffer = job.cache.buffers.borrow(bytes).or_else(|| {
            job.rest_other_frames(Resting::All);
            // Early threads can take all that there is to borrow, and the budget may shrink afterwards.
            let is_modest = !would_exceed(Use::BuffersWithReserve) || bytes <= job.most_bytes(Use::Trifle);
            if is_modest { job.cache.buffers.borrow_from_reserve(bytes) } else { job.cache.buffers.borrow(bytes) }
        })?;
        held_bytes.fetch_add(buffer.bytes(), Relaxed);
        PINNED.expire(job.cache, job.now());
        Some(Self { buffer, held_bytes })
    }

    /// The address of its first byte, which starts a page.
    pub fn address(&self) -> usize {
        self.buffer.as_ptr() as usize
    }

    pub fn bytes(&self) -> usize {
        self.buffer.bytes()
    }
}

impl Drop for BufferMemory {
    fn drop(&mut self) {
        self.held_bytes.fetch_sub(self.bytes(), Relaxed);
    }
}

/// An array that is charged to the budget, as a vector would not be. It starts as zeros.
pub(crate) struct Array<T>(BufferMemory, usize, PhantomData<T>);

impl<T: FromZeros + Copy> Array<T> {
    pub fn new(job: &Job, len: usize) -> Option<Self> {
        Some(Self(BufferMemory::zeroed(job, len * size_of::<T>())?, len, PhantomData))
    }
}

impl<T> Deref for Array<T> {
    type Target = [T];

    #[inline]
    fn deref(&self) -> &[T] {
        // SAFETY: the memory is zeroed, aligned to a page, and holds this many.
        unsafe { &*span(self.0.address(), self.1) }
    }
}

impl<T> DerefMut for Array<T> {
    #[inline]
    fn deref_mut(&mut self) -> &mut [T] {
        // SAFETY: as above.
        unsafe { &mut *span(self.0.address(), self.1) }
    }
}
