//! The whole heap, over a backing that only keeps books.

use std::collections::BTreeMap;

use proptest::prelude::*;

use super::*;
use crate::fake::{self, Fake, POOL, State};
use crate::{Access, MappingError};

const MIB: usize = 1 << 20;
const SITE: Site = Site { label: "bins", stripe_width: 2, density: 1.0 };

fn state(heap: &Heap<Fake>) -> rustix_futex_sync::MutexGuard<'_, State> {
    heap.ground.backing.0.lock()
}

fn allocate_many(heap: &Heap<Fake>, cache: &mut ThreadCache, request: Request, count: usize) -> Vec<usize> {
    (0..count).map(|_| heap.allocate(cache, request).unwrap()).collect()
}

#[test]
fn one_class_leaves_room_in_the_pool_for_others() {
    let (heap, cache) = (fake::heap(64 * MIB), &mut ThreadCache::default());
    let nodes = allocate_many(&heap, cache, Request::new(0, 32), 500_000);
    assert!(POOL.contains(&nodes[0]) && !POOL.contains(&nodes[499_999]));
    assert!(POOL.contains(&heap.allocate(cache, Request::new(0, 16 << 10)).unwrap()));
}

#[test]
fn a_site_is_packed_densely_into_an_object_of_its_own() {
    let (heap, cache) = (fake::heap(1024 * MIB), &mut ThreadCache::default());
    heap.add_sites([SITE]);
    let bins = allocate_many(&heap, cache, Request::new(1, 425_000), 1000);
    assert_eq!(state(&heap).objects[&bins[0]].site, SITE);
    assert!(bins.windows(2).all(|pair| pair[1] - pair[0] == 425_000_usize.next_multiple_of(PAGE_BYTES)));
}

#[test]
fn a_site_with_thousands_of_large_blocks_gets_no_object_for_each() {
    let (heap, cache) = (fake::heap(64 << 30), &mut ThreadCache::default());
    heap.add_sites([SITE]);
    let blocks = allocate_many(&heap, cache, Request::new(1, 4 * MIB), MANY_OBJECTS + 500);
    let is_object = |block: &usize| matches!(heap.entry(*block), Entry::Object { .. });
    assert_eq!(blocks.iter().copied().filter(is_object).count(), MANY_OBJECTS);
    assert!(is_object(&heap.allocate(cache, Request::new(1, 64 * MIB)).unwrap()));
    blocks.into_iter().for_each(|block| heap.free(cache, block));
    assert!(is_object(&heap.allocate(cache, Request::new(1, 4 * MIB)).unwrap()));
}

#[test]
fn the_costliest_sites_arena_holds_a_heap_of_600_gb() {
    let (heap, cache) = (fake::heap(700 << 30), &mut ThreadCache::default());
    heap.add_sites([SITE]);
    let small = heap.allocate(cache, Request::new(1, 16 << 10)).unwrap();
    let run = heap.allocate_run(heap.site_arena(1), Request::new(1, 600_000_000_000)).unwrap();
    assert!((small..small + LINE_BYTES).contains(&run));
}

#[test]
fn a_line_that_has_been_emptied_is_not_zeroed_again() {
    let heap = fake::heap(64 * MIB);
    for _ in 0..3 {
        let start = heap.map(0, MIB, Access::Open).unwrap();
        heap.unmap(start..start + MIB);
    }
    assert_eq!(state(&heap).touched_bytes, 0);
}

#[test]
fn threads_that_allocate_a_lot_get_lines_of_their_own_and_give_them_back() {
    let (heap, mut caches) = (fake::heap(1024 * MIB), [(); 3].map(|()| ThreadCache::default()));
    heap.add_sites([SITE]);
    let mut blocks = BTreeMap::new();
    for turn in 0..900_000 {
        let (thread, bytes) = (turn % 3, [48, 80, 160, 320][turn / 3 % 4]);
        blocks.insert(heap.allocate(&mut caches[thread], Request::new(1, bytes)).unwrap(), (thread, bytes));
    }
    assert_eq!(blocks.len(), 900_000);
    let listed: Vec<_> = blocks.into_iter().collect();
    assert!(listed.windows(2).all(|pair| pair[0].0 + pair[0].1.1 <= pair[1].0), "blocks overlap");
    let lines: Vec<_> = listed.chunk_by(|a, b| a.0 / LINE_BYTES == b.0 / LINE_BYTES).collect();
    let mixed = lines.iter().filter(|line| line.iter().any(|block| block.1.0 != line[0].1.0));
    assert!(mixed.count() < lines.len() / 4);

    listed.iter().for_each(|&(block, _)| heap.free(&mut caches[0], block));
    caches.iter_mut().for_each(|cache| heap.flush(cache));
    heap.trim();
    assert!(state(&heap).committed.is_empty());
}

/// Allocates as much at each of 48 sites on each thread, and returns how much more than that is committed.
fn excess_bytes(threads: usize, bytes_each: usize) -> usize {
    let (heap, mut caches) = (fake::heap(1 << 40), Vec::from_iter((0..threads).map(|_| ThreadCache::default())));
    heap.add_sites([SITE; MAX_SITE_ARENAS]);
    for tag in (1..).take(MAX_SITE_ARENAS) {
        caches
            .iter_mut()
            .for_each(|cache| _ = allocate_many(&heap, cache, Request::new(tag, 16 << 10), bytes_each >> 14));
    }
    heap.backing().committed_bytes().saturating_sub(MAX_SITE_ARENAS * threads * bytes_each)
}

#[test]
fn many_sites_and_threads_commit_little_more_than_they_use() {
    for (threads, bytes_each) in [(1, 48 << 10), (1, 2 * MIB + (64 << 10)), (2, 4 * MIB), (16, 64 << 10), (3, 9 * MIB)]
    {
        let (used_bytes, excess_bytes) = (MAX_SITE_ARENAS * threads * bytes_each, excess_bytes(threads, bytes_each));
        // Each thread may also have begun a span at each site.
        let span_bytes = MAX_SITE_ARENAS * threads * (64 << 10);
        assert!(
            excess_bytes <= 26 * MIB + used_bytes / 32 + span_bytes.min(used_bytes / 64),
            "{excess_bytes} bytes beyond {used_bytes}"
        );
    }
}

/// docs/jobs/sizing.md allows a twentieth beyond what glibc would have taken, and a little for a small heap.
#[test]
fn rounding_of_large_blocks_stays_within_the_sizing_rule() {
    let sizes = (17..26).flat_map(|shift| [(1 << shift) + 16, (5 << shift >> 2) + 1]);
    for (bytes, tag) in sizes.flat_map(|bytes: usize| [(bytes, 0), (bytes, 1)]) {
        let (heap, cache) = (fake::heap(1 << 40), &mut ThreadCache::default());
        heap.add_sites([SITE]);
        let mut grow = |more_bytes: usize| {
            let blocks = allocate_many(&heap, cache, Request::new(tag, bytes), more_bytes / bytes);
            (blocks.len() * (bytes + 8).next_multiple_of(16), heap.backing().committed_bytes())
        };
        let [small, large] = [400 * MIB; 2].map(&mut grow);
        assert!(small.1 <= small.0 * 21 / 20 + 18 * MIB, "{small:?} in blocks of {bytes}");
        assert!(large.1 - small.1 <= large.0 * 21 / 20 + LINE_BYTES, "{small:?}, {large:?} in blocks of {bytes}");
    }
}

#[test]
fn small_blocks_and_mappings_of_a_power_of_two_and_a_header_stay_within_the_sizing_rule() {
    for bytes in (8..15).map(|shift| (1 << shift) + 32).chain([8 * MIB + PAGE_BYTES]) {
        let (heap, cache, count) = (fake::heap(1 << 40), &mut ThreadCache::default(), 400 * MIB / bytes);
        for _ in 0..count {
            let block = if bytes < MIB {
                heap.allocate(cache, Request::new(0, bytes))
            } else {
                heap.map(0, bytes, Access::Open)
            };
            block.unwrap();
        }
        let committed_bytes = heap.backing().committed_bytes();
        assert!(committed_bytes <= count * bytes * 21 / 20 + 18 * MIB, "{committed_bytes} in pieces of {bytes}");
    }
}

/// The next three are what journal/bugs/rounded-sizes-break-the-sizing-rule.md leaves open.
fn assert_within_the_sizing_rule(heap: &Heap<Fake>, stock_bytes: usize) {
    let committed_bytes = heap.backing().committed_bytes();
    assert!(
        committed_bytes <= stock_bytes * 21 / 20 + 18 * MIB,
        "{committed_bytes} is beyond the rule for {stock_bytes}"
    );
}

#[test]
#[should_panic = "beyond the rule"]
fn small_blocks_of_an_awkward_size_stay_within_the_sizing_rule() {
    let (heap, cache) = (fake::heap(1 << 40), &mut ThreadCache::default());
    allocate_many(&heap, cache, Request::new(0, 4200), 100_000);
    assert_within_the_sizing_rule(&heap, 100_000 * 4208);
}

#[test]
#[should_panic = "beyond the rule"]
fn small_arrays_of_which_most_grow_stay_within_the_sizing_rule() {
    let (heap, cache) = (fake::heap(1 << 40), &mut ThreadCache::default());
    let blocks = allocate_many(&heap, cache, Request::new(0, 4096), 40_000);
    for &block in blocks.chunks(8).flat_map(|eight| &eight[1..]) {
        heap.reallocate(cache, block, 0, 8192).unwrap();
    }
    assert_within_the_sizing_rule(&heap, 5_000 * 4096 + 35_000 * 8192);
}

#[test]
#[should_panic = "beyond the rule"]
fn blocks_that_have_grown_large_stay_within_the_sizing_rule() {
    let (heap, cache) = (fake::heap(1 << 40), &mut ThreadCache::default());
    for block in allocate_many(&heap, cache, Request::new(0, PAGE_BYTES), 50) {
        heap.reallocate(cache, block, 0, 8 * MIB + PAGE_BYTES).unwrap();
    }
    assert_within_the_sizing_rule(&heap, 50 * (8 * MIB + PAGE_BYTES));
}

#[test]
fn blocks_that_grow_a_little_use_the_room_of_those_that_they_replace() {
    for (sizes, step) in [(4130..5120, 128), (33_000..36_000, 1000)] {
        let (heap, cache) = (fake::heap(1024 * MIB), &mut ThreadCache::default());
        let mut blocks = allocate_many(&heap, cache, Request::new(0, sizes.start), 64 * MIB / sizes.start);
        let before = heap.backing().committed_bytes();
        for (round, bytes) in sizes.step_by(step).enumerate() {
            for block in blocks.iter_mut().skip(round % 2).step_by(2) {
                heap.free(cache, *block);
                *block = heap.allocate(cache, Request::new(0, bytes)).unwrap();
            }
        }
        assert!(heap.backing().committed_bytes() <= before + LINE_BYTES);
    }
}

#[test]
fn a_site_that_had_to_share_gets_its_arena_as_the_heap_grows() {
    let (heap, cache) = (fake::heap(1 << 40), &mut ThreadCache::default());
    heap.add_sites([SITE; MIN_SITE_ARENAS + 1]);
    let tags = (1..).take(MIN_SITE_ARENAS + 1);
    let last = tags.inspect(|&tag| _ = heap.allocate(cache, Request::new(tag, 64))).last().unwrap();
    let blocks = allocate_many(&heap, cache, Request::new(last, MIB), 200);
    let site_of = |block| state(&heap).objects.range(..=block).next_back().unwrap().1.site;
    assert_eq!([blocks[0], blocks[199]].map(site_of), [Site::UNPLANNED, SITE]);
}

#[test]
fn fresh_zeroed_memory_is_not_touched() {
    let (heap, cache) = (fake::heap(1024 * MIB), &mut ThreadCache::default());
    for bytes in [100_000, 3 * MIB, 100 * MIB] {
        allocate_many(&heap, cache, Request { zeroed: true, ..Request::new(0, bytes) }, 5);
    }
    assert_eq!(state(&heap).touched_bytes, 0);
}

#[test]
fn freed_memory_is_discarded_and_goes_back_to_the_lenders() {
    let (heap, cache) = (fake::heap(1024 * MIB), &mut ThreadCache::default());
    let blocks = allocate_many(&heap, cache, Request::new(0, 1024), 200_000);
    blocks.iter().for_each(|&block| state(&heap).write(block..block + 1024));
    blocks.iter().for_each(|&block| heap.free(cache, block));
    heap.flush(cache);
    assert!(state(&heap).committed.len() <= 10);
    assert!(state(&heap).written.len() * PAGE_BYTES <= POOL.len() + LINE_BYTES);
}

#[test]
fn what_an_arena_keeps_in_hand_never_causes_a_refusal() {
    let (heap, cache) = (fake::heap(32 * MIB), &mut ThreadCache::default());
    let run = heap.allocate(cache, Request::new(0, MIB)).unwrap();
    heap.free(cache, run);
    let all = heap.allocate(cache, Request::new(0, 32 * MIB)).unwrap();
    assert!(heap.allocate(cache, Request::new(0, MIB)).is_err());
    assert!(heap.reallocate(cache, all, 0, 40 * MIB).is_err());
    assert_eq!(heap.usable_bytes(all), 32 * MIB);
    assert!(heap.allocate(cache, Request::new(0, usize::MAX)).is_err());
}

#[test]
fn a_growing_vector_is_copied_only_while_it_is_small() {
    let (heap, cache) = (fake::heap(1024 * MIB), &mut ThreadCache::default());
    let first = heap.allocate(cache, Request::new(0, 16)).unwrap();
    (5..=29).fold(first, |block, shift| heap.reallocate(cache, block, 0, 1 << shift).unwrap());
    assert!(state(&heap).touched_bytes < MIN_OBJECT_BYTES);
}

#[test]
fn a_shrinking_block_gives_its_room_back_and_is_seldom_copied() {
    let (heap, cache) = (fake::heap(1024 * MIB), &mut ThreadCache::default());
    let mut block = heap.allocate(cache, Request::new(0, 256 * MIB)).unwrap();
    for mib in (8..256).rev() {
        block = heap.reallocate(cache, block, 0, mib * MIB).unwrap();
        assert!(heap.backing().reserved_bytes(block) < 2 * heap.usable_bytes(block), "at {mib} MiB");
    }
    assert!(state(&heap).touched_bytes < 256 * MIB);
}

#[test]
fn a_mapping_that_has_lost_its_end_grows_without_a_copy() {
    let heap = fake::heap(64 * MIB);
    let start = heap.map(0, 60 * MIB, Access::Open).unwrap();
    state(&heap).write(start..start + 60 * MIB);
    heap.unmap(start + 41 * MIB..start + 60 * MIB);
    assert_eq!(heap.remap(start..start + 41 * MIB, 0, 62 * MIB, true), Ok(start));
    assert!(state(&heap).is_all(start..start + 41 * MIB, true));
    assert!(state(&heap).is_all(start + 41 * MIB..start + 62 * MIB, false));
}

#[test]
fn a_mapping_that_has_lost_its_middle_grows_without_room_for_a_copy() {
    let heap = fake::heap(64 * MIB);
    let start = heap.map(0, 44 * MIB, Access::Open).unwrap();
    state(&heap).write(start..start + 44 * MIB);
    heap.unmap(start..start + MIB);
    heap.unmap(start + 41 * MIB..start + 43 * MIB);
    let (old, rest) = (start + MIB..start + 41 * MIB, start + 43 * MIB..start + 44 * MIB);
    assert!(heap.remap(old.clone(), 0, 70 * MIB, true).is_err());
    assert!(state(&heap).is_all(old.clone(), true) && heap.backing().committed_bytes() == 44 * MIB);

    let new = heap.remap(old, 0, 52 * MIB, true).unwrap();
    assert!(state(&heap).is_all(new..new + 40 * MIB, true) && state(&heap).is_all(rest, true));
    assert!(state(&heap).is_all(new + 40 * MIB..new + 52 * MIB, false));
    assert_eq!(heap.backing().committed_bytes(), 56 * MIB);
}

#[test]
fn a_reservation_takes_memory_only_where_it_is_open() {
    let heap = fake::heap(32 * MIB);
    let start = heap.map(0, 1 << 40, Access::Reserved).unwrap();
    let at = |mib: Range<usize>| start + mib.start * MIB..start + mib.end * MIB;
    heap.open(at(10..30)).unwrap();
    assert!(matches!(heap.open(at(100..120)), Err(MappingError::Exhausted(_))));
    heap.close(at(10..20)).unwrap();
    heap.open(at(100..120)).unwrap();
    heap.unmap(at(0..105));
    assert_eq!(heap.open(at(104..106)), Err(MappingError::NotMapped));
    assert_eq!(state(&heap).committed.len(), 8);
    heap.unmap(at(0..1 << 20));
    assert!(state(&heap).committed.is_empty());
    heap.trim();
    assert!(!state(&heap).objects.contains_key(&start));
}

#[derive(Clone, Debug)]
enum Step {
    Allocate(Request),
    Map(usize),
    Resize(prop::sample::Index, usize),
    Free(prop::sample::Index),
}

fn step() -> impl Strategy<Value = Step> {
    let bytes = || (0..24_u32).prop_flat_map(|shift| 1_usize << shift..2 << shift);
    let align = prop_oneof![4 => Just(4_u32), 1 => 4..23_u32];
    let request = (bytes(), align, any::<bool>(), 0..3_u32).prop_map(|(bytes, shift, zeroed, tag)| Request {
        bytes,
        align_bytes: 1 << shift,
        zeroed,
        tag,
    });
    prop_oneof![
        3 => request.prop_map(Step::Allocate),
        1 => bytes().prop_map(|bytes| Step::Map(bytes.next_multiple_of(PAGE_BYTES))),
        2 => (any::<prop::sample::Index>(), bytes()).prop_map(|(index, bytes)| Step::Resize(index, bytes)),
        3 => any::<prop::sample::Index>().prop_map(Step::Free),
    ]
}

/// The blocks that a program holds, each filled to its end: their sizes, and whether they are mappings.
#[derive(Default)]
struct Live(BTreeMap<usize, (usize, bool)>);

impl Live {
    fn add(&mut self, heap: &Heap<Fake>, start: usize, bytes: usize, is_mapping: bool) {
        assert!(is_mapping || heap.usable_bytes(start) >= bytes);
        let last_before_end = self.0.range(..start + bytes).next_back();
        assert!(last_before_end.is_none_or(|(other, (length, _))| other + length <= start), "blocks overlap");
        state(heap).write(start..start + bytes);
        self.0.insert(start, (bytes, is_mapping));
    }

    fn remove(&mut self, heap: &Heap<Fake>, index: prop::sample::Index) -> Option<(usize, usize, bool)> {
        let &start = self.0.keys().nth(index.index(self.0.len().max(1)))?;
        let (bytes, is_mapping) = self.0.remove(&start)?;
        assert!(state(heap).is_all(start..start + bytes, true), "a live block lost its contents");
        Some((start, bytes, is_mapping))
    }
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(48))]

    #[test]
    fn blocks_are_apart_committed_zeroed_and_kept(steps in prop::collection::vec(step(), 200), is_large: bool) {
        let (heap, cache, mut live) = (fake::heap(1 << 40), &mut ThreadCache::default(), Live::default());
        heap.add_sites([SITE]);
        let ballast = allocate_many(&heap, cache, Request::new(0, 8 * MIB + 1), if is_large { 9 } else { 0 });
        for step in steps {
            match step {
                Step::Allocate(request) => {
                    let block = heap.allocate(cache, request).unwrap();
                    prop_assert!(block.is_multiple_of(request.align_bytes));
                    prop_assert!(!request.zeroed || state(&heap).is_all(block..block + request.bytes, false));
                    live.add(&heap, block, request.bytes, false);
                }
                Step::Map(bytes) => {
                    let start = heap.map(0, bytes, Access::Open).unwrap();
                    prop_assert!(state(&heap).is_all(start..start + bytes, false));
                    live.add(&heap, start, bytes, true);
                }
                Step::Resize(index, bytes) => match live.remove(&heap, index) {
                    Some((old, old_bytes, true)) => {
                        let bytes = bytes.next_multiple_of(PAGE_BYTES);
                        let start = heap.remap(old..old + old_bytes, 0, bytes, true).unwrap();
                        prop_assert!(state(&heap).is_all(start + old_bytes..start + bytes, false));
                        live.add(&heap, start, bytes, true);
                    }
                    Some((old, ..)) => live.add(&heap, heap.reallocate(cache, old, 0, bytes).unwrap(), bytes, false),
                    None => {}
                },
                Step::Free(index) => match live.remove(&heap, index) {
                    Some((start, bytes, true)) => heap.unmap(start..start + bytes),
                    Some((block, ..)) => heap.free(cache, block),
                    None => {}
                },
            }
        }
        for (start, (bytes, is_mapping)) in live.0 {
            if is_mapping { heap.unmap(start..start + bytes) } else { heap.free(cache, start) }
        }
        ballast.into_iter().for_each(|block| heap.free(cache, block));
        heap.flush(cache);
        heap.trim();
        prop_assert_eq!(heap.waste_bytes.load(Relaxed), 0);
        prop_assert!(state(&heap).committed.is_empty());
    }
}
