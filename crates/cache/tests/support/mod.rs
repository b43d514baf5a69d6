//! A cache for a test process. Its lenders run in a child, since their memory would count against its budget.

use std::io::{self, BufRead, BufReader};
use std::ops::Range;
use std::process::{Command, Stdio};
use std::sync::Arc;
use std::sync::atomic::AtomicU64;

use farside_abi::{LINE_BYTES, PAGE_BYTES};
use farside_cache::{Cache, Config, Object, ObjectSpec, Store};
use farside_store::{JobId, Member, Secret};

const LENDERS: usize = 3;
const LENDER_BYTES: u64 = 1 << 30;
const CHILD_ARGUMENTS: [&str; 4] = ["--exact", "support::lenders", "--ignored", "--nocapture"];
/// In the child's environment.
const IN_THE_CLEAR: &str = "LENDERS_IN_THE_CLEAR";

pub fn secret() -> Secret {
    Secret::from_bytes(b"the cache's tests")
}

/// Not a test: the body of the child. It serves until its parent closes its input.
#[test]
#[ignore = "started by the other tests"]
fn lenders() {
    if std::env::args().skip(1).eq(CHILD_ARGUMENTS) {
        let tls = std::env::var_os(IN_THE_CLEAR).is_none();
        let config = farside_lender::Config { tls, ..farside_lender::Config::new(LENDER_BYTES, secret()) };
        let start = |_| farside_lender::start(config.clone()).unwrap();
        let lenders: Vec<_> = (0..LENDERS).map(start).collect();
        let members: Vec<_> = lenders.iter().map(|lender| lender.member(&lender.id().to_string())).collect();
        println!("\n{}", serde_json::to_string(&members).unwrap());
        io::stdin().lines().for_each(drop);
        std::process::exit(0);
    }
}

pub fn start(budget_bytes: usize) -> &'static Cache {
    start_with(budget_bytes, |_| ())
}

pub fn start_with(budget_bytes: usize, configure: impl FnOnce(&mut farside_store::Config)) -> &'static Cache {
    Cache::start(Config::new(budget_bytes), store(configure)).unwrap()
}

/// Starts the lenders.
pub fn store(configure: impl FnOnce(&mut farside_store::Config)) -> Arc<Store> {
    store_of(start_lenders(true), configure)
}

/// Only a test that has to tell connections apart does without TLS.
pub fn start_lenders(has_tls: bool) -> Vec<Member> {
    let mut command = Command::new(std::env::current_exe().unwrap());
    command.envs((!has_tls).then_some((IN_THE_CLEAR, "1")));
    let mut child = command.args(CHILD_ARGUMENTS).stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
    let mut lines = BufReader::new(child.stdout.take().unwrap()).lines();
    let members: Vec<Member> = lines.find_map(|line| serde_json::from_str(&line.unwrap()).ok()).unwrap();
    std::mem::forget((child, lines));
    members
}

pub fn store_of(members: Vec<Member>, configure: impl FnOnce(&mut farside_store::Config)) -> Arc<Store> {
    let mut config = farside_store::Config::new(JobId(1), secret());
    configure(&mut config);
    let store = Store::new(config).unwrap();
    store.set_members(members);
    store
}

/// A large allocation, freed on drop.
pub struct Far {
    cache: &'static Cache,
    pub object: Object,
}

impl Far {
    pub fn new(cache: &'static Cache, lines: usize) -> Self {
        Self { cache, object: cache.space.allocate(ObjectSpec::new(lines * LINE_BYTES)).unwrap() }
    }

    pub fn range(&self) -> Range<usize> {
        self.object.range()
    }

    pub fn lines(&self) -> impl Iterator<Item = usize> + use<> {
        self.range().step_by(LINE_BYTES)
    }

    pub fn words(&self) -> &[AtomicU64] {
        // SAFETY: the object is committed and aligned, and lives as long as `self`.
        unsafe { std::slice::from_raw_parts(self.range().start as *const AtomicU64, self.range().len() / 8) }
    }
}

impl Drop for Far {
    fn drop(&mut self) {
        self.cache.space.destroy(self.object);
    }
}

/// The addresses of a line's pages that are in memory.
#[allow(dead_code, reason = "only the tests of forks ask")]
pub fn resident_pages(line: usize) -> impl Iterator<Item = usize> {
    let mut flags = [0_u8; LINE_BYTES / PAGE_BYTES];
    // SAFETY: the kernel writes a byte for each page.
    unsafe { libc::mincore(line as *mut _, LINE_BYTES, flags.as_mut_ptr()) };
    (0..flags.len()).filter(move |&page| flags[page] & 1 == 1).map(move |page| line + page * PAGE_BYTES)
}

/// The most that this process has had resident, as the kernel reports it.
pub fn peak_resident_bytes() -> usize {
    status_bytes("VmHWM:")
}

pub fn status_bytes(field: &str) -> usize {
    let status = std::fs::read_to_string("/proc/self/status").unwrap();
    let line = status.lines().find_map(|line| line.strip_prefix(field)).unwrap();
    line.trim_end_matches("kB").trim().parse::<usize>().unwrap() << 10
}

/// Call it on the thread that started the cache, whose only child they run in.
#[allow(dead_code, reason = "few tests pause them")]
pub fn signal_lenders(signal: i32) {
    let child = std::fs::read_to_string("/proc/thread-self/children").unwrap().trim().parse().unwrap();
    // SAFETY: it takes no pointer.
    assert_eq!(unsafe { libc::kill(child, signal) }, 0);
    if signal == libc::SIGSTOP {
        // SAFETY: no status is asked for. It returns once all of their threads have stopped.
        assert_eq!(unsafe { libc::waitpid(child, std::ptr::null_mut(), libc::WUNTRACED) }, child);
    }
}
