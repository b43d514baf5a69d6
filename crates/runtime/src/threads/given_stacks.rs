//! Far memory that the program gives to a thread as its stack.
//!
//! A stack holds its thread's variables, ours too, which are used under locks that a fault needs. So it is local until its
//! thread has gone. What a forked child has inherited needs none of the child's own locks, unless that adopts it.

use std::ffi::{c_int, c_void};
use std::ops::Range;
use std::sync::atomic::{AtomicI32, Ordering::SeqCst};

use farside_abi::{LINE_BYTES, PAGE_BYTES};
use farside_cache::{SignalMask, Wire};
use farside_shelter::PerProcess;
use libc::pthread_attr_t;
use rangemap::RangeSet;
use rustix_futex_sync::Mutex;

use crate::job::wires::{is_alive, keep_writable, this_thread};
use crate::mappings::{adoption, set_stack};
use crate::state::backing::is_far;
use crate::state::mode::is_own;
use crate::state::thread::Thread;
use crate::threads::stacks::{Routine, ThreadCall, before_routine};

/// In [`Stack::thread`].
const STARTING: libc::pid_t = 0;
const NEVER_STARTED: libc::pid_t = -1;

struct Stack {
    pages: Range<usize>,
    thread: AtomicI32,
    routine: usize,
    argument: usize,
    /// For its pages in lines that could not be ceded.
    wires: Mutex<Vec<Wire>>,
}

#[expect(clippy::vec_box, reason = "a starting thread has the address of its own")]
static STACKS: PerProcess<Mutex<Vec<Box<Stack>>>> = PerProcess::empty();

/// Calls `create` with a routine and its argument, once any stack in `attributes` is local. It returns an `errno`, or zero.
///
/// # Safety
/// `attributes` is null or initialised.
pub(crate) unsafe fn create_thread(
    attributes: *const pthread_attr_t,
    routine: Routine,
    argument: *mut c_void,
    create: impl FnOnce(Routine, *mut c_void) -> c_int,
) -> c_int {
    // SAFETY: the caller's.
    let Some(pages) = (unsafe { attributes.as_ref() }).and_then(far_pages) else { return create(routine, argument) };
    if !is_own(pages.end - 1) {
        let kept = (SignalMask::block(), Thread::current().inside(|| adoption::keep_local(&pages))).1;
        return kept.map_or(libc::EAGAIN, |()| create(routine, argument));
    }
    let (routine, argument) = (routine as usize, argument.expose_provenance());
    let keep = || {
        let stack = Box::new(Stack {
            pages: pages.clone(),
            thread: AtomicI32::new(STARTING),
            routine,
            argument,
            wires: Mutex::default(),
        });
        let address = &raw const *stack;
        STACKS.lock().push(stack);
        sweep();
        // SAFETY: no sweep frees a stack whose thread is starting.
        (address, keep_local(pages).map(|wires| *unsafe { &*address }.wires.lock() = wires))
    };
    let (stack, kept) = (SignalMask::block(), Thread::current().inside(keep)).1;
    let error = kept.map_or(libc::EAGAIN, |()| create(run_thread, stack.cast_mut().cast()));
    if error != 0 {
        // SAFETY: no sweep frees a stack whose thread is starting.
        unsafe { (*stack).thread.store(NEVER_STARTED, SeqCst) };
    }
    error
}

/// A line cannot be ceded while a pinned page or a locked robust mutex keeps it split. Its pages can be wired all the same.
fn keep_local(pages: Range<usize>) -> Result<Vec<Wire>, c_int> {
    match set_stack(pages.clone(), true) {
        Err(libc::EBUSY) if pages.start / LINE_BYTES == (pages.end - 1) / LINE_BYTES => {
            Ok(pages.step_by(PAGE_BYTES).filter_map(keep_writable).collect())
        }
        Err(libc::EBUSY) => {
            let middle = (pages.start / LINE_BYTES).midpoint(pages.end.div_ceil(LINE_BYTES)) * LINE_BYTES;
            Ok([keep_local(pages.start..middle)?, keep_local(middle..pages.end)?].into_iter().flatten().collect())
        }
        result => result.map(|()| Vec::new()),
    }
}

fn far_pages(attributes: &pthread_attr_t) -> Option<Range<usize>> {
    let (mut low, mut given_bytes, mut bytes) = (std::ptr::null_mut(), 0, 0);
    // SAFETY: they only read the attributes. The second gives the default size if none was set.
    unsafe {
        libc::pthread_attr_getstack(attributes, &raw mut low, &raw mut given_bytes);
        libc::pthread_attr_getstacksize(attributes, &raw mut bytes);
    }
    // glibc keeps a stack's top, which is null until the program sets one.
    let last = Some(low.addr().wrapping_add(given_bytes).wrapping_sub(1)).filter(|&last| is_far(last))?;
    Some((last + 1).saturating_sub(bytes) / PAGE_BYTES * PAGE_BYTES..(last + 1).next_multiple_of(PAGE_BYTES))
}

extern "C" fn note_thread(stack: &Stack) -> ThreadCall {
    stack.thread.store(this_thread(), SeqCst);
    ThreadCall(stack.routine, std::ptr::with_exposed_provenance_mut(stack.argument))
}

before_routine!(run_thread, note_thread);

/// Lets the stacks of threads that have gone be far again. A living thread's may overlap them.
pub(crate) fn sweep() {
    let mut stacks = STACKS.lock();
    let has_gone = |thread| thread != STARTING && !is_alive(thread);
    let mut unused: RangeSet<_> =
        stacks.extract_if(.., |it| has_gone(it.thread.load(SeqCst))).map(|it| it.pages).collect();
    stacks.iter().for_each(|living| unused.remove(living.pages.clone()));
    // If that fails, they stay local until they are freed.
    unused.into_iter().for_each(|pages| _ = set_stack(pages, false));
}
