//! The threads that copy a line from one place on the lenders to another, for the [keeper](super).

use std::io;
use std::sync::mpsc::{self, RecvTimeoutError};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use farside_abi::LINE_BYTES;
use farside_store::lanes::{Lanes, Purpose};
use farside_store::{Class, Op, Slab, Unreachable};

use crate::address::narrow;
use crate::sys;

/// A line is copied in pieces of this size.
pub(super) const PIECE_BYTES: usize = 512 << 10;
/// A copier that has had no work for this long gives its buffer back.
const IDLE_TIME: Duration = Duration::from_secs(1);

/// A slab, and an offset there.
type Place = (Slab, u32);

/// One of those threads. It makes one copy at a time.
pub(super) struct Copier {
    orders: mpsc::Sender<[Place; 2]>,
    outcomes: mpsc::Receiver<Result<(), Unreachable>>,
}

impl Copier {
    /// `wake` is called after each copy.
    pub fn start(lanes: &'static Lanes, wake: impl Fn() + Send + 'static) -> io::Result<Self> {
        let ((orders, given), (done, outcomes)) = (mpsc::channel::<[Place; 2]>(), mpsc::channel());
        sys::spawn("farside-copier", move || {
            let mut buffer = Vec::new();
            loop {
                match given.recv_timeout(if buffer.is_empty() { Duration::MAX } else { IDLE_TIME }) {
                    Ok([from, to]) => {
                        buffer.resize(PIECE_BYTES, 0);
                        let _ = done.send(copy(lanes, from, to, &mut buffer));
                        wake();
                    }
                    Err(RecvTimeoutError::Timeout) => buffer = Vec::new(),
                    Err(RecvTimeoutError::Disconnected) => return,
                }
            }
        })?;
        Ok(Self { orders, outcomes })
    }

    pub fn begin(&self, from: Place, to: Place) {
        self.orders.send([from, to]).expect("a copier lives as long as its orders");
    }

    /// The outcome of the copy, once. `None` while that is under way.
    pub fn poll(&self) -> Option<Result<(), Unreachable>> {
        self.outcomes.try_recv().ok()
    }
}

fn copy(lanes: &'static Lanes, from: Place, to: Place, buffer: &mut [u8]) -> Result<(), Unreachable> {
    for start in (0..LINE_BYTES).step_by(PIECE_BYTES).map(narrow) {
        let buffer = &raw mut *buffer;
        // SAFETY: the buffer is ours.
        unsafe {
            perform(lanes, from.0, Op::Read { offset: from.1 + start, into: buffer })?;
            perform(lanes, to.0, Op::Write { offset: to.1 + start, from: buffer })?;
        }
    }
    Ok(())
}

/// # Safety
/// The operation's memory is valid, and is left alone meanwhile.
unsafe fn perform(lanes: &'static Lanes, slab: Slab, op: Op) -> Result<(), Unreachable> {
    let failure = Arc::new(OnceLock::new());
    let noted = Arc::clone(&failure);
    let note = move |result: Result<(), Unreachable>| _ = result.map_err(|error| noted.set(error));
    let (class, purpose) = match op {
        Op::Read { .. } => (Class::Demand, Purpose::fallible_read(move |_, result| note(result))),
        _ => (Class::WriteBack, Purpose::fallible_write(note)),
    };
    // SAFETY: passed on to the caller.
    let ticket = unsafe { lanes.own().lock().submit(slab, class, op, purpose) };
    ticket.finish();
    failure.get().cloned().map_or(Ok(()), Err)
}
