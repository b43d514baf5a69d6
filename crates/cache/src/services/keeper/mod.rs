//! The thread that keeps lines' old bytes for forked children: it makes [versions](crate::lines::history), and frees them.
//!
//! A version is far memory like any other: it has two copies, and counts against the job's quota. Evictions and frees
//! wait for this thread, so it takes neither memory from the budget nor the lock of the layout.
//!
//! It makes all decisions, and [copiers](copier) move the bytes. They run ahead of a sweep. See journal/fork-keepers.md.

mod copier;

use std::collections::{HashMap, VecDeque};
use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::time::{Duration, Instant};

use farside_abi::{EXIT_UNREACHABLE, LINE_BYTES};
use farside_critical::SpinWait;
use farside_store::lanes::{Lanes, MAX_COPIERS};
use farside_store::{Placement, Refused, Slab, Store, Unreachable};

use self::copier::{Copier, PIECE_BYTES};
use crate::address::{LineId, narrow};
use crate::config::Config;
use crate::eviction::Evictor;
use crate::eviction::failures::{Failures, is_outage};
use crate::lines::Lines;
use crate::lines::history::{Origin, PATIENCE, RETRY_PAUSE, Shelf, Spot};
use crate::sys;

/// Each copier's buffer is at most this fraction of the budget.
const COPIER_BUDGET_DIVISOR: usize = 64;
/// A sweep has a quarter as many lines copied ahead as it has behind it, up to this many.
const MAX_LINES_AHEAD: usize = 16;
/// New shelves have room for a quarter as many versions as there are, up to this many.
const MAX_SHELF_LINES: usize = 128;
/// A shelf goes back only with its last version. So it holds at most this fraction of all versions, or one.
const SHELF_DIVISOR: usize = 64;
/// Lenders that have long been silent are not waited for. Those that have just come back get this long to be noticed.
const OUTAGE_NS: u64 = 3_000_000_000;
/// Between two looks for room, while changed lines stay local for want of it.
const PROBING_PERIOD: Duration = Duration::from_secs(1);

pub(crate) fn start(evictor: &'static Evictor, store: Arc<Store>, cores: usize) -> io::Result<()> {
    let (config, lines, lanes, failures) = (evictor.config, evictor.lines, evictor.lanes, &evictor.failures);
    let count = (config.budget_bytes / COPIER_BUDGET_DIVISOR / PIECE_BYTES).min(cores).clamp(1, MAX_COPIERS);
    // They cannot be started at the first fork, as that calls the program's allocator.
    let idle = (0..count).map(|_| Copier::start(lanes, || lines.keeper_work.wake())).collect::<io::Result<_>>()?;
    sys::spawn("farside-keeper", move || {
        lines.keeper_work.keeper.get_or_init(std::thread::current);
        let (placement, free, busy, ahead) = (Placement::new(0), Vec::new(), Vec::new(), VecDeque::new());
        Keeper {
            config,
            lines,
            lanes,
            failures,
            store,
            placement,
            free,
            idle,
            busy,
            ahead,
            probe_at: None,
            waited_in_vain: None,
        }
        .run()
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
    idle: Vec<Copier>,
    busy: Vec<(Copier, Copying)>,
    /// Lines that a sweep is about to change, nearest first.
    ahead: VecDeque<LineId>,
    /// When to look for room again, if it has given up.
    probe_at: Option<Instant>,
    /// The phase of the forks in which it last did.
    waited_in_vain: Option<u64>,
}

/// A copy that is under way. It counts only if the line still has `epoch` afterwards.
struct Copying {
    id: LineId,
    from: (Slab, u32),
    to: Spot,
    epoch: u32,
    /// When it was asked for. `None` if it was not, and so may fail.
    since_ns: Option<u64>,
}

impl Keeper {
    fn run(mut self) -> ! {
        loop {
            self.finish_copies();
            self.sweep_if_due();
            if self.idle.is_empty() {
                std::thread::park();
            } else if let Some(probe_at) = self.probe_at {
                self.await_room(probe_at);
            } else if let Some(id) = self.next_wanted() {
                self.keep(id);
            } else if let Some(id) = self.ahead.pop_front() {
                self.keep_ahead(id);
            } else {
                std::thread::park();
            }
        }
    }

    /// From now on the lines that lack a copy keep their new bytes in local memory.
    fn give_up(&mut self, refused: Refused) {
        (self.config.forks.warn_of_local_changes)(&refused);
        *self.lines.keeper_work.refusal.lock() = Some(refused);
        self.probe_at = Some(Instant::now() + PROBING_PERIOD);
        self.waited_in_vain = Some(self.lines.forks.phase());
    }

    /// It waits at length for room only once for each fork.
    fn patience(&self, refused: &Refused) -> Duration {
        if self.waited_in_vain == Some(self.lines.forks.phase()) && !is_outage(refused) {
            RETRY_PAUSE
        } else {
            PATIENCE
        }
    }

    /// Takes up its work again if there is room, or if no snapshot is left that needs any.
    fn await_room(&mut self, probe_at: Instant) {
        if self.lines.forks.has_snapshots() && self.free.is_empty() {
            if Instant::now() < probe_at {
                return std::thread::park_timeout(probe_at - Instant::now());
            }
            self.probe_at = Some(Instant::now() + PROBING_PERIOD);
            let Ok(slabs) = self.store.reserve_spare(&[LINE_BYTES as u64], &mut self.placement) else { return };
            self.store.release(&slabs);
        }
        *self.lines.keeper_work.refusal.lock() = None;
        self.probe_at = None;
        self.unstick_lines();
    }

    /// Lets the lines be evicted that have stayed for want of room. One that a device holds gets stuck again.
    fn unstick_lines(&self) {
        // A line that has just met the refusal is locked, and may not be queued as stuck yet.
        self.lines.budget.all_lines().into_iter().for_each(|id| self.lines.line(id).unstick_unless_wired());
    }

    fn is_being_copied(&self, id: LineId) -> bool {
        self.busy.iter().any(|(_, copying)| copying.id == id)
    }

    /// A line that is asked for during its copy stays listed, and is looked at again afterwards.
    fn next_wanted(&self) -> Option<LineId> {
        self.lines.keeper_work.to_copy.lock().extract_if(.., |&id| !self.is_being_copied(id)).next()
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
        let stay: Vec<_> =
            self.free.iter().map(|spot| spot.shelf.origin == Origin::Reserved && is_in_use(spot)).collect();
        let mut stay = stay.into_iter();
        self.free.retain(|_| stay.next() == Some(true));
    }

    /// If the lenders are out of reach and a sync hears of that, the line is left as it is.
    fn keep(&mut self, id: LineId) {
        let since_ns = sys::now_ns();
        let (mut wait, mut refused_since, began) = (SpinWait::default(), None, Instant::now());
        loop {
            self.finish_copies();
            let line = self.lines.line(id);
            if !line.lacks_copy() {
                return;
            }
            let (place, epoch) = (line.can_be_copied().then(|| line.place()), line.machine().epoch);
            drop(line);
            let Some(place) = place else {
                self.lanes.help_writes(&mut wait);
                continue;
            };
            match self.take_spot() {
                Ok(to) => {
                    self.begin(Copying { id, from: (place.slab, place.offset), to, epoch, since_ns: Some(since_ns) });
                    return self.look_ahead(id);
                }
                Err(refused)
                    if is_outage(&refused)
                        && sys::now_ns() - since_ns >= OUTAGE_NS
                        && self.failures.report(&refused, since_ns) =>
                {
                    return;
                }
                Err(refused) if is_outage(&refused) && self.may_await_lenders(&refused, began) => {
                    std::thread::sleep(RETRY_PAUSE);
                }
                Err(refused) if refused_since.get_or_insert_with(Instant::now).elapsed() >= self.patience(&refused) => {
                    if is_outage(&refused) {
                        self.config
                            .end_with(EXIT_UNREACHABLE, format_args!("far memory cannot be written twice: {refused}"));
                    }
                    if !(self.config.forks.rescue_snapshots)() {
                        self.give_up(refused);
                    }
                    return;
                }
                Err(_) => {
                    std::thread::sleep(RETRY_PAUSE);
                    self.sweep_if_due();
                }
            }
        }
    }

    /// With one host left, a write waits for a second as it would without a child, however full that host is.
    fn may_await_lenders(&self, refused: &Refused, began: Instant) -> bool {
        (refused.answering_hosts == 1 && self.store.awaits_second_host())
            || began.elapsed() < self.store.unreachable_timeout()
    }

    /// Lists the lines after `id`, if those before it have been kept.
    fn look_ahead(&mut self, id: LineId) {
        let kept = self.lines.keeper_work.with_history.lock();
        let is_kept = |&index: &usize| kept.contains(&LineId::new(index)) || self.is_being_copied(LineId::new(index));
        let behind = (0..id.index()).rev().take(4 * MAX_LINES_AHEAD).take_while(is_kept).count();
        drop(kept);
        // The lines of several sweeps go in by turns.
        for (distance, next) in
            (1..=behind / 4).filter_map(|lines| LineId::of(id.start() + lines * LINE_BYTES)).enumerate()
        {
            if !self.ahead.contains(&next) {
                self.ahead.insert(self.ahead.len().min(distance * MAX_COPIERS), next);
            }
        }
    }

    /// Begins a copy that nobody has asked for yet, if that takes no waiting and no further room on the lenders.
    fn keep_ahead(&mut self, id: LineId) {
        if let Some(line) = self.lines.line_if_ever_committed(id)
            && line.lacks_copy()
            && line.is_at_rest()
            && !self.is_being_copied(id)
            && let Some(to) = self.free.pop()
        {
            let (place, epoch) = (line.place(), line.machine().epoch);
            self.begin(Copying { id, from: (place.slab, place.offset), to, epoch, since_ns: None });
        }
    }

    fn begin(&mut self, copying: Copying) {
        let copier = self.idle.pop().expect("the keeper takes a line only while a copier is idle");
        copier.begin(copying.from, (copying.to.shelf.slab, copying.to.offset));
        self.busy.push((copier, copying));
    }

    fn finish_copies(&mut self) {
        while let Some((index, outcome)) = self.busy.iter().enumerate().find_map(|(at, it)| Some((at, it.0.poll()?))) {
            let (copier, copying) = self.busy.swap_remove(index);
            self.idle.push(copier);
            if let Some(unused) = self.finish(copying, outcome) {
                self.free.push(unused);
                // Its shelf may have outlived the last snapshot only for this copy.
                self.lines.keeper_work.ask_for_sweep();
            }
        }
    }

    /// Makes the copy a version of its line, or gives its spot back.
    fn finish(
        &self,
        Copying { id, from, to, epoch, since_ns }: Copying,
        outcome: Result<(), Unreachable>,
    ) -> Option<Spot> {
        if let Err(error) = outcome {
            if since_ns.is_some_and(|since_ns| !self.failures.report(&error, since_ns)) {
                self.config.end_job(&error);
            }
            return Some(to);
        }
        // A fork that has listed the old place must have told of it first.
        let (_thawed, mut line) = (self.lines.forks.keep_thawed(), self.lines.line(id));
        if line.machine().epoch != epoch {
            return Some(to);
        }
        let [old, new] = [from, (to.shelf.slab, to.offset)].map(|place| line.stored_at(place, &self.store));
        (self.config.forks.redirect_snapshots)(old, new);
        line.add_version(Some(to));
        None
    }

    fn take_spot(&mut self) -> Result<Spot, Refused> {
        if self.free.is_empty() {
            let lines = (self.lines.keeper_work.with_history.lock().len() / 4).clamp(1, MAX_SHELF_LINES);
            self.add_shelves(lines).or_else(|refused| if lines > 1 { self.add_shelves(1) } else { Err(refused) })?;
        }
        Ok(self.free.pop().expect("a shelf has a spot"))
    }

    /// The shelves lie on different lenders, and are filled in turns. One pair would bound all the copiers together.
    fn add_shelves(&mut self, lines: usize) -> Result<(), Refused> {
        let most_lines_each = (self.lines.keeper_work.with_history.lock().len() / SHELF_DIVISOR).max(1);
        let count = lines.min(self.idle.len() + self.busy.len()).max(lines.div_ceil(most_lines_each));
        let slabs = self.store.reserve(&vec![(lines / count * LINE_BYTES) as u64; count], &mut self.placement)?;
        let shelves = Vec::from_iter(
            slabs.into_iter().map(|it| Shelf::new(it, Origin::Reserved, &self.store, &self.lines.keeper_work)),
        );
        for offset in (0..lines / count).map(|line| narrow(line * LINE_BYTES)) {
            self.free.extend(shelves.iter().map(|shelf| Spot { shelf: Arc::clone(shelf), offset }));
        }
        Ok(())
    }
}
