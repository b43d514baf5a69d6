//! The store on real sockets, while lenders die, fall silent or are drained, and frames are damaged.

mod flapping;
mod lost_packets;
mod packing;
mod proxy;
mod redirects;
mod repairs;
mod slowness;
mod tls;
mod window;

use std::sync::atomic::Ordering;
use std::sync::{Arc, Barrier};
use std::time::{Duration, Instant};

use farside_store::testing::{self, LocalCluster};
use farside_store::{Channel, Class, Config, JobId, Op, Placement, Request, SLAB_UNIT_BYTES, Slab, Store};
use fastrand::Rng;
use proxy::Mischief;

const SLAB_BYTES: usize = 2 << 20;

/// Some slabs, and what they should hold.
struct Heap {
    channel: Channel,
    slabs: Vec<(Slab, Vec<u8>)>,
    rng: Rng,
}

impl Heap {
    fn new(store: &Store, slabs: usize) -> Self {
        let slabs = store.reserve(&vec![SLAB_UNIT_BYTES; slabs], &mut Placement::new(0)).unwrap();
        let slabs = slabs.into_iter().map(|slab| (slab, vec![0; SLAB_BYTES])).collect();
        Self { channel: store.channel(), slabs, rng: Rng::with_seed(1) }
    }

    /// Makes its slabs take their whole size on the network when they are copied.
    fn with_noise(mut self) -> Self {
        for (slab, contents) in &mut self.slabs {
            Rng::with_seed(slab.0.into()).fill(contents);
            testing::write(&mut self.channel, *slab, 0, contents).unwrap();
        }
        self
    }

    /// Sends many overlapping writes, calls `meanwhile`, and waits for them.
    fn write(&mut self, meanwhile: impl FnOnce()) {
        let mut sources = Vec::new();
        for token in 0..60 {
            let (offset, data) = (self.rng.u32(..50_000), vec![self.rng.u8(..); self.rng.usize(..50_000)]);
            let (slab, contents) = self.rng.choice(&mut self.slabs).unwrap();
            contents[offset as usize..][..data.len()].copy_from_slice(&data);
            let op = Op::Write { offset, from: data.as_slice() };
            // SAFETY: `sources` keeps the data until all writes have completed.
            unsafe { self.channel.submit(Request { slab: *slab, class: Class::WriteBack, op, token }) };
            sources.push(data);
        }
        self.channel.flush();
        meanwhile();
        let mut completions = Vec::new();
        while self.channel.in_flight() > 0 {
            self.channel.wait(&mut completions, Duration::MAX);
        }
        completions.into_iter().for_each(|completion| completion.result.unwrap());
    }

    /// Reads what was written, several times so as to meet every copy.
    fn check(&mut self) {
        for (slab, contents) in self.slabs.iter().cycle().take(4 * self.slabs.len()) {
            assert!(testing::read(&mut self.channel, *slab, 0, 100_000).unwrap() == contents[..100_000]);
        }
        let gather = |(slab, contents): &(Slab, Vec<u8>)| {
            let offsets: Vec<u32> = (0..100_000).step_by(331).collect();
            let expected = offsets.iter().flat_map(|&offset| &contents[offset as usize..][..12]).copied().collect();
            (*slab, offsets, expected)
        };
        let gathers: Vec<(_, _, Vec<u8>)> = self.slabs.iter().cycle().take(4 * self.slabs.len()).map(gather).collect();
        let asked: Vec<_> = gathers.iter().map(|(slab, offsets, _)| (*slab, &offsets[..])).collect();
        let found = testing::gather(&mut self.channel, 12, &asked).unwrap();
        assert!(found.iter().eq(gathers.iter().map(|(.., expected)| expected)));
    }
}

fn eventually(mut is_so: impl FnMut() -> bool) {
    let deadline = Instant::now() + Duration::from_secs(120);
    while !is_so() {
        assert!(Instant::now() < deadline);
        std::thread::sleep(Duration::from_millis(5));
    }
}

/// For a test in which no lender falls silent. A busy machine may make one late, which must not count as a loss.
/// A death is still noticed at once, as the dead lender's port refuses connections.
fn patient(cluster: &LocalCluster) -> Config {
    Config { least_patience: Duration::from_secs(60), ..cluster.config() }
}

fn proxied(cluster: &LocalCluster, config: Config) -> (Arc<Store>, Vec<Arc<Mischief>>) {
    let (store, mut members, mut mischief) = (Store::new(config).unwrap(), cluster.members(), Vec::new());
    for (member, seed) in members.iter_mut().zip(0..) {
        let (address, handle) = proxy::start(member.address, seed);
        member.address = address;
        mischief.push(handle);
    }
    store.set_members(members);
    (store, mischief)
}

#[test]
fn writes_keep_their_order_while_lenders_die_one_after_another() {
    survives_deaths(LocalCluster::in_the_clear(6, 20 << 20));
}

fn survives_deaths(mut cluster: LocalCluster) {
    let store = cluster.store_with(patient(&cluster));
    let mut heap = Heap::new(&store, 6);
    for victim in 0..4 {
        heap.write(|| ());
        let (lost_bytes, repaired_bytes) = (cluster.lender(victim).counters().used_bytes, store.stats().repaired_bytes);
        heap.write(|| cluster.kill(victim));
        heap.check();
        eventually(|| {
            store.stats().repaired_bytes >= repaired_bytes + lost_bytes && store.stats().under_replicated_bytes == 0
        });
    }
    eventually(|| cluster.used_bytes() == 12 * SLAB_UNIT_BYTES);
}

#[test]
fn damaged_frames_and_cut_connections_cost_only_time() {
    [true, false].into_iter().for_each(|relays| survives_damage(&LocalCluster::in_the_clear(3, 20 << 20), relays));
}

fn survives_damage(cluster: &LocalCluster, relays: bool) {
    let (store, mischief) = proxied(cluster, Config { relays, ..cluster.config() });
    let mut heap = Heap::new(&store, 3);
    mischief.iter().for_each(|proxy| proxy.sound_bytes.store(1 << 20, Ordering::Relaxed));
    while mischief.iter().map(|proxy| proxy.accidents.load(Ordering::Relaxed)).sum::<u64>() < 100 {
        heap.write(|| ());
        heap.check();
    }
}

#[test]
fn with_no_room_for_repair_writes_wait_for_the_silent_lender_and_reads_do_not() {
    let mut cluster = LocalCluster::start(2, 4 << 20);
    let (store, mischief) = proxied(&cluster, cluster.config());
    let mut heap = Heap::new(&store, 2);
    heap.write(|| ());
    mischief[0].is_frozen.store(true, Ordering::Relaxed);
    heap.check();
    heap.write(|| {
        eventually(|| store.stats().under_replicated_bytes > 0);
        mischief[0].is_frozen.store(false, Ordering::Relaxed);
    });
    cluster.kill(1);
    heap.check();
}

#[test]
fn a_lender_that_answers_probes_but_takes_no_data_is_replaced() {
    let cluster = LocalCluster::start(3, 20 << 20);
    let (store, mischief) =
        proxied(&cluster, Config { unreachable_timeout: Duration::from_secs(8), ..cluster.config() });
    let Heap { mut channel, slabs, .. } = Heap::new(&store, 3);
    mischief[0].cuts_after_bytes.store(50_000, Ordering::Relaxed);
    for (slab, _) in slabs {
        testing::write(&mut channel, slab, 0, &vec![7; 100_000]).unwrap();
        assert!(testing::read(&mut channel, slab, 0, 100_000).unwrap() == vec![7; 100_000]);
    }
}

#[test]
fn a_write_that_cannot_pass_fails_although_reads_and_small_writes_pass_beside_it() {
    let cluster = LocalCluster::start(2, 4 << 20);
    let (store, mischief) =
        proxied(&cluster, Config { unreachable_timeout: Duration::from_secs(2), ..cluster.config() });
    let Heap { mut channel, slabs, .. } = Heap::new(&store, 2);
    mischief.iter().for_each(|proxy| proxy.cuts_after_bytes.store(50_000, Ordering::Relaxed));
    let (large, mut cell, mut completions) = (vec![7; 100_000], [0; 8], Vec::new());
    let mut small = [Op::Read { offset: 0, into: &raw mut cell[..] }, Op::Write { offset: 0, from: &large[..8] }];
    let op = Op::Write { offset: 0, from: large.as_slice() };
    // SAFETY: `large` outlives the channel's last turn.
    unsafe { channel.submit(Request { slab: slabs[0].0, class: Class::WriteBack, op, token: 1 }) };
    eventually(|| {
        if channel.in_flight() == 1 {
            small.reverse();
            // SAFETY: so does `cell`, which one request uses at a time.
            unsafe { channel.submit(Request { slab: slabs[1].0, class: Class::Demand, op: small[0], token: 0 }) };
        }
        channel.wait(&mut completions, Duration::from_millis(5));
        completions.iter().any(|completion| completion.token == 1)
    });
    let error = completions.into_iter().find(|completion| completion.token == 1).unwrap().result.unwrap_err();
    assert!(!error.lenders.is_empty(), "{error}");
}

/// Another lender drains, and its copies have nowhere else to go. So the bad one gets them whenever it seems well.
#[test]
fn a_reader_gives_up_a_lender_that_loses_large_packets_and_sends_it_no_copy_until_they_pass() {
    let cluster = LocalCluster::start(3, 20 << 20);
    let (address, mischief) = proxy::start(cluster.members()[0].address, 0);
    let mut members = cluster.members();
    members[0].address = address;
    let store = Store::new(Config { unreachable_timeout: Duration::from_secs(3600), ..cluster.config() }).unwrap();
    store.set_members(members[..2].to_vec());
    let mut heap = Heap::new(&store, 2);
    heap.write(|| ());
    assert_eq!(cluster.lender(0).counters().used_bytes, 2 * SLAB_UNIT_BYTES);
    store.set_members(members.clone());

    mischief.loses_large_packets.store(true, Ordering::Relaxed);
    eventually(|| {
        heap.check();
        cluster.lender(0).counters().used_bytes == 0
    });
    members[1].draining = true;
    store.set_members(members);
    for _ in 0..10 {
        heap.write(|| std::thread::sleep(Duration::from_millis(300)));
        assert_eq!(cluster.lender(0).counters().used_bytes, 0);
    }

    mischief.loses_large_packets.store(false, Ordering::Relaxed);
    eventually(|| cluster.lender(0).counters().used_bytes == 2 * SLAB_UNIT_BYTES);
    heap.check();
}

/// The bad lender is alone on its host, and once it is empty it would be the first choice for any copy.
#[test]
fn writes_wait_for_a_second_host_and_never_behind_copies_to_a_lender_that_loses_large_packets() {
    let cluster = LocalCluster::start(4, 40 << 20);
    let (mut members, unreachable_timeout) = (cluster.members(), Duration::from_secs(5));
    members.iter_mut().zip(["a", "b", "b", "c"]).for_each(|(member, host)| member.host = host.into());
    let (address, mischief) = proxy::start(members[0].address, 0);
    members[0].address = address;
    let store = Store::new(Config { unreachable_timeout, awaits_second_host: true, ..cluster.config() }).unwrap();
    store.set_members(members[..3].to_vec());
    let mut heap = Heap::new(&store, 6).with_noise();
    mischief.loses_large_packets.store(true, Ordering::Relaxed);
    std::thread::scope(|scope| {
        let writer = scope.spawn(|| heap.write(|| ()));
        eventually(|| store.stats().under_replicated_bytes > 0);
        std::thread::sleep(2 * unreachable_timeout);
        assert!(!writer.is_finished());
        store.set_members(members.clone());
    });
    eventually(|| cluster.lender(0).counters().used_bytes == 0);
    members[1].draining = true;
    store.set_members(members);
    let mut passes = 0;
    eventually(|| {
        heap.write(|| ());
        assert_eq!(cluster.lender(0).counters().used_bytes, 0, "a copy was sent to the bad lender");
        passes += 1;
        passes >= 20 && cluster.lender(1).counters().used_bytes == 0
    });
    heap.check();
}

#[test]
fn repairs_that_move_nothing_fail_a_sync_after_one_timeout_however_many_slabs_take_turns() {
    let mut cluster = LocalCluster::start(3, 256 << 20);
    let (store, mischief) =
        proxied(&cluster, Config { unreachable_timeout: Duration::from_secs(5), ..cluster.config() });
    let _heap = Heap::new(&store, 60).with_noise();
    mischief.iter().for_each(|it| it.loses_large_packets.store(true, Ordering::Relaxed));
    cluster.kill(0);
    assert!(store.sync().is_err());
    let reports = [1, 2].map(|it| {
        farside_lender::query(
            cluster.lender(it).id(),
            cluster.lender(it).address(),
            &cluster.config().secret,
            Duration::from_secs(60),
        )
        .unwrap()
    });
    // Each try takes an epoch, and is twice as patient as the last.
    let most_tries = reports.iter().flat_map(|report| &report.copies).map(|copy| copy.epoch.0).max();
    assert!(matches!(most_tries, Some(1..4)), "{most_tries:?}");
}

#[test]
fn a_relay_that_has_stalled_is_tried_again_only_by_probes() {
    let cluster = LocalCluster::in_the_clear(2, 4 << 20);
    let least_patience = Duration::from_secs(1);
    let (store, mischief) = proxied(&cluster, Config { least_patience, ..cluster.config() });
    let set_cut_off = |is_so| mischief.iter().for_each(|it| it.is_cut_off_from_lenders.store(is_so, Ordering::Relaxed));
    let relays = || mischief.iter().map(|proxy| proxy.relays.load(Ordering::Relaxed)).sum::<u64>();
    let mut heap = Heap::new(&store, 1);
    set_cut_off(true);
    eventually(|| {
        heap.write(|| ());
        mischief.iter().all(|proxy| proxy.probes.load(Ordering::Relaxed) > 0)
    });
    // A new channel has no memories of its own.
    let relays_before = relays();
    heap.channel = store.channel();
    heap.write(|| ());
    assert_eq!(relays(), relays_before);
    set_cut_off(false);
    eventually(|| {
        heap.write(|| ());
        relays() > relays_before
    });
    heap.check();
}

#[test]
fn a_lender_says_which_others_it_cannot_reach() {
    let cluster = LocalCluster::in_the_clear(2, 4 << 20);
    let [asked, mut other] = cluster.members().try_into().unwrap();
    let (address, mischief) = proxy::start(other.address, 0);
    other.address = address;
    let unreached = || farside_lender::unreached(&asked, &[&other], &cluster.secret(), JobId(1)).map(|it| it.len());
    eventually(|| matches!(unreached(), Ok(0)));
    mischief.rejects_lenders.store(true, Ordering::Relaxed);
    let mut answer = None;
    eventually(|| {
        answer = unreached().ok();
        answer.is_some()
    });
    assert_eq!(answer, Some(1));
}

#[test]
fn a_crash_is_survived_although_the_lenders_cannot_reach_each_other() {
    let mut cluster = LocalCluster::in_the_clear(3, 20 << 20);
    let (store, mischief) =
        proxied(&cluster, Config { unreachable_timeout: Duration::from_secs(1), ..patient(&cluster) });
    mischief.iter().for_each(|proxy| proxy.rejects_lenders.store(true, Ordering::Relaxed));
    let _heap = Heap::new(&store, 1);
    store.sync().unwrap();
    let holder = (0..3).find(|&lender| cluster.lender(lender).counters().used_bytes > 0).unwrap();
    cluster.kill(holder);
    store.sync().expect("no repair");
}

/// The slabs are full of noise, and are written while they move. In the end only copies that the job has carried are left.
#[test]
fn the_job_carries_every_byte_of_a_drain_and_of_a_repair_between_lenders_that_cannot_reach_each_other() {
    let mut cluster = LocalCluster::in_the_clear(4, 20 << 20);
    let (store, mut members) = (Store::new(patient(&cluster)).unwrap(), cluster.members());
    for member in &mut members {
        let (address, mischief) = proxy::start(member.address, 0);
        mischief.rejects_lenders.store(true, Ordering::Relaxed);
        member.address = address;
    }
    store.set_members(members[..2].to_vec());
    let mut heap = Heap::new(&store, 3);
    for (slab, contents) in &mut heap.slabs {
        heap.rng.fill(contents);
        testing::write(&mut heap.channel, *slab, 0, contents).unwrap();
    }
    members[0].draining = true;
    store.set_members(members.clone());
    eventually(|| {
        heap.write(|| ());
        cluster.lender(0).counters().used_bytes == 0
    });
    cluster.kill(0);
    heap.write(|| cluster.kill(1));
    store.sync().unwrap();
    cluster.kill(2);
    for (slab, contents) in &heap.slabs {
        assert!(testing::read(&mut heap.channel, *slab, 0, SLAB_BYTES).unwrap() == *contents);
    }
}

#[test]
fn a_lender_whose_address_led_to_another_for_a_while_is_used_again() {
    let cluster = LocalCluster::start(2, 4 << 20);
    let (store, mischief) = proxied(&cluster, patient(&cluster));
    let mut heap = Heap::new(&store, 2);
    heap.write(|| ());
    *mischief[0].detour.lock().unwrap() = Some(cluster.members()[1].address);
    eventually(|| store.stats().under_replicated_bytes > 0);
    *mischief[0].detour.lock().unwrap() = None;
    heap.write(|| ());
    heap.check();
}

#[test]
fn a_failure_names_the_lenders_and_says_what_is_missing() {
    let mut cluster = LocalCluster::start(2, 2 << 20);
    let store = cluster.store_with(Config { unreachable_timeout: Duration::from_secs(1), ..patient(&cluster) });
    let addresses: Vec<_> = cluster.members().iter().map(|member| member.address).collect();
    let Heap { mut channel, slabs, .. } = Heap::new(&store, 1);
    cluster.kill(0);
    let error = testing::write(&mut channel, slabs[0].0, 0, &[1]).unwrap_err();
    assert!(error.lacks_second_copy && error.lenders == addresses[..1], "{error}");
    cluster.kill(1);
    let error = testing::read(&mut channel, slabs[0].0, 0, 1).unwrap_err();
    assert!(addresses.iter().all(|address| error.to_string().contains(&address.to_string())), "{error}");
}

#[test]
fn a_channel_that_is_left_alone_blames_nobody_and_blocks_no_repair() {
    const PATIENCE: Duration = Duration::from_secs(5);
    let mut cluster = LocalCluster::start(3, 8 << 20);
    let store = cluster.store_with(Config { least_patience: PATIENCE, ..cluster.config() });
    let mut heap = Heap::new(&store, 3);
    heap.write(|| ());
    heap.write(|| std::thread::sleep(5 * PATIENCE));
    assert_eq!((store.stats().under_replicated_bytes, store.stats().repaired_bytes), (0, 0));
    heap.write(|| {
        cluster.kill(0);
        eventually(|| store.stats().repaired_bytes >= 2 * SLAB_UNIT_BYTES);
    });
    std::thread::spawn(move || heap.check()).join().unwrap();
}

#[test]
fn a_drained_lender_empties_onto_one_that_joined() {
    let mut cluster = LocalCluster::start(3, 20 << 20);
    let (store, mut members) = (cluster.store_with(patient(&cluster)), cluster.members());
    store.set_members(members[..2].to_vec());
    let mut heap = Heap::new(&store, 5);
    members[0].draining = true;
    heap.write(|| store.set_members(members));
    eventually(|| {
        heap.write(|| ());
        cluster.lender(0).counters().used_bytes == 0
    });
    cluster.kill(0);
    cluster.kill(1);
    heap.check();
}

#[test]
fn a_repair_that_has_nowhere_else_to_go_uses_a_draining_lender() {
    let mut cluster = LocalCluster::start(3, 20 << 20);
    let store = cluster.store_with(Config { unreachable_timeout: Duration::from_secs(8), ..patient(&cluster) });
    let (mut heap, mut members) = (Heap::new(&store, 5), cluster.members());
    members[0].draining = true;
    heap.write(|| store.set_members(members));
    eventually(|| cluster.lender(0).counters().used_bytes + cluster.lender(0).counters().slack_bytes == 0);
    cluster.kill(1);
    heap.write(|| ());
    heap.check();
}

/// An old backup of the directory has each address under a former id.
#[test]
fn lenders_that_answer_are_believed_over_an_old_roster() {
    let cluster = LocalCluster::start(3, 20 << 20);
    let (store, mut members) = (cluster.store_with(patient(&cluster)), cluster.members());
    members.iter_mut().for_each(|member| member.id.0 ^= 1);
    store.set_members(members);
    let mut heap = Heap::new(&store, 4);
    heap.write(|| ());
    heap.check();
}

/// The silent lender stays listed, as it does while the directory is away.
#[test]
fn a_refusal_does_not_wait_the_whole_timeout_for_a_silent_lender_without_copies() {
    let cluster = LocalCluster::start(3, 8 << 20);
    let (store, mischief) =
        proxied(&cluster, Config { unreachable_timeout: Duration::from_secs(3600), ..cluster.config() });
    mischief[2].is_frozen.store(true, Ordering::Relaxed);
    let asking = std::thread::spawn(move || store.reserve(&[SLAB_UNIT_BYTES; 5], &mut Placement::new(0)));
    eventually(|| asking.is_finished());
    assert!(asking.join().unwrap().is_err());
}

#[test]
fn copies_go_to_different_hosts() {
    let mut cluster = LocalCluster::start(4, 20 << 20);
    let (store, mut members) = (cluster.store_with(patient(&cluster)), cluster.members());
    members[..3].iter_mut().for_each(|member| member.host = "shared".into());
    store.set_members(members);
    let mut heap = Heap::new(&store, 8);
    heap.write(|| ());
    (0..3).for_each(|lender| cluster.kill(lender));
    heap.check();
}

#[test]
fn a_moments_silence_of_the_only_other_host_puts_no_two_copies_on_one() {
    for is_reserving in [true, false] {
        let mut cluster = LocalCluster::start(4, 20 << 20);
        let (store, mut members) = (Store::new(cluster.config()).unwrap(), cluster.members());
        let (address, mischief) = proxy::start(members[3].address, 0);
        members[..3].iter_mut().for_each(|member| member.host = "shared".into());
        members[3].address = address;
        store.set_members(members);
        let mut heap = Heap::new(&store, 4);
        mischief.is_frozen.store(true, Ordering::Relaxed);
        std::thread::scope(|scope| {
            scope.spawn(|| {
                eventually(|| store.stats().under_replicated_bytes > 0);
                std::thread::sleep(Duration::from_millis(100));
                mischief.is_frozen.store(false, Ordering::Relaxed);
            });
            if is_reserving {
                heap = Heap::new(&store, 4);
            }
            heap.write(|| ());
        });
        (0..3).for_each(|lender| cluster.kill(lender));
        heap.check();
    }
}

#[test]
fn jobs_that_race_for_the_last_memory_are_each_granted_or_refused() {
    let cluster = LocalCluster::start(4, 20 << 20);
    let reserve = || cluster.store_with(patient(&cluster)).reserve(&[SLAB_UNIT_BYTES], &mut Placement::new(1)).is_ok();
    let granted = std::thread::scope(|scope| {
        let jobs: Vec<_> = (0..40).map(|_| scope.spawn(reserve)).collect();
        jobs.into_iter().map(|job| u64::from(job.join().unwrap())).sum::<u64>()
    });
    assert!((1..=18).contains(&granted) && cluster.used_bytes() <= 36 * SLAB_UNIT_BYTES, "{granted}");
}

/// The first two of three lenders have `slabs`, which were written. Whatever is pulled from the second stands still, until
/// its proxy is told otherwise. The first has no proxy, so that its port refuses connections once it is dead.
fn heap_whose_repair_will_stand_still(slabs: usize) -> (LocalCluster, Arc<Store>, Heap, Arc<Mischief>) {
    let cluster = LocalCluster::start(3, 64 << 20);
    let (store, mut members) = (Store::new(patient(&cluster)).unwrap(), cluster.members());
    let (address, source) = proxy::start(members[1].address, 0);
    members[1].address = address;
    store.set_members(members[..2].to_vec());
    let mut heap = Heap::new(&store, slabs).with_noise();
    store.set_members(members);
    heap.write(|| ());
    source.holds_replies_after_bytes.store(400_000, Ordering::Relaxed);
    (cluster, store, heap, source)
}

/// Lets the repair go on after a while. `save` must not have returned before that, and the source then dies at once.
fn outlives_the_source(slabs: usize, save: impl Fn(&Store, &mut Heap) + Send + Sync) {
    let (mut cluster, store, mut heap, source) = heap_whose_repair_will_stand_still(slabs);
    cluster.kill(0);
    std::thread::scope(|scope| {
        let saving = scope.spawn(|| save(&store, &mut heap));
        std::thread::sleep(Duration::from_millis(500));
        assert!(!saving.is_finished() && store.stats().repaired_bytes == 0);
        source.holds_replies_after_bytes.store(0, Ordering::Relaxed);
    });
    cluster.kill(1);
    heap.check();
}

#[test]
fn writes_complete_to_slabs_that_lost_a_copy_only_once_they_would_outlive_the_source() {
    [1, 6].into_iter().for_each(|slabs| outlives_the_source(slabs, |_, heap| heap.write(|| ())));
}

#[test]
fn a_sync_waits_for_the_repair_of_slabs_that_were_written_before_the_loss() {
    [1, 12].into_iter().for_each(|slabs| outlives_the_source(slabs, |store, _| store.sync().unwrap()));
}

#[test]
fn writes_complete_while_a_repair_stands_still_if_their_slabs_have_two_copies() {
    let (mut cluster, store, mut old, source) = heap_whose_repair_will_stand_still(1);
    cluster.kill(0);
    let mut new = Heap::new(&store, 3);
    (0..3).for_each(|_| new.write(|| ()));
    assert_eq!(store.stats().repaired_bytes, 0);
    source.holds_replies_after_bytes.store(0, Ordering::Relaxed);
    store.sync().unwrap();
    cluster.kill(1);
    old.check();
    new.check();
}

#[test]
fn writes_complete_while_a_drain_stands_still() {
    let mut cluster = LocalCluster::start(3, 20 << 20);
    let (store, mut members) = (Store::new(patient(&cluster)).unwrap(), cluster.members());
    let sources = [0, 1].map(|index| {
        let (address, mischief) = proxy::start(members[index].address, 0);
        members[index].address = address;
        mischief.holds_replies_after_bytes.store(400_000, Ordering::Relaxed);
        mischief
    });
    store.set_members(members[..2].to_vec());
    let mut heap = Heap::new(&store, 1).with_noise();
    members[0].draining = true;
    store.set_members(members);
    // The source reads the first piece of the pull before the writes that follow, and it lands after them.
    eventually(|| cluster.lender(2).counters().used_bytes > 0);
    (0..3).for_each(|_| heap.write(|| ()));
    assert_eq!(store.stats().repaired_bytes, 0);
    sources.iter().for_each(|proxy| proxy.holds_replies_after_bytes.store(0, Ordering::Relaxed));
    eventually(|| cluster.lender(0).counters().used_bytes == 0);
    (0..2).for_each(|lender| cluster.kill(lender));
    heap.check();
}

#[test]
fn a_write_fails_if_its_repair_shakes_hands_but_moves_no_data() {
    fails_beside_a_hopeless_repair(false, |store, slab| testing::write(&mut store.channel(), slab, 0, &[1]));
}

#[test]
fn a_sync_and_then_a_write_fail_if_their_repair_shakes_hands_but_moves_no_data() {
    for seems_dead in [false, true] {
        fails_beside_a_hopeless_repair(seems_dead, |store, slab| {
            store.sync().or_else(|_| testing::write(&mut store.channel(), slab, 0, &[1]))
        });
    }
}

/// It used to wait for 25 minutes, whatever the timeout. The limit here only turns that into a failure.
fn fails_beside_a_hopeless_repair(seems_dead: bool, save: fn(&Store, Slab) -> Result<(), farside_store::Unreachable>) {
    let mut cluster = LocalCluster::start(3, 4 << 20);
    let (unreachable_timeout, least_patience) = (Duration::from_secs(1), Duration::from_millis(50));
    let config = Config { unreachable_timeout, least_patience, ..cluster.config() };
    let (store, mischief) = proxied(&cluster, config);
    let mut slabs = None;
    eventually(|| {
        slabs = store.reserve(&[SLAB_UNIT_BYTES], &mut Placement::new(0)).ok();
        slabs.is_some()
    });
    let (slab, mut noise) = (slabs.unwrap()[0], vec![0; SLAB_BYTES]);
    Rng::with_seed(1).fill(&mut noise);
    eventually(|| testing::write(&mut store.channel(), slab, 0, &noise).is_ok() && store.sync().is_ok());
    eventually(|| cluster.used_bytes() == 2 * SLAB_UNIT_BYTES);
    mischief.iter().for_each(|proxy| proxy.holds_replies_after_bytes.store(400_000, Ordering::Relaxed));
    let victim = (0..3).find(|&index| cluster.lender(index).counters().used_bytes > 0).unwrap();
    *mischief[victim].detour.lock().unwrap() = seems_dead.then(|| cluster.members()[(victim + 1) % 3].address);
    cluster.kill(victim);
    let write = std::thread::spawn(move || save(&store, slab));
    eventually(|| write.is_finished());
    assert!(write.join().unwrap().is_err());
}

#[test]
fn a_sync_fails_although_nobody_has_noticed_the_loss_yet() {
    for is_killed in [true, false] {
        let mut cluster = LocalCluster::start(2, 4 << 20);
        let (store, mischief) =
            proxied(&cluster, Config { unreachable_timeout: Duration::from_secs(1), ..cluster.config() });
        // On a busy machine a lender may be silent for all of that timeout.
        eventually(|| store.reserve(&[SLAB_UNIT_BYTES], &mut Placement::new(0)).is_ok());
        eventually(|| store.sync().is_ok());
        if is_killed {
            cluster.kill(0)
        } else {
            mischief[0].is_frozen.store(true, Ordering::Relaxed)
        }
        assert!(store.sync().is_err());
    }
}

/// The repairs queue up, and together take longer than the timeout. That is no reason to give up.
#[test]
fn a_death_on_slow_links_costs_only_time() {
    let config = farside_lender::Config::new(64 << 20, farside_wire::Secret::from_bytes(b"only for tests"));
    let mut cluster =
        LocalCluster::start_with(3, &farside_lender::Config { bandwidth_bytes_per_s: Some(1_250_000), ..config });
    let store = || cluster.store_with(Config { unreachable_timeout: Duration::from_secs(4), ..cluster.config() });
    let mut heaps: Vec<_> = (0..3).map(|_| Heap::new(&store(), 3)).collect();
    cluster.kill(0);
    std::thread::scope(|scope| heaps.iter_mut().for_each(|heap| _ = scope.spawn(|| heap.write(|| ()))));
}

/// Each of this many jobs writes a whole slab at once, every other one through a relay, to the same two slow lenders.
fn crowd_slow_lenders(jobs: u8, bits_per_s: u64) {
    let secret = farside_wire::Secret::from_bytes(b"only for tests");
    let config = farside_lender::Config::new(2 * u64::from(jobs) * SLAB_UNIT_BYTES, secret);
    let config = farside_lender::Config { bandwidth_bytes_per_s: Some(bits_per_s / 8), workers: 1, ..config };
    let (cluster, barrier) = (LocalCluster::start_with(2, &config), Barrier::new(jobs.into()));
    let write = |job: u8| {
        let Heap { mut channel, slabs, .. } = Heap::new(&cluster.store(), 1);
        let (slab, data, mut completions) = (slabs[0].0, vec![job; SLAB_BYTES], Vec::new());
        let class = if job.is_multiple_of(2) { Class::Demand } else { Class::WriteBack };
        barrier.wait();
        // SAFETY: the data lives until the write has completed.
        unsafe { channel.submit(Request { slab, class, op: Op::Write { offset: 0, from: &*data }, token: 0 }) };
        channel.wait(&mut completions, Duration::MAX);
        completions.remove(0).result.unwrap();
        assert_eq!(testing::read(&mut channel, slab, (2 << 20) - 1, 1).unwrap(), [job]);
    };
    std::thread::scope(|scope| (0..jobs).for_each(|job| _ = scope.spawn(move || write(job))));
}

#[test]
fn a_lender_that_takes_long_over_every_write_is_not_taken_for_dead() {
    crowd_slow_lenders(40, 50_000_000);
}

#[test]
fn writes_that_would_not_fit_a_lenders_buffers_together_take_turns() {
    crowd_slow_lenders(100, 200_000_000);
}
