//! Replays a trace of `bench/paging-trace.c` through the paging policy, and prints what would cross the network.
//!
//!     cargo run --release -p farside-governor --example replay_paging -- TRACE CAPACITY_MIB
//!
//! The choices are the shipped ones. The cache around them is a sketch, in which every transfer completes at once.

use std::collections::{BTreeMap, HashMap};
use std::error::Error;

use farside_abi::{LINE_BYTES, PAGE_BYTES};
use farside_governor::line::LinePolicy;
use farside_governor::paging::ages::{Heat, Run, Runs};
use farside_governor::paging::extents::{Extents, Look, PAGE_WORDS};
use farside_governor::paging::fetch::{Direction, Habits, Miss, Repeats, next_piece, to_unprotect, worth_skipping};
use farside_governor::paging::ghosts::{Ghosts, Turnover};
use farside_governor::paging::victims::{Need, Part, QueueEntry, Queues, Rank};
use farside_governor::paging::{LINE_PAGES, PageSet};

/// The clock advances by this much for each page that is mapped.
const PAGE_NS: u64 = 4000;

#[derive(Default)]
struct Line {
    mapped: PageSet,
    dirty: PageSet,
    /// The pages that are not all zeros: as the program sees them, and on the lenders.
    used: PageSet,
    stored: PageSet,
    was_evicted: bool,
    whole_since_ns: Option<u64>,
    runs: Runs,
    extents: Extents,
    ghosts: Ghosts,
    policy: LinePolicy,
    entry: Option<QueueEntry>,
}

struct Memory {
    lines: Vec<Line>,
    queues: Queues<usize>,
    turnover: Turnover,
    repeats: Repeats,
    habits: HashMap<usize, Habits>,
    capacity_bytes: usize,
    now_ns: u64,
    lone_faults: u64,
    /// How often each thing has happened, and to how many bytes.
    counts: BTreeMap<&'static str, (usize, usize)>,
}

impl Memory {
    fn note(&mut self, index: usize, what: &'static str, bytes: usize) {
        let count = self.counts.entry(what).or_default();
        *count = (count.0 + 1, count.1 + bytes);
        let line = &mut self.lines[index];
        let (rank, runs) = match line.whole_since_ns {
            Some(since_ns) => (Rank::Ordinary, Run::whole(Heat::default(), since_ns)),
            None => (Rank::Split, line.runs.oldest()),
        };
        let (since_ns, bytes) = (self.now_ns, line.mapped.bytes());
        let entry =
            (bytes > 0).then_some(QueueEntry { rank, since_ns, bytes, writing_bytes: 0, spare_since_ns: None, runs });
        self.queues.update(index, std::mem::replace(&mut line.entry, entry), entry);
    }

    fn touch(&mut self, index: usize, page: usize, writes: bool, thread: usize) {
        if !self.lines[index].mapped.contains(page) {
            let pages = self.fetch(index, page, thread);
            if writes {
                self.lines[index].dirty = self.lines[index].dirty.with(&pages);
            }
            self.make_room();
        } else if writes && !self.lines[index].dirty.contains(page) {
            let line = &mut self.lines[index];
            let fetched = line.runs.iter().map(|(run, _)| run).find(|run| run.contains(&page));
            let run =
                to_unprotect(page, fetched.unwrap_or(0..LINE_PAGES), &line.dirty, &line.mapped.without(&line.dirty));
            line.dirty.insert(run.clone());
            line.runs.renew(&run.into(), self.now_ns);
            self.note(index, "first stores", 0);
        }
    }

    fn fetch(&mut self, index: usize, page: usize, thread: usize) -> PageSet {
        let behind = self.lines[..index].iter().rev().map(|line| line.mapped);
        let (outside, line) = (Direction::Up.history(behind, LINE_PAGES), &mut self.lines[index]);
        if !line.was_evicted {
            self.now_ns += PAGE_NS * LINE_PAGES as u64;
            (line.mapped, line.whole_since_ns) = (PageSet::ALL, Some(self.now_ns));
            self.note(index, "fresh lines", LINE_BYTES);
            return PageSet::ALL;
        }
        let zeros = worth_skipping(PageSet::ALL.without(&line.stored));
        let available = if zeros.contains(page) { zeros } else { PageSet::ALL.without(&zeros) }.without(&line.mapped);
        let (extent, heat) = (line.extents.from(page), line.ghosts.heat(page, &self.turnover));
        let miss = Miss {
            page,
            mapped: line.mapped,
            available,
            outside,
            extent,
            heat,
            is_local: false,
            capacity_pages: self.capacity_bytes / PAGE_BYTES,
        };
        let fetch = miss.fetch(self.habits.entry(thread).or_default(), &self.repeats, |lead| {
            self.lone_faults += 1;
            line.policy.is_dense_after(self.lone_faults, self.capacity_bytes / LINE_BYTES, lead)
        });
        let mut left = fetch.pages;
        while let Some(run) = next_piece(&left, page).runs().next() {
            self.now_ns += PAGE_NS * run.len() as u64;
            left = left.without(&run.clone().into());
            line.runs.push(run, heat, self.now_ns);
        }
        line.mapped = line.mapped.with(&fetch.pages);
        self.note(index, if zeros.contains(page) { "fills with zeros" } else { "reads" }, fetch.pages.bytes());
        fetch.pages
    }

    fn make_room(&mut self) {
        let free_bytes = |it: &Self| {
            it.capacity_bytes.wrapping_sub(it.queues.bytes(Rank::Ordinary) + it.queues.bytes(Rank::Split)).cast_signed()
        };
        while self.queues.is_reserve_low(self.capacity_bytes, free_bytes(self))
            && let Some(victim) = self.queues.victim(Need::Cleaning, self.capacity_bytes, self.now_ns)
        {
            let line = &mut self.lines[victim.line];
            let whole = line.whole_since_ns.take().map(|_| (0..LINE_PAGES, Heat::default()));
            let due = match victim.part {
                Part::Runs(heat) if whole.is_none() => line.runs.due(heat, self.now_ns),
                _ => PageSet::ALL,
            };
            for (run, heat) in line.runs.iter().chain(whole).filter(|(run, _)| due.contains(run.start)) {
                self.turnover.advance(run.len(), self.capacity_bytes / PAGE_BYTES);
                line.ghosts.note(run, heat, &self.turnover);
            }
            let written = line.dirty.within(&due);
            let sent = written.without(&worth_skipping(written.without(&line.used).without(&line.stored)));
            line.stored = line.stored.without(&written).with(&line.used.within(&written));
            (line.mapped, line.dirty, line.was_evicted) = (line.mapped.without(&due), line.dirty.without(&due), true);
            line.runs.keep(&line.mapped);
            self.note(victim.line, if sent.is_empty() { "drops" } else { "writes" }, sent.bytes());
        }
    }

    fn free(&mut self, index: usize, pages: PageSet) {
        let line = &mut self.lines[index];
        (line.used, line.stored) = (line.used.without(&pages), line.stored.without(&pages.without(&line.mapped)));
        if pages == PageSet::ALL {
            *line = Line { entry: line.entry, ..Line::default() };
        }
        self.note(index, "frees", pages.bytes());
    }
}

fn main() -> Result<(), Box<dyn Error>> {
    let [_, trace, mib] = &std::env::args().collect::<Vec<_>>()[..] else {
        return Err("usage: replay_paging TRACE CAPACITY_MIB".into());
    };
    let (trace, capacity_bytes) = (std::fs::read(trace)?, mib.parse::<usize>()? << 20);
    let (lines, queues, turnover, repeats, habits, now_ns, lone_faults, counts) = Default::default();
    let mut memory = Memory { lines, queues, turnover, repeats, habits, capacity_bytes, now_ns, lone_faults, counts };
    let mut words = trace.as_chunks().0.iter().copied().map(usize::from_le_bytes);
    while let Some(word) = words.next() {
        let (first, kind, argument) = (word & 0xffff_ffff, word >> 32 & 7, word >> 35);
        let (index, page, end) = (first / LINE_PAGES, first % LINE_PAGES, first + argument);
        memory.lines.resize_with(memory.lines.len().max(end / LINE_PAGES + 1), Line::default);
        match kind {
            0 | 1 => memory.touch(index, page, kind == 1, argument),
            2 => (index..end.div_ceil(LINE_PAGES)).for_each(|index| {
                let start = index * LINE_PAGES;
                memory.free(index, (first.saturating_sub(start)..LINE_PAGES.min(end - start)).into());
            }),
            3 => {
                let (line, one) = (&mut memory.lines[index], PageSet::from(page..page + 1));
                line.extents.note(page, Look::of(&[words.next().unwrap_or(0) as u64; PAGE_WORDS]));
                line.used = if argument == 0 { line.used.without(&one) } else { line.used.with(&one) };
            }
            _ => return Err("that is not a trace".into()),
        }
    }
    for (what, (count, bytes)) in memory.counts {
        println!("{count:9} {what:17}{:6.2} GB", bytes as f64 / 1e9);
    }
    Ok(())
}
