//! A worker *adopts* the inherited lines in which it has many pages of its own, so that its cache can evict them.
//!
//! The program cannot tell. For its calls on such lines they are [given back](around), and the kernel does what it asks.

use std::collections::BTreeMap;
use std::ffi::c_int;
use std::ops::Range;
use std::sync::mpsc;
use std::time::{Duration, Instant};

use farside_abi::{FAR_BASE, LINE_BYTES, PAGE_BYTES};
use farside_cache::{Adoption, AllocError, Change, SyncError};
use farside_gate::{Call, Verdict};
use farside_shelter::PerProcess;
use libc::{PROT_READ, PROT_WRITE};
use rangemap::{RangeMap, RangeSet};
use rustix_futex_sync::Mutex;

use super::forked::{self, kernel};
use crate::fork;
use crate::job::{self, JOB, Job};
use crate::state::mode::Mode;
use crate::state::{spared, withheld};

/// A worker keeps this much of its own pages in inherited lines, or half as much as its cache may hold if that is more.
const LEAST_KEPT_BYTES: usize = 8 << 20;
/// How often the process's size is looked at. Its pages are counted when that has grown, and otherwise after a pause.
const TICK: Duration = Duration::from_millis(5);
const SHORTEST_PAUSE: Duration = Duration::from_millis(100);
/// The pause is this many times as long as the count.
const PAUSE_FACTOR: u32 = 20;
const PAUSE_AFTER_REFUSAL: Duration = Duration::from_secs(5);
/// How long a sync that lacks room goes on trying. What this worker and the others adopt meanwhile frees old bytes.
const ROOM_TIME: Duration = Duration::from_secs(10);
/// Each run of adopted lines takes two of the 65,530 mappings that Linux allows by default.
const MAX_RUNS: usize = 4096;
const READ_WRITE: c_int = PROT_READ | PROT_WRITE;

static STATE: PerProcess<Mutex<State>> = PerProcess::empty();

/// It is locked before the turn to fork is taken.
struct State {
    job: &'static Job,
    adoption: Adoption,
    /// The lines that the cache serves now.
    adopted: RangeSet<usize>,
    /// Those of them that have not been seen whole on the lenders. Until then the snapshot keeps them, as a sync may have relied on it.
    unsaved: RangeSet<usize>,
    /// Those that could not be taken. A call on one may change that.
    unfit: RangeSet<usize>,
    /// The pages of adopted lines that the program has unmapped. The cache fences them off until their lines are given back.
    holes: RangeSet<usize>,
    /// How many syncs are under way.
    syncs: usize,
    /// Has the thread that adopts make a pass at once. It then drops what it was sent.
    requests: mpsc::Sender<mpsc::Sender<()>>,
}

fn state() -> Option<&'static Mutex<State>> {
    STATE.get().filter(|_| Mode::get() == Mode::Far)
}

fn lines_around(start: usize, bytes: usize) -> Range<usize> {
    start - start % LINE_BYTES..start.saturating_add(bytes).min(farside_abi::FAR_RANGE.end).next_multiple_of(LINE_BYTES)
}

fn lines_inside(pages: &Range<usize>) -> Range<usize> {
    pages.start.next_multiple_of(LINE_BYTES)..pages.end - pages.end % LINE_BYTES
}

/// Makes inherited pages local for good. The error is an `errno`.
pub(crate) fn keep_local(pages: &Range<usize>) -> Result<(), c_int> {
    spared::add(pages.start, pages.len());
    state().map_or(Ok(()), |state| state.lock().give_back(lines_around(pages.start, pages.len())))
}

/// Call it when a forked child has become a worker.
pub(crate) fn start(job: &'static Job) -> std::io::Result<()> {
    let (adoption, (adopted, unsaved, unfit, holes)) =
        (Adoption::new(job.cache.space, &job.cache.protection), Default::default());
    let (requests, requested) = mpsc::channel();
    let state =
        STATE.get_or_init(|| Mutex::new(State { job, adoption, adopted, unsaved, unfit, holes, syncs: 0, requests }));
    let (mut least_bytes, mut due, mut refused_until) = (0, Instant::now(), Instant::now());
    let watch = move || {
        loop {
            let request = requested.recv_timeout(TICK).ok();
            if request.is_none() && Instant::now() < refused_until {
                state.lock().report_saved_lines();
                continue;
            }
            let bytes = job.cache.usage().other_bytes;
            least_bytes = bytes.min(least_bytes);
            if request.is_some() || bytes >= least_bytes + LINE_BYTES || Instant::now() >= due {
                match adopt_surplus(state) {
                    Ok(pause) => (least_bytes, due) = (bytes, Instant::now() + pause),
                    Err(_) => refused_until = Instant::now() + PAUSE_AFTER_REFUSAL,
                }
            }
        }
    };
    std::thread::Builder::new().name("farside-adopter".into()).spawn(watch).map(drop)
}

/// Returns the pause that is to follow.
fn adopt_surplus(state: &Mutex<State>) -> Result<Duration, AllocError> {
    loop {
        let (start, mut state) = (Instant::now(), state.lock());
        state.report_saved_lines();
        let surplus = state.surplus();
        if surplus.is_empty() || !job::wake_for_adoption(state.job, fork::is_served()) {
            return Ok(SHORTEST_PAUSE.max(PAUSE_FACTOR * start.elapsed()).min(PAUSE_AFTER_REFUSAL));
        }
        state.adopt(surplus)?;
    }
}

/// Runs a sync, which is given the inherited addresses that the cache does not serve. No line is adopted meanwhile.
pub(crate) fn during_sync(
    inherited: Range<usize>,
    sync: impl Fn(Vec<Range<usize>>) -> Result<(), SyncError>,
) -> Result<(), SyncError> {
    let Some(state) = state() else { return sync(vec![inherited]) };
    let mut refused_since = None;
    loop {
        // What the sync copied of the surplus would take room beside the snapshot, and then a third time to be adopted.
        let (request, done) = mpsc::channel();
        let _ = state.lock().requests.send(request);
        let _ = done.recv();

        state.lock().syncs += 1;
        let unserved = state.lock().adopted.gaps(&inherited).collect();
        let result = sync(unserved);
        state.lock().syncs -= 1;
        let may_get_room = matches!(result, Err(SyncError::Refused(_))) && fork::is_served();
        if !may_get_room || refused_since.get_or_insert_with(Instant::now).elapsed() >= ROOM_TIME {
            return result;
        }
        std::thread::sleep(SHORTEST_PAUSE);
    }
}

/// The inherited pages that a call makes writable, if it maps them anew, or if they were only reserved at the fork.
fn opened_by(call: &Call) -> Option<Range<usize>> {
    let may_open = matches!(call.number, libc::SYS_mmap | libc::SYS_mprotect) && call.int(2) == READ_WRITE;
    let effect = may_open.then(|| Effect::of(call)).filter(|&effect| effect != Effect::Other)?;
    let pages = super::far::pages(call.arguments[0], call.arguments[1]).ok()?;
    let ancestors = || std::iter::successors(JOB.get(), |job| job.older).skip(usize::from(Mode::get() == Mode::Far));
    let was_committed = |line| ancestors().any(|job| job.cache.object_at(line).is_some());
    (effect == Effect::Empties || !lines_inside(&pages).step_by(LINE_BYTES).any(was_committed)).then_some(pages)
}

/// Call it on the program's thread before each call. What a child opens of inherited memory counts as an allocation.
pub(crate) fn expect(call: &Call) {
    opened_by(call).map(|pages| job::is_for_far_memory(lines_inside(&pages).len()));
}

/// Decides a call. If it may change inherited lines, they are the kernel's until it has been made.
pub(super) fn around(call: &Call, decide: impl FnOnce() -> Verdict) -> Verdict {
    if Mode::get() == Mode::Forked && forked::is_inherited(call.arguments[0]) && Effect::of(call) == Effect::Lasts {
        spared::add(call.arguments[0], call.arguments[1]);
    }
    let (Some(state), Some(job)) = (state(), JOB.get()) else { return decide() };
    let named = forked::ranges_named_by(call).into_iter().flatten().map(|(start, bytes)| lines_around(start, bytes));
    let inherited = named.map(|lines| lines.start.max(FAR_BASE)..lines.end.min(job.cache.addresses().start));
    let inherited: Vec<_> = inherited.filter(|lines| !lines.is_empty()).collect();
    if inherited.is_empty() {
        return decide();
    }
    let (mut state, effect, [address, bytes, ..]) = (state.lock(), Effect::of(call), call.arguments);
    // These calls leave the lines with the cache, so the kernel would not find the hole.
    if matches!(effect, Effect::None | Effect::Hint) && bytes > 0 && state.holes.overlaps(&(address..address + bytes)) {
        return Verdict::Return(Err(libc::ENOMEM));
    }
    // A refusal must leave the old bytes alone, so the room is found before any is discarded.
    let mut blank = opened_by(call).map(|pages| lines_inside(&pages)).filter(|lines| state.is_blank(lines, effect));
    if let Some((lines, Err(why))) = blank.as_ref().map(|lines| (lines, state.adoption.reserve(lines))) {
        job::report_refusal(lines.len(), &crate::state::backing::exhausted(why));
        return Verdict::Return(Err(libc::ENOMEM));
    }
    for lines in inherited {
        match effect {
            Effect::Hint if state.adopted.overlaps(&lines) => return Verdict::Return(Ok(0)),
            Effect::Lasts => spared::add(lines.start, lines.len()),
            Effect::Empties => {
                let dead = |run: &Range<usize>| run.start.max(address)..run.end.min(address + bytes);
                state.adopted.overlapping(&lines).for_each(|run| job.cache.space.discard(dead(run)));
            }
            _ => {}
        }
        state.unfit.remove(lines.clone());
        if let Some(Err(error)) = (effect != Effect::None).then(|| state.give_back(lines)) {
            let only_empties =
                effect == Effect::Empties && (call.number != libc::SYS_mmap || call.int(2) == READ_WRITE);
            return Verdict::Return(if only_empties { state.empty_in_place(call) } else { Err(error) });
        }
    }
    if effect != Effect::Empties {
        blank.take().into_iter().for_each(|lines| state.take_blank(lines, true));
    }
    let result = match decide() {
        Verdict::Proceed => kernel(call.number, &call.arguments),
        Verdict::Return(result) => result,
    };
    Verdict::Return(result.inspect(|_| blank.into_iter().for_each(|lines| state.take_blank(lines, false))))
}

/// What a call does to adopted lines.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Effect {
    None,
    /// It would only tell the kernel how to page them.
    Hint,
    /// Their bytes are dead.
    Empties,
    /// It gives them an attribute that the list of mappings does not show.
    Lasts,
    Other,
}

impl Effect {
    fn of(call: &Call) -> Self {
        let is_valid = super::far::pages(call.arguments[0], call.arguments[1]).is_ok()
            && forked::concerns_inherited_memory(call) == Some(false);
        let is_anonymous = call.int(3) & !libc::MAP_NORESERVE
            == libc::MAP_PRIVATE | libc::MAP_ANONYMOUS | libc::MAP_FIXED
            && call.arguments[5].is_multiple_of(PAGE_BYTES);
        match (call.number, call.int(2)) {
            (libc::SYS_mlock | libc::SYS_mlock2 | libc::SYS_pkey_mprotect | libc::SYS_mseal, _) => Self::Lasts,
            _ if !is_valid => Self::Other,
            (libc::SYS_mmap, _) if is_anonymous => Self::Empties,
            (libc::SYS_munmap, _) => Self::Empties,
            (libc::SYS_mprotect, READ_WRITE) | (libc::SYS_munlock, _) => Self::None,
            (libc::SYS_mbind, _) => Self::Hint,
            (libc::SYS_madvise, advice) => match advice {
                libc::MADV_DONTNEED | libc::MADV_DONTNEED_LOCKED | libc::MADV_FREE => Self::Empties,
                libc::MADV_NORMAL..=libc::MADV_WILLNEED | libc::MADV_MERGEABLE..=libc::MADV_NOHUGEPAGE => Self::Hint,
                libc::MADV_COLD | libc::MADV_PAGEOUT | libc::MADV_COLLAPSE => Self::Hint,
                libc::MADV_DONTFORK | libc::MADV_DOFORK | libc::MADV_DONTDUMP | libc::MADV_DODUMP => Self::None,
                libc::MADV_POPULATE_READ | libc::MADV_POPULATE_WRITE => Self::None,
                _ => Self::Lasts,
            },
            _ => Self::Other,
        }
    }
}

impl State {
    /// The lines that have to be adopted so that few enough pages are left, in order. The fullest are chosen.
    fn surplus(&self) -> Vec<usize> {
        let (cache, mut lines) = (self.job.cache, Vec::new());
        for unadopted in self.adopted.gaps(&(FAR_BASE..cache.addresses().start)).filter(|_| self.syncs == 0) {
            cache.lines.visit_unshared(&unadopted, |line, bytes| {
                if !self.unfit.contains(&line) && self.may_take(line) {
                    lines.push((line, bytes));
                }
            });
        }
        lines.sort_by_key(|&(_, bytes)| bytes);
        let mut room_bytes =
            Some(LEAST_KEPT_BYTES.max(cache.budget_bytes() / 2 * usize::from(self.job.place.is_far())));
        let mut fits = |bytes| (room_bytes = room_bytes.and_then(|it| it.checked_sub(bytes)), room_bytes).1.is_some();
        lines.into_iter().filter(|&(_, bytes)| !fits(bytes)).collect::<BTreeMap<_, _>>().into_keys().collect()
    }

    /// Lets the lenders drop their other copies of the adopted lines that have reached them.
    fn report_saved_lines(&mut self) {
        let starts =
            self.unsaved.iter().filter(|_| self.syncs == 0).flat_map(|lines| lines.clone().step_by(LINE_BYTES));
        let saved = starts.filter(|&start| self.job.cache.settle_adopted_line(start));
        for lines in RangeSet::from_iter(saved.map(|start| start..start + LINE_BYTES)) {
            self.unsaved.remove(lines.clone());
            fork::report_saved(lines);
        }
    }

    fn adopt(&mut self, lines: Vec<usize>) -> Result<(), AllocError> {
        let mappings = farside_shelter::privately(forked::private_mappings).unwrap_or_default();
        for line in lines.into_iter().map(|start| start..start + LINE_BYTES) {
            let kinds = || mappings.overlapping(&line).map(|(_, kind)| kind);
            let is_plain = mappings.gaps(&line).next().is_none() && kinds().all(|it| it.protection == READ_WRITE);
            let has_room = self.adopted.len() < MAX_RUNS || self.adopted.overlaps(&(line.start - 1..line.end + 1));
            if is_plain && has_room {
                self.adoption.reserve(&line)?;
                // Whoever spares it from now on finds it committed, and takes a wire.
                if !spared::contains(line.start) && self.take(&line, kinds().all(|it| !it.is_window)) {
                    self.unsaved.insert(line.clone());
                    self.adopted.insert(line);
                    continue;
                }
            }
            self.unfit.insert(line);
        }
        Ok(())
    }

    fn take(&mut self, line: &Range<usize>, is_anonymous: bool) -> bool {
        kernel(libc::SYS_madvise, &[line.start, line.len(), libc::MADV_POPULATE_WRITE as usize]).is_ok()
            && fork::without_forks(|| {
                fork::leave_snapshots(line, || self.adoption.take(line.start, is_anonymous, super::pins::is_unpinned))
                    .is_ok()
            })
    }

    /// Whether `lines`, which are about to be opened, can be adopted at once as zeros.
    fn is_blank(&self, lines: &Range<usize>, effect: Effect) -> bool {
        let is_untouched = || {
            let mut starts = lines.clone().step_by(LINE_BYTES);
            let is_reserved = |all: RangeMap<_, forked::Kind>| {
                all.gaps(lines).next().is_none() && all.overlapping(lines).all(|it| it.1.protection == libc::PROT_NONE)
            };
            !self.adopted.overlaps(lines)
                && starts.all(|line| self.may_take(line) && self.job.cache.lines.present_pages(line).is_empty())
                && farside_shelter::privately(forked::private_mappings).is_ok_and(is_reserved)
        };
        !lines.is_empty() && job::wake_for_adoption(self.job, false) && (effect == Effect::Empties || is_untouched())
    }

    fn take_blank(&mut self, lines: Range<usize>, maps_anew: bool) {
        let flags = libc::MAP_PRIVATE | libc::MAP_ANONYMOUS | libc::MAP_FIXED | libc::MAP_NORESERVE;
        let anew = [lines.start, lines.len(), READ_WRITE as usize, flags.cast_unsigned() as usize];
        let is_new = || !maps_anew || kernel(libc::SYS_mmap, &anew).is_ok();
        if fork::without_forks(|| is_new() && self.adoption.take_blank(&lines).is_ok()) {
            self.adopted.insert(lines);
        }
    }

    /// What an ancestor had to keep local may have an attribute that this process has inherited.
    fn may_take(&self, line: usize) -> bool {
        let had_to_stay = |job: &Job| {
            job.cache.restrictions.has_any(&(line..line + LINE_BYTES), |it| it.stays_local() || it.is_guard)
        };
        !spared::contains(line) && !std::iter::successors(self.job.older, |job| job.older).any(had_to_stay)
    }

    /// Discards, unmaps or renews pages although a line cannot be given back, as the kernel uses a page of it.
    fn empty_in_place(&mut self, call: &Call) -> Result<usize, c_int> {
        let pages = super::far::pages(call.arguments[0], call.arguments[1])?;
        let had_hole = self.holes.overlaps(&pages);
        for run in parts_within(&self.adopted, &pages) {
            if call.number == libc::SYS_mmap {
                self.fill_holes(&run)?;
            }
            for mapped in self.holes.gaps(&run).collect::<Vec<_>>() {
                super::far::heap().backing().give_up(mapped.clone());
                if call.number == libc::SYS_munmap {
                    self.make_hole(mapped)?;
                }
            }
            if call.number != libc::SYS_madvise {
                withheld::forget(&run);
            }
        }
        for rest in self.adopted.gaps(&pages) {
            let mut part = Call::new(call.number, &call.arguments);
            part.arguments[..2].copy_from_slice(&[rest.start, rest.len()]);
            match forked::serve(&part) {
                Verdict::Proceed => kernel(part.number, &part.arguments)?,
                Verdict::Return(result) => result?,
            };
        }
        match call.number {
            libc::SYS_mmap => Ok(pages.start),
            libc::SYS_madvise if had_hole => Err(libc::ENOMEM),
            _ => Ok(0),
        }
    }

    fn make_hole(&mut self, pages: Range<usize>) -> Result<(), c_int> {
        super::far::change(pages.clone(), Change::Unmap)?;
        withheld::set_hole(pages.clone(), true);
        self.holes.insert(pages);
        Ok(())
    }

    /// Makes the holes in `range` plain pages.
    fn fill_holes(&mut self, range: &Range<usize>) -> Result<(), c_int> {
        for hole in parts_within(&self.holes, range) {
            super::far::change(hole.clone(), Change::Free)?;
            withheld::set_hole(hole.clone(), false);
            self.holes.remove(hole);
        }
        Ok(())
    }

    fn give_back(&mut self, lines: Range<usize>) -> Result<(), c_int> {
        for start in parts_within(&self.adopted, &lines).into_iter().flat_map(|run| run.step_by(LINE_BYTES)) {
            let line = start..start + LINE_BYTES;
            self.adoption.give_back(&line)?;
            // The line is the kernel's now, and so are its holes.
            for hole in parts_within(&self.holes, &line) {
                fork::between_forks(|| kernel(libc::SYS_munmap, &[hole.start, hole.len()]))?;
                self.adoption.forget_hole(&hole);
                withheld::set_hole(hole, false);
            }
            self.holes.remove(line.clone());
            self.adopted.remove(line.clone());
            self.unsaved.remove(line);
        }
        Ok(())
    }
}

fn parts_within(set: &RangeSet<usize>, range: &Range<usize>) -> Vec<Range<usize>> {
    set.overlapping(range).map(|run| run.start.max(range.start)..run.end.min(range.end)).collect()
}
