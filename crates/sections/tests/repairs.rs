//! While a repair stands still, stores to its slabs hold up no others. Releases and syncs wait, and in the end every store is there.
#![allow(unsafe_op_in_unsafe_fn, clippy::undocumented_unsafe_blocks, clippy::cast_possible_truncation)]

#[expect(dead_code, reason = "it only stores")]
#[path = "model/compiled.rs"]
mod compiled;
#[allow(dead_code, reason = "the store's tests use the rest")]
#[path = "../../store/tests/faults/proxy.rs"]
mod proxy;
#[expect(dead_code, reason = "the cache's tests use the rest")]
#[path = "../../cache/tests/support/mod.rs"]
mod support;

use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, mpsc};
use std::time::Duration;

use compiled::{Loop, simple_loop};
use farside_abi::{Access, Effect, Kind, LINE_BYTES, PAGE_BYTES, Section};
use farside_cache::{Cache, Config, Store};
use farside_store::Member;
use proxy::Mischief;
use support::Far;

const BUDGET_BYTES: usize = 64 << 20;
const LINES: usize = 120;
/// Only a writer that waits for the repair takes so long.
const FOR_EVER: Duration = Duration::from_secs(120);
/// A wait that has lasted so long is taken to be for the repair.
const A_WHILE: Duration = Duration::from_millis(300);

/// An object on three lenders, of which the first can be lost. No pull gets through until that is allowed.
struct Scene {
    cache: &'static Cache,
    store: Arc<Store>,
    members: Vec<Member>,
    proxies: Vec<Arc<Mischief>>,
    far: Far,
    /// The lines that have a copy on the first lender, and the others.
    lost: Vec<usize>,
    spared: Vec<usize>,
}

impl Scene {
    fn new() -> Self {
        let (mut members, mut proxies) = (support::start_lenders(false), Vec::new());
        for member in &mut members {
            let (address, mischief) = proxy::start(member.address, 0);
            mischief.holds_pulls.store(true, Relaxed);
            member.address = address;
            proxies.push(mischief);
        }
        // The job must not carry the copies itself.
        let store = support::store_of(members.clone(), |config| {
            (config.least_patience, config.unreachable_timeout) = (2 * FOR_EVER, 10 * FOR_EVER);
        });
        let cache = Cache::start(Config::new(BUDGET_BYTES), Arc::clone(&store)).unwrap();
        compiled::start_sections(cache, farside_launch::Governing::Off);
        let far = Far::new(cache, LINES);
        let is_lost = |&line: &usize| {
            let copies = store.whereabouts(cache.place(line).unwrap().0).unwrap().copies;
            copies.iter().any(|copy| copy.lender == members[0].id)
        };
        let (lost, spared) = far.lines().partition(is_lost);
        Self { cache, store, members, proxies, far, lost, spared }
    }

    /// The first lender falls silent, with the first of `write`'s requests on their way to it, and is then lost. `write` must get as
    /// far as its message while the repair stands still. What it does after that must wait for the repair.
    fn write_during_a_repair(&self, write: impl FnOnce(mpsc::Sender<()>) + Send) {
        let (has_stored, stored) = mpsc::channel();
        self.proxies[0].is_frozen.store(true, Relaxed);
        std::thread::scope(|scope| {
            let writer = scope.spawn(|| write(has_stored));
            std::thread::sleep(A_WHILE);
            *self.proxies[0].detour.lock().unwrap() = Some(self.members[1].address);
            self.proxies[0].is_frozen.store(false, Relaxed);
            self.await_the_loss();
            let has_gone_on = stored.recv_timeout(FOR_EVER).is_ok();
            std::thread::sleep(A_WHILE);
            let (has_waited, is_in_repair) = (!writer.is_finished(), self.store.stats().under_replicated_bytes > 0);
            self.proxies.iter().for_each(|proxy| proxy.holds_pulls.store(false, Relaxed));
            assert!(has_gone_on, "the stores have waited for the repair");
            assert!(is_in_repair, "the repair has not stood still");
            assert!(has_waited, "what came after the stores has not waited for the repair");
        });
    }

    /// A connection through the proxy ends at its next bytes, which a heartbeat brings.
    fn await_the_loss(&self) {
        while self.store.stats().under_replicated_bytes == 0 {
            std::thread::sleep(Duration::from_millis(10));
        }
    }

    /// Reads the words from the lenders.
    fn check(&self, words: impl Iterator<Item = usize>, salt: usize) {
        self.cache.sync().unwrap();
        let (mut channel, mut start, mut line) = (self.store.channel(), 0, Vec::new());
        for word in words {
            if std::mem::replace(&mut start, word & !(LINE_BYTES - 1)) != start {
                let (slab, offset) = self.cache.place(start).unwrap();
                line = farside_store::testing::read(&mut channel, slab, offset, LINE_BYTES).unwrap();
            }
            assert_eq!(line[word % LINE_BYTES..][..8], (word ^ salt).to_ne_bytes());
        }
    }

    /// Runs a loop that makes these `stores`, each of a word with a salt, and then leaves it.
    fn store_in_a_loop(&self, kind: Kind, stores: impl Iterator<Item = (usize, usize)> + Send) {
        // A release waits only for objects that may be read.
        self.cache.admit_reader(self.far.object);
        self.write_during_a_repair(|has_stored| run_a_loop(kind, stores, || has_stored.send(()).unwrap()));
    }
}

fn run_a_loop(kind: Kind, stores: impl Iterator<Item = (usize, usize)>, before_leaving: impl FnOnce()) {
    let simple = simple_loop(kind, Effect::Store, 0.0);
    let section = Section { stride: if kind == Kind::Fields { 8 } else { 0 }, ..simple.sections[0] };
    unsafe {
        let mut nest = Loop::new(vec![section], vec![Access { column_width: 8, ..simple.accesses[0] }]);
        nest.enter();
        stores.for_each(|(word, salt)| nest.pointer(0, word).cast::<usize>().write(word ^ salt));
        before_leaving();
        nest.leave();
    }
}

fn words_of(lines: &[usize], step: usize) -> impl Iterator<Item = usize> + Clone {
    lines.iter().flat_map(move |&line| (line..line + LINE_BYTES).step_by(step))
}

/// Takes the lines in turns. It stores each word twice, so that the order of the drains shows.
fn stores_across(lines: &[usize], step: usize) -> impl Iterator<Item = (usize, usize)> {
    let offsets = [1, 2].into_iter().flat_map(move |salt| (0..LINE_BYTES).step_by(step).map(move |it| (it, salt)));
    offsets.flat_map(|(offset, salt)| lines.iter().map(move |line| (line + offset, salt)))
}

#[test]
fn a_scatter_goes_on_during_a_repair() {
    let scene = Scene::new();
    let lines = [&scene.lost[..8], &scene.spared[..8]].concat();
    scene.store_in_a_loop(Kind::Scatter, stores_across(&lines, 256));
    scene.check(words_of(&lines, 256), 2);
}

#[test]
#[ignore = "it waits for two minutes"]
#[should_panic = "the stores have waited for the repair"]
fn a_scatter_ends_during_a_repair() {
    let scene = Scene::new();
    scene.cache.admit_reader(scene.far.object);
    scene.write_during_a_repair(|has_stored| {
        run_a_loop(Kind::Scatter, stores_across(&scene.lost[..8], 256), || {});
        has_stored.send(()).unwrap();
        scene.cache.sync().unwrap();
    });
}

#[test]
fn a_partition_goes_on_during_a_repair() {
    let scene = Scene::new();
    let lines = [&scene.lost[..1], &scene.spared[..3]].concat();
    scene.store_in_a_loop(Kind::Combining, stores_across(&lines, 8));
    scene.check(words_of(&lines, 8), 2);
}

#[test]
fn a_stream_goes_on_during_a_repair() {
    let scene = Scene::new();
    let before_spared = scene.lost.iter().find(|&&line| scene.spared.contains(&(line + LINE_BYTES))).unwrap();
    let lines = [*before_spared, before_spared + LINE_BYTES];
    scene.store_in_a_loop(Kind::Fields, words_of(&lines, 8).map(|word| (word, 2)));
    scene.check(words_of(&lines, 8), 2);
}

/// The pages of the lost slabs are used again and again, also those whose write-backs were in flight at the loss. A sweep would have
/// the lines beside them mapped too, and two in three of those are lost.
#[test]
fn page_faults_go_on_during_a_repair() {
    let scene = Scene::new();
    let lines = [&scene.lost[..4], &scene.spared[..]].concat();
    assert!(scene.spared.len() * LINE_BYTES > BUDGET_BYTES);
    let cache = scene.cache;
    scene.write_during_a_repair(|has_stored| {
        for (salt, line) in (0..3).flat_map(|salt| lines.iter().map(move |&line| (salt, line))) {
            let mut words = Vec::from_iter(words_of(&[line], PAGE_BYTES));
            fastrand::Rng::with_seed(line as u64).shuffle(&mut words);
            words.into_iter().for_each(|word| unsafe { (word as *mut usize).write_volatile(word ^ salt) });
        }
        has_stored.send(()).unwrap();
        cache.sync().unwrap();
    });
    scene.check(words_of(&lines, PAGE_BYTES), 2);
}
