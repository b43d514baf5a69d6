//! One job's worth of threads that sweep a far table through the cache, for `bench/fleet`. Every word that they read is checked.
//!
//! `sweepers NUMBER THREADS LINES credits|nothing` has a table of so many lines and a budget of half that, and switches off
//! the defence named. Its first line of input is `farside status --json`, and each further line a [`Load`]. It answers each
//! with a line of JSON.
//!
//! The threads give the hints that a tile does, but set no limit of their own on how far ahead they ask. Each also holds
//! a line that it keeps writing to. They touch no line that they do not hold, so a fault means that one was pushed out.

mod cluster;

use std::collections::VecDeque;
use std::io::stdin;
use std::sync::Mutex;
use std::time::{Duration, Instant};

use farside_abi::LINE_BYTES;
use farside_cache::{Cache, Class, Config, Hold, Intent, Object, ObjectSpec, Op, PAGE_BYTES, Reservation, Stats};
use serde::Deserialize;
use serde_json::json;
use zerocopy::IntoBytes;

const WORD_BYTES: usize = 8;

#[derive(Deserialize)]
struct Load {
    seconds: u64,
    /// The lines that each thread wants on their way.
    depth: usize,
    /// One more thread reads so many bytes at random, as a fault would, and then pauses. A power of two.
    read_bytes: usize,
    demand_gap_ms: u64,
}

struct Table {
    cache: &'static Cache,
    number: u64,
    object: Object,
    /// The offset of the first line that no thread has taken. It goes round and round.
    next: Mutex<usize>,
}

/// # Safety
///
/// The line is committed, and nobody else writes to it, nor reads it if the caller does.
unsafe fn words_in<'a>(line: usize) -> &'a mut [u64] {
    // SAFETY: the caller's.
    unsafe { std::slice::from_raw_parts_mut(line as *mut u64, LINE_BYTES / WORD_BYTES) }
}

fn hold(cache: &Cache, line: usize, intent: Intent) -> Hold {
    let hold = cache.pager.hold(line);
    cache.pager.require(line, intent);
    hold
}

impl Table {
    fn words(&self, address: usize) -> impl Iterator<Item = u64> {
        (self.number << 48 | (address / WORD_BYTES) as u64..).map(|word| word.wrapping_mul(0x9e37_79b9_7f4a_7c15))
    }

    fn check(&self, address: usize, words: &[u64]) {
        assert!(words.iter().zip(self.words(address)).all(|(&a, b)| a == b), "WRONG DATA");
    }

    fn fill(&self, line: usize) {
        let hold = hold(self.cache, line, Intent::Write);
        // SAFETY: one thread fills each line.
        unsafe { words_in(line) }.iter_mut().zip(self.words(line)).for_each(|(word, value)| *word = value);
        drop(hold);
        self.cache.pager.retire(line);
    }

    /// Takes the next line, if `claim` makes something of it.
    fn take<T>(&self, claim: impl FnOnce(usize) -> Option<T>) -> Option<(usize, T)> {
        let mut next = self.next.lock().unwrap();
        let line = self.object.range().start + *next;
        let claimed = claim(line)?;
        *next = (*next + LINE_BYTES) % self.object.range().len();
        Some((line, claimed))
    }

    fn take_ahead(&self) -> Option<(usize, Reservation)> {
        self.take(|line| Some(self.cache.pager.reserve(line)).filter(|_| self.cache.pager.prefetch(line, Intent::Read)))
    }

    /// Returns the bytes that it read in each second. When the time is up it goes on to the end of what it has taken.
    fn sweep(&self, own: &mut [u64], load: &Load, started_at: Instant) -> Vec<usize> {
        let mut bytes_by_second: Vec<usize> = (0..load.seconds).map(|_| 0).collect();
        let is_on = || started_at.elapsed().as_secs() < load.seconds;
        let mut ahead = VecDeque::new();
        while let Some((line, _booking)) =
            ahead.pop_front().or_else(|| self.take(|line| is_on().then(|| self.cache.pager.reserve(line))))
        {
            let wanted = if is_on() { load.depth - ahead.len() } else { 0 };
            ahead.extend(std::iter::from_fn(|| self.take_ahead()).take(wanted));
            let hold = hold(self.cache, line, Intent::Read);
            // SAFETY: the table is committed, and only read by now.
            self.check(line, unsafe { std::slice::from_raw_parts(line as *const u64, LINE_BYTES / WORD_BYTES) });
            drop(hold);
            self.cache.pager.retire(line);

            let steps = own[0];
            for page in own.chunks_mut(PAGE_BYTES / WORD_BYTES) {
                assert_eq!(std::mem::replace(&mut page[0], steps + 1), steps, "WRONG DATA");
            }
            if let Some(bytes) = bytes_by_second.get_mut(usize::try_from(started_at.elapsed().as_secs()).unwrap()) {
                *bytes += LINE_BYTES;
            }
        }
        bytes_by_second
    }

    /// Returns how long each read took.
    fn read_pages(&self, load: &Load, started_at: Instant) -> Vec<f64> {
        let (mut pages, mut seconds) = (vec![0u64; load.read_bytes / WORD_BYTES], Vec::new());
        let mut rng = fastrand::Rng::with_seed(self.number);
        while started_at.elapsed().as_secs() < load.seconds {
            let (address, began) = (rng.usize(self.object.range()) & !(load.read_bytes - 1), Instant::now());
            let (slab, offset) = self.cache.place(address).unwrap();
            // SAFETY: the pages are left alone until the read is done.
            unsafe { self.cache.lane().read(slab, Class::Demand, Op::Read { offset, into: pages.as_mut_bytes() }) }
                .wait();
            seconds.push(began.elapsed().as_secs_f64());
            self.check(address, &pages);
            std::thread::sleep(Duration::from_millis(load.demand_gap_ms));
        }
        seconds
    }
}

fn main() {
    let arguments: Vec<String> = std::env::args().skip(1).collect();
    let [number, threads, lines, without] = arguments.try_into().expect("NUMBER THREADS LINES DEFENCE");
    let (number, threads, lines): (u64, usize, usize) =
        (number.parse().unwrap(), threads.parse().unwrap(), lines.parse().unwrap());
    let mut input = stdin().lines().map(Result::unwrap);
    let store = cluster::store(number, &without);
    store.set_members(cluster::members(&input.next().unwrap()));
    let cache = Cache::start(Config::new(lines / 2 * LINE_BYTES), store).unwrap();

    let allocate = |lines| cache.space.allocate(ObjectSpec::new(lines * LINE_BYTES)).unwrap();
    let table = &Table { cache, number, object: allocate(lines), next: Mutex::new(0) };
    std::thread::scope(|scope| {
        for thread in 0..threads {
            let lines = table.object.range().step_by(LINE_BYTES).skip(thread).step_by(threads);
            scope.spawn(|| lines.for_each(|line| table.fill(line)));
        }
    });
    cache.sync().unwrap();
    let own_lines = allocate(threads).range().step_by(LINE_BYTES);
    let _holds: Vec<Hold> = own_lines.clone().map(|line| hold(cache, line, Intent::Write)).collect();
    println!("{{}}");

    for line in input {
        let load: &Load = &serde_json::from_str(&line).unwrap();
        let (before, started_at) = (cache.stats(), Instant::now());
        let (bytes, demands): (Vec<_>, _) = std::thread::scope(|scope| {
            // SAFETY: each thread has a line of its own.
            let sweep = |own| scope.spawn(move || table.sweep(unsafe { words_in(own) }, load, started_at));
            let threads: Vec<_> = own_lines.clone().map(sweep).collect();
            let demands = table.read_pages(load, started_at);
            (threads.into_iter().map(|thread| thread.join().unwrap()).collect(), demands)
        });
        let after = cache.stats();
        let gain = |count: fn(&Stats) -> u64| count(&after) - count(&before);
        let answer = json!({
            "bytes_by_second": bytes,
            "demand_seconds": demands,
            "used_bytes": gain(|stats| stats.prefetch_used_bytes + stats.prefetch_late_bytes),
            "unused_bytes": gain(|stats| stats.prefetch_wasted_bytes),
            "pushed_out": gain(|stats| stats.faults),
        });
        println!("{answer}");
    }
}
