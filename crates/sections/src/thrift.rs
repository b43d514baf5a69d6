//! Whether a tile section is worth its whole lines: an account of the bytes that it fetches against those that it uses.
//!
//! Nothing tells us which bytes of a mapped line are used, unless a window is narrow. So while the account is not full,
//! a tile opens its windows a page at a time, and each page that the loop then asks for is paid in. A line that is
//! fetched is paid out. A section that runs dry leaves its accesses to faults for a while, as if it had no plan.
//!
//! The account belongs to the section and lasts for the whole job. Threads that share a sweep use what others have
//! fetched, and neither a new thread nor a new entry to the loop may make the same mistake afresh.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::atomic::{AtomicI64, AtomicU32, AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use farside_abi::{LINE_BYTES, Section};
use farside_cache::{PAGE_BYTES, PageSet};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;

/// The price of fetching a line, in pages used: a tile may fetch sixteen times what it uses.
const FETCH_PAGES: i64 = 32;
/// The same for a line that the thread has used lately. That is what thrashing looks like, so a quarter must be used.
const REFETCH_PAGES: i64 = 128;
/// The price of turning to a line, even a local one: that takes locks and system calls, and often a remap.
const VISIT_PAGES: i64 = 2;
/// A loop may use its lines through calls that have no windows. So much of its work counts as a page.
const WORK_A_PAGE: Duration = Duration::from_micros(8);
/// What an account starts with, and the most that it holds.
const FULL_PAGES: i64 = 16 * FETCH_PAGES;
/// How far it may be overdrawn for each thread, since all may fetch ahead before any has used a byte. After a pause a
/// section has only this.
const OVERDRAFT_PAGES: i64 = 3 * FETCH_PAGES;
const SHORTEST_PAUSE: Duration = Duration::from_millis(100);
/// A pause is this many times as long as it takes to waste another try.
const BACK_OFF: u32 = 16;
/// It doubles with each try that fails, up to this often, or a nest of many wrong tiles would always have one trying.
const MOST_DOUBLINGS: u32 = 6;
/// How many lines a thread remembers its use of.
const REMEMBERED_LINES: usize = 64;

/// One section's account.
pub(crate) struct Account {
    pages: AtomicI64,
    /// The time that its threads have spent on moving lines since it was last full, and the price of that.
    moving_us: AtomicU64,
    spent_pages: AtomicU64,
    /// When its pause ends, or zero.
    paused_until_us: AtomicU64,
    /// How often it has run dry since it was last full.
    failures: AtomicU32,
}

impl Account {
    pub fn of(section: &'static Section) -> &'static Self {
        static ACCOUNTS: Mutex<BTreeMap<usize, &'static Account>> = Mutex::new(BTreeMap::new());
        ACCOUNTS.lock().entry(std::ptr::from_ref(section) as usize).or_insert_with(|| Box::leak(Box::new(Self::new())))
    }

    fn new() -> Self {
        let (moving_us, spent_pages, paused_until_us, failures) = Default::default();
        Self { pages: AtomicI64::new(FULL_PAGES), moving_us, spent_pages, paused_until_us, failures }
    }

    /// Whether the section may hint. At the end of a pause its debts are forgiven.
    pub fn is_open(&self, now: impl FnOnce() -> Duration) -> bool {
        let until_us = self.paused_until_us.load(Relaxed);
        if until_us != 0 && until_us > micros(now()) {
            return false;
        }
        if until_us != 0 && self.paused_until_us.swap(0, Relaxed) != 0 {
            self.pages.store(0, Relaxed);
        }
        true
    }

    pub fn is_full(&self) -> bool {
        self.pages.load(Relaxed) >= FULL_PAGES
    }

    pub fn earn(&self, pages: i64) {
        let before = self.pages.fetch_add(pages, Relaxed);
        if before + pages >= FULL_PAGES {
            self.pages.fetch_min(FULL_PAGES, Relaxed);
            self.failures.store(0, Relaxed);
            self.forget_costs();
        }
    }

    /// Pays in the work that a thread did between two lines, up to the price of the next.
    pub fn earn_by_work(&self, work: Duration) {
        let pages = i64::try_from(work.as_nanos() / WORK_A_PAGE.as_nanos()).unwrap_or(i64::MAX);
        self.earn(pages.min(FETCH_PAGES + VISIT_PAGES));
    }

    /// Pays for a visit to a line, whose fetches cost `fetch_pages`, and which took so long.
    pub fn spend(&self, fetch_pages: i64, took: Duration, threads: usize, now: Duration) {
        let price = VISIT_PAGES + fetch_pages;
        let moving_us = self.moving_us.fetch_add(micros(took), Relaxed) + micros(took);
        let spent_pages = self.spent_pages.fetch_add(price.unsigned_abs(), Relaxed) + price.unsigned_abs();
        let overdraft_pages = OVERDRAFT_PAGES * threads.cast_signed() as i64;
        if self.pages.fetch_sub(price, Relaxed) - price < -overdraft_pages && self.paused_until_us.load(Relaxed) == 0 {
            let retry =
                Duration::from_micros(moving_us * overdraft_pages.unsigned_abs() / spent_pages / threads.max(1) as u64);
            let doublings = self.failures.fetch_add(1, Relaxed).min(MOST_DOUBLINGS);
            let pause = SHORTEST_PAUSE.max(retry * BACK_OFF) * (1 << doublings);
            self.paused_until_us.store(micros(now + pause), Relaxed);
            self.forget_costs();
        }
    }

    fn forget_costs(&self) {
        self.moving_us.store(0, Relaxed);
        self.spent_pages.store(0, Relaxed);
    }
}

/// The pages that one thread has been seen to use, in each of its latest lines. A page counts once for each fetch.
#[derive(Default)]
pub(crate) struct Uses(FxHashMap<usize, PageSet>);

impl Uses {
    pub fn is_recent(&self, line: usize) -> bool {
        self.0.contains_key(&line)
    }

    /// Notes a visit to a line, once it has been fetched.
    pub fn visit(&mut self, line: usize) {
        if !self.is_recent(line) && self.0.len() >= REMEMBERED_LINES {
            self.0.clear();
        }
        self.0.entry(line).or_default();
    }

    /// Notes that a line is being fetched, so that its pages count anew. Returns the price.
    pub fn fetch(&mut self, line: usize) -> i64 {
        if self.0.get_mut(&line).map(std::mem::take).is_some() { REFETCH_PAGES } else { FETCH_PAGES }
    }

    /// Notes the use of some whole pages of one line, and returns how many of them are news.
    pub fn add(&mut self, bytes: Range<usize>) -> i64 {
        let line = bytes.start & !(LINE_BYTES - 1);
        let used = self.0.entry(line).or_default();
        let before_bytes = used.bytes();
        used.insert((bytes.start - line) / PAGE_BYTES..(bytes.end - line).min(LINE_BYTES) / PAGE_BYTES);
        ((used.bytes() - before_bytes) / PAGE_BYTES).cast_signed() as i64
    }
}

fn micros(time: Duration) -> u64 {
    u64::try_from(time.as_micros()).unwrap_or(u64::MAX)
}
