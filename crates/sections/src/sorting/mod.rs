//! Stable sorts of arrays that do not fit: the runtime moves the elements, and the program's own sort compares them.
//!
//! The sort is a future, which is pending while the program does a step. So the runtime is never on the stack when a comparator
//! runs: signals come as usual, and an exception passes only through compiled code, which then ends the sort.
//!
//! The copies need no claim, since nobody else may use an array while it is sorted.
//!
//! A child that a comparator forks inherits the area, and goes on by page faults: the connections are its parent's.

mod merging;

use std::cell::Cell;
use std::mem::ManuallyDrop;
use std::ops::Range;
use std::pin::Pin;
use std::rc::Rc;
use std::task::{Context, Poll, Waker};

use farside_abi::{LINE_BYTES, SortStep};
use farside_cache::{Buffer, Class, Home, Intent};
use farside_governor::budget::Use;
use farside_sampler::Cost;

use self::merging::{Array, Host, Sorter};
use crate::buffers::copy;
use crate::buffers::transfer::{Transfer, by_line};
use crate::counters::Counters;
use crate::errno::Call;
use crate::job::Job;
use crate::readable::Shown;
use crate::{buffer_policy, stack};

/// An area of the geometric mean of this and the array's size has windows of about a quarter of this. Longer reads gain little.
const AMPLE_BYTES: usize = 512 << 10;

struct Sort {
    step: Rc<Cell<SortStep>>,
    rest: Pin<Box<dyn Future<Output = bool>>>,
    is_sorted: bool,
}

struct FarHost {
    transfer: Transfer,
    /// The fetches since the last wait.
    fetches: Vec<(Range<usize>, usize)>,
    step: Rc<Cell<SortStep>>,
    /// Twins read the elements there, to find the keys that those point to.
    area: ManuallyDrop<(Shown, Buffer)>,
}

impl Drop for FarHost {
    fn drop(&mut self) {
        if Job::current().is_some() {
            self.transfer.wait();
            self.area.1.set_inherited(false);
            // SAFETY: it is not used again.
            unsafe { ManuallyDrop::drop(&mut self.area) };
        }
    }
}

impl Host for FarHost {
    fn fetch(&mut self, far: Range<usize>, into: usize) {
        if Job::current().is_none() {
            // SAFETY: the sorter has room there.
            return unsafe { copy(far.start, into, far.len()) };
        }
        // SAFETY: the sorter has room there, and waits before it looks.
        _ = unsafe { self.transfer.fetch(far.clone(), into, Class::Demand) };
        self.fetches.push((far, into));
    }

    fn drain(&mut self, far: Range<usize>, from: usize) {
        if Job::current().is_none() {
            // SAFETY: those bytes are the sorter's.
            return unsafe { copy(from, far.start, far.len()) };
        }
        let cache = self.transfer.cache;
        for part in by_line(far.clone()) {
            // A new line may stay local. And it may have old bytes on the lenders, which a drain would first overwrite with zeros.
            if cache.home(part.start) == Home::Zero {
                cache.pager.require(part.start, Intent::Write);
            }
            // SAFETY: the sorter leaves the bytes alone until it has waited.
            unsafe { self.transfer.drain(part.clone(), from + (part.start - far.start)) };
        }
    }

    fn wait(&mut self) {
        self.transfer.wait();
        if self.transfer.has_failed() {
            self.transfer.forget_failure();
            // SAFETY: as in `fetch`. A page fault ends the job if the bytes are really out of reach.
            self.fetches.iter().for_each(|(far, into)| unsafe { copy(far.start, *into, far.len()) });
        }
        self.fetches.clear();
    }

    async fn ask(&mut self, step: SortStep) {
        self.step.set(step);
        let mut is_done = false;
        std::future::poll_fn(|_| if std::mem::replace(&mut is_done, true) { Poll::Ready(()) } else { Poll::Pending })
            .await;
    }
}

fn in_runtime<T>(work: impl FnOnce() -> T) -> T {
    farside_critical::run(|| {
        let _call = Call::new(Cost::RuntimeTime);
        work()
    })
}

fn job_short_of_memory() -> Option<&'static Job> {
    Job::current().filter(|job| !job.cache.is_roomy())
}

fn begin(job: &'static Job, array: Array) -> Option<Box<Sort>> {
    let (cache, bytes) = (job.cache, array.count * array.width);
    let is_plain = |range: Range<usize>| {
        cache.object_at(range.start).is_some_and(|object| range.end <= object.range().end)
            && cache.restrictions.is_plain(&range)
    };
    let buffer = array.buffer..array.buffer + array.count.div_ceil(2) * array.width;
    if bytes <= job.thread_share_bytes() || !is_plain(array.start..array.start + bytes) || !is_plain(buffer) {
        return None;
    }
    job.rest_other_frames();
    let most_bytes = job.most_bytes(Use::BuffersWithReserve).min((bytes * AMPLE_BYTES).isqrt());
    let sizes = std::iter::successors(Some(most_bytes), |bytes| Some(bytes / 2));
    let area = sizes.take_while(|&bytes| bytes >= LINE_BYTES).find_map(|bytes| cache.buffers.borrow(bytes))?;
    let (range, step) = (area.as_ptr() as usize..area.as_ptr() as usize + area.bytes(), Rc::<Cell<_>>::default());
    let transfer = Transfer::new(cache, Counters::at("stable sorts".to_owned(), "sort"));
    area.set_inherited(true);
    let area = ManuallyDrop::new((job.readable.show(range.clone()), area));
    let host = FarHost { transfer, fetches: Vec::new(), step: step.clone(), area };
    // SAFETY: the host owns the area, and the program is sorting the array.
    let mut sorter = unsafe { Sorter::new(host, array, range) }?;
    Some(Box::new(Sort { step, rest: Box::pin(async move { sorter.sort().await }), is_sorted: false }))
}

#[unsafe(no_mangle)]
extern "C" fn farside_sort_begin(
    start: usize,
    count: usize,
    width: usize,
    buffer: usize,
    buffer_count: usize,
    finds_runs: usize,
) -> Option<Box<Sort>> {
    job_short_of_memory().filter(|_| buffer_policy::may_buffer() && !stack::is_unfit())?;
    let array = Array { start, count, width, buffer, finds_runs: finds_runs != 0 };
    in_runtime(|| (buffer_count >= count.div_ceil(2)).then(|| begin(Job::current()?, array))?)
}

#[unsafe(no_mangle)]
extern "C" fn farside_sort_next(sort: &mut Sort) -> *const SortStep {
    in_runtime(|| match sort.rest.as_mut().poll(&mut Context::from_waker(Waker::noop())) {
        Poll::Pending => sort.step.as_ptr().cast_const(),
        Poll::Ready(is_sorted) => {
            sort.is_sorted = is_sorted;
            std::ptr::null()
        }
    })
}

#[unsafe(no_mangle)]
extern "C" fn farside_sort_end(sort: Box<Sort>) -> usize {
    let is_sorted = sort.is_sorted;
    in_runtime(|| drop(sort));
    usize::from(is_sorted)
}

#[unsafe(no_mangle)]
extern "C" fn farside_sort_depth_first() -> usize {
    usize::from(job_short_of_memory().is_some())
}
