//! The thread that keeps lines' old bytes for forked children: it makes [versions](crate::lines::history), and frees them.
//!
//! A version is far memory like any other: it has two copies, and counts against the job's quota. Evictions and frees
//! wait for this thread, so it takes neither memory from the budget nor the lock of the layout.

use std::collections::HashMap;
use std::io;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::{Arc, OnceLock};
use std::time::Instant;

use farside_abi::{EXIT_REFUSED, EXIT_UNREACHABLE, LINE_BYTES};
use farside_critical::SpinWait;
use farside_store::lanes::{Lanes, Purpose};
use farside_store::{Class, Op, Placement, Refused, Slab, Store, Unreachable};

use crate::address::{LineId, narrow};
use crate::config::Config;
use crate::eviction::Evictor;
use crate::eviction::failures::{Failures, is_outage};
use crate::lines::Lines;
use crate::lines::history::{PATIENCE, RETRY_PAUSE, Shelf, Spot};
use crate::sys;

/// A line is copied in pieces of this size.
const PIECE_BYTES: usize = 512 << 10;
/// A new shelf has room for a quarter as many versions as there are, up to this many.
const MAX_SHELF_LINES: usize = 128;
/// Lenders that have long been silent are not waited for. Those that have just come back get this long to be noticed.
const OUTAGE_NS: u64 = 3_000_000_000;

pub(crate) fn start(evictor: &'static Evictor, store: Arc<Store>) -> io::Result<()> {
    let (config, lines, lanes, failures) = (evictor.config, evictor.lines, evictor.lanes, &evictor.failures);
    sys::spawn("farside-keeper", move || {
        lines.keeper_work.keeper.get_or_init(std::thread::current);
        let (placement, free, buffer) = (Placement::new(0), Vec::new(), Vec::new());
        Keeper { config, lines, lanes, failures, store, placement, free, buffer }.run()
    })
}

struct Keeper {
    config: &'static Config,
    lines: &'static Lines,
    lanes: &'static Lanes,
    failures: &'static Failures,
    store: Arc<Store>,
    placement: Placement,
    free: Vec<Spot>,
    buffer: Vec<u8>,
}

impl Keeper {
    fn run(mut self) -> ! {
        loop {
            self.sweep_if_due();
            let (since_ns, next) = (sys::now_ns(), self.lines.keeper_work.to_copy.lock().pop_first());
            match next {
                Some(id) => self.keep(id, since_ns),
                None => {
                    if !self.lines.forks.has_snapshots() {
                        self.buffer = Vec::new();
                    }
                    std::thread::park();
                }
            }
        }
    }

    /// Frees the versions that no snapshot sees, and the shelves that are empty then.
    fn sweep_if_due(&mut self) {
        if !self.lines.keeper_work.is_sweep_due.swap(false, SeqCst) {
            return;
        }
        let lines: Vec<_> = self.lines.keeper_work.with_history.lock().iter().copied().collect();
        lines.into_iter().for_each(|id| self.lines.line(id).sweep_history(&mut self.free));
        let mut free_spots = HashMap::<Slab, usize>::new();
        self.free.iter().for_each(|spot| *free_spots.entry(spot.shelf.slab).or_default() += 1);
        let is_in_use = |spot: &Spot| Arc::strong_count(&spot.shelf) > free_spots[&spot.shelf.slab];
        let stay: Vec<_> = self.free.iter().map(|spot| spot.shelf.is_reusable && is_in_use(spot)).collect();
        let mut stay = stay.into_iter();
        self.free.retain(|_| stay.next() == Some(true));
    }

    /// If the lenders are out of reach and a sync hears of that, the line is left as it is.
    fn keep(&mut self, id: LineId, since_ns: u64) {
        let (mut wait, mut refused_since, began) = (SpinWait::default(), None, Instant::now());
        loop {
            let line = self.lines.line(id);
            if !line.lacks_copy() {
                return;
            }
            let (place, epoch) = (line.is_at_rest().then(|| line.place()), line.machine().epoch);
            drop(line);
            let Some(place) = place else {
                self.lanes.help_writes(&mut wait);
                continue;
            };
            match self.take_spot() {
                Ok(spot) => {
                    if let Err(error) = self.copy((place.slab, place.offset), &spot) {
                        if !self.failures.report(&error, since_ns) {
                            self.config.end_job(&error);
                        }
                        return self.free.push(spot);
                    }
                    // A fork that has listed the old place must have told of it first.
                    let (_thawed, mut line) = (self.lines.forks.keep_thawed(), self.lines.line(id));
                    return if line.machine().epoch == epoch {
                        let places = [(place.slab, place.offset), (spot.shelf.slab, spot.offset)];
                        let [from, to] = places.map(|place| line.stored_at(place, &self.store));
                        (self.config.forks.redirect_snapshots)(from, to);
                        line.add_version(Some(spot))
                    } else {
                        self.free.push(spot)
                    };
                }
                Err(refused)
                    if is_outage(&refused)
                        && sys::now_ns() - since_ns >= OUTAGE_NS
                        && self.failures.report(&refused, since_ns) =>
                {
                    return;
                }
                Err(refused) if is_outage(&refused) && began.elapsed() < self.store.unreachable_timeout() => {
                    std::thread::sleep(RETRY_PAUSE);
                }
                Err(refused) if refused_since.get_or_insert_with(Instant::now).elapsed() >= PATIENCE => {
                    if is_outage(&refused) {
                        self.config
                            .end_with(EXIT_UNREACHABLE, format_args!("far memory cannot be written twice: {refused}"));
                    }
                    if (self.config.forks.rescue_snapshots)() {
                        return;
                    }
                    self.config.end_with(
                        EXIT_REFUSED,
                        format_args!(
                            "the job has changed memory that a child of its `fork` may still read, and there is no room \
                             to keep the old bytes: {refused}. Each line of 2 MiB that changes while a forked child \
                             lives takes far memory twice"
                        ),
                    )
                }
                Err(_) => {
                    std::thread::sleep(RETRY_PAUSE);
                    self.sweep_if_due();
                }
            }
        }
    }

    fn take_spot(&mut self) -> Result<Spot, Refused> {
        if self.free.is_empty() {
            let lines = (self.lines.keeper_work.with_history.lock().len() / 4).clamp(1, MAX_SHELF_LINES);
            self.add_shelf(lines).or_else(|refused| if lines > 1 { self.add_shelf(1) } else { Err(refused) })?;
        }
        Ok(self.free.pop().expect("a shelf has a spot"))
    }

    fn add_shelf(&mut self, lines: usize) -> Result<(), Refused> {
        let slab = self.store.reserve(&[(lines * LINE_BYTES) as u64], &mut self.placement)?[0];
        let shelf = Shelf::new(slab, true, &self.store, &self.lines.keeper_work);
        self.free.extend((0..lines).map(|line| Spot { shelf: Arc::clone(&shelf), offset: narrow(line * LINE_BYTES) }));
        Ok(())
    }

    fn copy(&mut self, (slab, offset): (Slab, u32), to: &Spot) -> Result<(), Unreachable> {
        self.buffer.resize(PIECE_BYTES, 0);
        for start in (0..LINE_BYTES).step_by(PIECE_BYTES).map(narrow) {
            let buffer = &raw mut self.buffer[..];
            // SAFETY: the buffer is ours.
            unsafe {
                self.perform(slab, Op::Read { offset: offset + start, into: buffer })?;
                self.perform(to.shelf.slab, Op::Write { offset: to.offset + start, from: buffer })?;
            }
        }
        Ok(())
    }

    /// # Safety
    /// The operation's memory is valid, and is left alone meanwhile.
    unsafe fn perform(&self, slab: Slab, op: Op) -> Result<(), Unreachable> {
        let failure = Arc::new(OnceLock::new());
        let noted = Arc::clone(&failure);
        let note = move |result: Result<(), Unreachable>| _ = result.map_err(|error| noted.set(error));
        let (class, purpose) = match op {
            Op::Read { .. } => (Class::Demand, Purpose::fallible_read(move |_, result| note(result))),
            _ => (Class::WriteBack, Purpose::fallible_write(note)),
        };
        // SAFETY: passed on to the caller.
        let ticket = unsafe { self.lanes.own().lock().submit(slab, class, op, purpose) };
        ticket.finish();
        failure.get().cloned().map_or(Ok(()), Err)
    }
}
