//! A [`Backing`] of mere addresses, which records what a real one would hold and checks how it is used.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use farside_abi::{FAR_BASE, FAR_RANGE, LINE_BYTES};
use rustix_futex_sync::Mutex;

use crate::{Allowances, Backing, Config, Exhausted, Heap, ObjectRequest, PAGE_BYTES, Purpose, Site};

pub(crate) const POOL: Range<usize> = FAR_BASE - (2 << 20)..FAR_BASE;

#[derive(Default)]
pub(crate) struct State {
    capacity_lines: usize,
    next: usize,
    pub(crate) objects: BTreeMap<usize, ObjectRequest>,
    /// The largest that each has been.
    reserved_bytes: BTreeMap<usize, usize>,
    pub(crate) committed: BTreeSet<usize>,
    /// The pages that hold anything but zeros.
    pub(crate) written: BTreeSet<usize>,
    pub(crate) touched_bytes: usize,
    words: BTreeMap<usize, u64>,
}

pub(crate) struct Fake(pub(crate) Mutex<State>, Allowances);

impl Fake {
    pub(crate) fn new(capacity_bytes: usize) -> Self {
        Self::with_bitmaps(capacity_bytes, 16 << 10)
    }

    pub(crate) fn with_bitmaps(capacity_bytes: usize, bitmap_bytes: usize) -> Self {
        let capacity_lines = capacity_bytes / LINE_BYTES;
        let allowances =
            Allowances { pool_bytes: POOL.len(), idle_bytes: LINE_BYTES, plot_bytes: 2 * LINE_BYTES, bitmap_bytes };
        Self(Mutex::new(State { capacity_lines, next: FAR_BASE + LINE_BYTES, ..State::default() }), allowances)
    }
}

pub(crate) fn heap(capacity_bytes: usize) -> Heap<Fake> {
    Heap::new(Config { pool: POOL, far: FAR_RANGE }, Fake::new(capacity_bytes)).unwrap()
}

fn touched(range: &Range<usize>, unit: usize) -> Range<usize> {
    range.start / unit..range.end.div_ceil(unit)
}

fn inside(range: &Range<usize>, unit: usize) -> Range<usize> {
    range.start.div_ceil(unit)..range.end / unit
}

impl State {
    /// Acts as a program that fills `range`.
    pub(crate) fn write(&mut self, range: Range<usize>) {
        assert!(POOL.contains(&range.start) || touched(&range, LINE_BYTES).all(|line| self.committed.contains(&line)));
        self.written.extend(touched(&range, PAGE_BYTES));
    }

    /// Whether every page wholly inside `range` is as `write` left it, or else whether none is.
    pub(crate) fn is_all(&self, range: Range<usize>, written: bool) -> bool {
        inside(&range, PAGE_BYTES).all(|page| self.written.contains(&page) == written)
    }

    fn commit(&mut self, range: Range<usize>) -> Result<(), Exhausted> {
        let new: Vec<_> = touched(&range, LINE_BYTES).filter(|line| !self.committed.contains(line)).collect();
        if self.committed.len() + new.len() > self.capacity_lines {
            return Err(Exhausted::Lenders("full".into()));
        }
        self.committed.extend(new);
        Ok(())
    }

    fn discard(&mut self, range: &Range<usize>) {
        let lines = inside(range, LINE_BYTES);
        self.written.retain(|page| !lines.contains(&(page * PAGE_BYTES / LINE_BYTES)));
    }

    fn decommit(&mut self, range: Range<usize>) {
        self.discard(&range);
        self.committed.retain(|line| !inside(&range, LINE_BYTES).contains(line));
    }

    fn range(&self, object: usize) -> Range<usize> {
        object..object + self.objects[&object].bytes.next_multiple_of(LINE_BYTES)
    }
}

impl Backing for Fake {
    fn allowances(&self) -> Allowances {
        self.1
    }

    fn create(&self, request: ObjectRequest) -> Result<usize, Exhausted> {
        let mut state = self.0.lock();
        let start = state.next.next_multiple_of(request.align_bytes);
        if request.purpose == Purpose::Block {
            state.commit(start..start + request.bytes)?;
        }
        // Room for `resize`, which then never moves.
        state.next = start + request.bytes.next_multiple_of(LINE_BYTES) + (1 << 30);
        state.objects.insert(start, request);
        state.reserved_bytes.insert(start, request.bytes);
        Ok(start)
    }

    fn create_at(&self, _lines: Range<usize>, _site: Site) -> bool {
        false
    }

    fn destroy(&self, object: usize) {
        let mut state = self.0.lock();
        let range = state.range(object);
        state.decommit(range);
        state.objects.remove(&object);
    }

    fn resize(&self, object: usize, bytes: usize, _may_move: bool) -> Result<usize, Exhausted> {
        let mut state = self.0.lock();
        let old = state.range(object);
        state.commit(old.end..object + bytes)?;
        state.decommit(object + bytes..old.end);
        state.objects.get_mut(&object).unwrap().bytes = bytes;
        state.reserved_bytes.entry(object).and_modify(|most| *most = bytes.max(*most));
        Ok(object)
    }

    fn transfer(&self, from: usize, lines: Range<usize>, to: usize, target: usize) -> Result<(), Exhausted> {
        let (mut state, new) = (self.0.lock(), target..target + lines.len());
        assert!(from <= lines.start && lines.end <= state.range(from).end);
        assert!(to <= target && new.end <= state.range(to).end);
        assert!(touched(&lines, LINE_BYTES).all(|line| state.committed.contains(&line)));
        assert!(touched(&new, LINE_BYTES).all(|line| !state.committed.contains(&line)));
        let written = Vec::from_iter(state.written.range(touched(&lines, PAGE_BYTES)).copied());
        state.decommit(lines.clone());
        state.commit(new)?;
        state.written.extend(written.into_iter().map(|page| page - lines.start / PAGE_BYTES + target / PAGE_BYTES));
        Ok(())
    }

    fn reserved_bytes(&self, object: usize) -> usize {
        self.0.lock().reserved_bytes[&object]
    }

    fn commit(&self, object: usize, range: Range<usize>) -> Result<(), Exhausted> {
        let mut state = self.0.lock();
        assert!(object <= range.start && range.end <= state.range(object).end);
        state.commit(range)
    }

    fn decommit(&self, object: usize, range: Range<usize>) {
        let mut state = self.0.lock();
        assert!(object <= range.start && range.end <= state.range(object).end);
        state.decommit(range);
    }

    fn committed_bytes(&self) -> usize {
        self.0.lock().committed.len() * LINE_BYTES
    }

    fn discard(&self, range: Range<usize>) {
        self.0.lock().discard(&range);
    }

    fn zero(&self, range: Range<usize>) {
        let mut state = self.0.lock();
        state.touched_bytes += range.len();
        for page in inside(&range, PAGE_BYTES) {
            state.written.remove(&page);
        }
    }

    fn copy(&self, from: Range<usize>, to: usize) {
        let mut state = self.0.lock();
        state.touched_bytes += from.len();
        state.write(to..to + from.len());
    }

    fn with_words<T>(&self, range: Range<usize>, work: impl FnOnce(&mut [u64]) -> T) -> T {
        let (mut state, addresses) = (self.0.lock(), range.clone().step_by(size_of::<u64>()));
        state.write(range);
        let mut words: Vec<_> = addresses.clone().map(|address| state.words.remove(&address).unwrap_or(0)).collect();
        let result = work(&mut words);
        state.words.extend(addresses.zip(words));
        result
    }

    fn expect_metadata(&self, _bytes: usize) {}
}
