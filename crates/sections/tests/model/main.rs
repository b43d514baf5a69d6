//! Random nests under random plans, against plain memory.
//!
//! Threads share the objects' lines but not their bytes, and pass their bytes on at barriers. So each has sections
//! fighting over objects, lines being mapped under its buffers, and other threads' stores to see after an acquire.
//! `FARSIDE_SEEDS` sets the number of rounds. Half as many come first that also have sectors, two runahead slices and forecasts.
#![allow(unsafe_op_in_unsafe_fn, clippy::undocumented_unsafe_blocks, clippy::cast_possible_truncation)]

mod compiled;
#[expect(dead_code, reason = "only its lenders are needed")]
#[path = "../../../cache/tests/support/mod.rs"]
mod support;

use std::ops::Range;
use std::sync::Barrier;

use compiled::{Loop, Step, with_shared};
use farside_abi::{Access, Effect, Kind, LINE_BYTES, Lookup, NO_RUNAHEAD, Section};
use farside_cache::ObjectSpec;
use fastrand::Rng;

const THREADS: usize = 3;
const OBJECTS: usize = 4;
const OBJECT_BYTES: usize = 9 * LINE_BYTES;
/// Threads own stripes that do not end where lines do.
const STRIPE_BYTES: usize = 3 * LINE_BYTES / 4 + 40;
const STEPS: usize = 30_000;

struct Memory {
    objects: Vec<usize>,
    /// Where each object's bytes are mirrored.
    mirrors: Vec<usize>,
}

impl Memory {
    fn mirror(&self, address: usize) -> *mut u8 {
        let object = self.objects.iter().position(|&start| (start..start + OBJECT_BYTES).contains(&address)).unwrap();
        (self.mirrors[object] + address - self.objects[object]) as *mut u8
    }

    fn rest_of_stripe(&self, address: usize) -> usize {
        let start = self.objects.iter().filter(|&&start| start <= address).max().unwrap();
        STRIPE_BYTES - (address - start) % STRIPE_BYTES
    }

    fn stripe(&self, object: usize, owner: usize, rng: &mut Rng) -> Range<usize> {
        let stripe = owner + THREADS * rng.usize(..OBJECT_BYTES / STRIPE_BYTES / THREADS);
        let start = self.objects[object] + stripe * STRIPE_BYTES;
        start..start + STRIPE_BYTES
    }
}

fn random_loop(rng: &mut Rng, is_rich: bool) -> Loop {
    let (mut sections, mut accesses) = (Vec::new(), Vec::new());
    for section in 0..rng.u32(1..5) {
        let kinds = [
            Kind::Guard,
            Kind::Tile,
            Kind::Stream,
            Kind::Fields,
            Kind::Combining,
            Kind::Gather,
            Kind::Scatter,
            Kind::Partition,
            Kind::Growth,
        ];
        let (kind, writes, width) = (rng.choice(kinds).unwrap(), rng.bool(), rng.choice([1, 4, 8, 12, 16]).unwrap());
        let aligned = writes || rng.bool();
        let (kind, aligned) = match is_rich.then(|| rng.u8(..4)) {
            Some(0) => (Kind::Shared, aligned),
            Some(1) => (Kind::Gather, false),
            _ => (kind, aligned),
        };
        let runahead = u32::from(is_rich && rng.bool());
        let mut add = |stores: bool, offset| {
            let effect = match stores {
                false => Effect::Load,
                true if kind == Kind::Fields && section % 2 == 0 => Effect::ElidableStore,
                true => Effect::Store,
            };
            let (column_offset, column_width) = (offset, width);
            accesses.push(Access {
                section,
                effect,
                width,
                offset,
                column_offset,
                column_width,
                forecaster: NO_RUNAHEAD,
            });
        };
        match kind {
            Kind::Stream => (0..2).for_each(|_| add(false, 0)),
            Kind::Combining | Kind::Scatter | Kind::Partition => add(true, 0),
            Kind::Growth => (0..2).for_each(|_| add(true, 0)),
            Kind::Fields => {
                [(false, 0), (false, 20), (writes, 20)].into_iter().for_each(|(stores, at)| add(stores, at))
            }
            Kind::Gather if !aligned => [0, 16].into_iter().for_each(|offset| add(false, offset)),
            _ => [false, writes].into_iter().for_each(|stores| add(stores, 0)),
        }
        if kind == Kind::Growth && writes {
            accesses.last_mut().unwrap().width += 3;
        }
        if is_rich && kind == Kind::Gather && !aligned {
            accesses.push(Access { forecaster: 1 - runahead, ..accesses[accesses.len() - 2] });
        }
        sections.push(Section {
            kind,
            runahead,
            stride: rng.choice([40, 96, 128, -48]).unwrap(),
            record_bytes: if aligned { rng.choice([4, 16, 64]).unwrap() } else { 32 },
            range_share: 0.0,
            lookup: if aligned { Lookup::Hashed } else { Lookup::InOrder },
            density: if rng.u8(..8) == 0 { 1.0 } else { 0.0 },
            site: c"model".as_ptr(),
        });
    }
    Loop::new(sections, accesses)
}

/// Each section mostly keeps to its kind's pattern and to one object, which another may have chosen too.
fn random_steps(nest: &Loop, memory: &Memory, owner: usize, rng: &mut Rng) -> Vec<Step> {
    let start = |rng: &mut Rng, object| {
        let stripe = memory.stripe(object, owner, rng);
        let near_a_line_end = stripe.start.next_multiple_of(LINE_BYTES) - rng.usize(..20_000);
        let at = if stripe.contains(&near_a_line_end) { near_a_line_end } else { rng.usize(stripe.clone()) };
        (at, stripe)
    };
    let mut cursors: Vec<(usize, Vec<_>)> = Vec::new();
    for section in nest.sections {
        let (object, count) = (
            rng.usize(..OBJECTS),
            if matches!(section.kind, Kind::Combining | Kind::Partition) { 1 << rng.u8(..9) } else { 1 },
        );
        cursors.push((object, (0..count).map(|_| start(rng, object)).collect()));
    }
    let (jump_odds, spread) = (rng.choice([300, 30_000]).unwrap(), rng.choice([200, 50_000]).unwrap());
    let mut steps = Vec::new();
    while steps.len() < STEPS {
        let index = rng.usize(..nest.accesses.len());
        let Access { section, width, offset, forecaster: NO_RUNAHEAD, .. } = nest.accesses[index] else { continue };
        let (Section { kind, stride, .. }, (object, cursors)) =
            (&nest.sections[section as usize], &mut cursors[section as usize]);
        let cursor = rng.usize(..cursors.len());
        let (at, stripe) = &mut cursors[cursor];
        let is_random = matches!(kind, Kind::Gather | Kind::Scatter | Kind::Growth | Kind::Shared);
        let address = *at + offset as usize + if is_random { rng.usize(..spread) } else { 0 };
        if address < stripe.start || address + width as usize > stripe.end || rng.u32(..jump_odds) == 0 {
            cursors[cursor] = start(rng, *object);
            continue;
        }
        steps.push((index, address));
        match kind {
            Kind::Fields => *at = at.wrapping_add_signed(*stride as isize * rng.isize(0..2)),
            _ if is_random => {}
            _ => *at += width as usize,
        }
    }
    steps
}

unsafe fn run(nest: &mut Loop, steps: &[Step], memory: &Memory, is_rich: bool, rng: &mut Rng) {
    let call_odds = rng.choice([200, if is_rich { 3000 } else { 1_000_000 }]).unwrap();
    nest.enter();
    for (at, &(index, address)) in steps.iter().enumerate() {
        let Access { effect, width, section, .. } = nest.accesses[index];
        let mirror = std::slice::from_raw_parts_mut(memory.mirror(address), width as usize);
        let opaque = rng.u32(..call_odds) == 0;
        nest.header(&steps[at..]);
        let pointer = if opaque {
            nest.leave();
            address as *mut u8
        } else {
            nest.pointer(index, address)
        };
        let mut access = |pointer| {
            let bytes = std::slice::from_raw_parts_mut(pointer, width as usize);
            if effect == Effect::Load {
                return assert_eq!(bytes, mirror, "step {at} at {address:#x} of {:?}", nest.sections[section as usize]);
            }
            // In some runs of steps, most updates change nothing.
            if effect != Effect::ElidableStore || (at / 5000) % 2 == 0 || at % 7 == 0 {
                rng.fill(mirror);
            }
            bytes.copy_from_slice(mirror);
        };
        if !opaque && nest.sections[section as usize].kind == Kind::Shared {
            with_shared(address, width as usize, effect != Effect::Load, access);
        } else {
            access(pointer);
        }
        if !opaque && nest.sections[section as usize].kind == Kind::Growth && rng.u8(..16) == 0 {
            let (_, from) = steps[at.saturating_sub(rng.usize(..50))];
            let most_bytes = 2 << rng.u8(..if at % 64 == 0 { 20 } else { 8 });
            let bytes = rng.usize(..most_bytes).min(memory.rest_of_stripe(from)).min(memory.rest_of_stripe(address));
            nest.copy(from, address, bytes);
            std::ptr::copy(memory.mirror(from), memory.mirror(address), bytes);
        }
        if opaque {
            // The call changes what look-ahead has fetched.
            for &(_, address) in steps[at..].iter().take(if is_rich { 40 } else { 0 }) {
                *memory.mirror(address) = rng.u8(..);
                (address as *mut u8).write_volatile(*memory.mirror(address));
            }
            nest.enter();
        }
    }
    nest.leave();
}

#[test]
fn sections_are_invisible() {
    let rounds = std::env::var("FARSIDE_SEEDS").map_or(12, |seeds| seeds.parse().unwrap());
    let mut mirrors = vec![vec![1u8; OBJECT_BYTES]; OBJECTS];
    mirrors.iter_mut().for_each(|mirror| mirror.fill(0));
    let resident_pages: usize =
        std::fs::read_to_string("/proc/self/statm").unwrap().split(' ').nth(1).unwrap().parse().unwrap();
    // The cache's slack leaves at most 34 MiB of this, for 72 MiB of objects.
    let cache = support::start(resident_pages * 4096 + (44 << 20));
    compiled::start_sections(cache, farside_launch::Governing::Restless);
    let spec = ObjectSpec {
        address_bytes: OBJECT_BYTES,
        align_bytes: LINE_BYTES,
        site: "model",
        stripe_width: 0,
        density: 0.0,
    };
    let memory = Memory {
        objects: (0..OBJECTS).map(|_| cache.space.allocate(spec).unwrap().range().start).collect(),
        mirrors: mirrors.iter_mut().map(|mirror| mirror.as_mut_ptr() as usize).collect(),
    };

    // The others would wait at the barrier for ever.
    let report = std::panic::take_hook();
    std::panic::set_hook(Box::new(move |panic| {
        report(panic);
        std::process::abort();
    }));
    let barrier = Barrier::new(THREADS);
    let work = |thread: usize, round: usize| {
        let mut rng = Rng::with_seed((round * THREADS + thread) as u64);
        let is_rich = round >= rounds;
        let (mut nest, mut turns) = (random_loop(&mut rng, is_rich), Vec::new());
        // A frame keeps its buffers over the turns, while its bytes go to the other threads and come back.
        let own_steps = random_steps(&nest, &memory, thread, &mut rng);
        for turn in 0..=THREADS {
            // A slice may outlive its loop, and so must what it reads.
            let steps = if turn % THREADS == 0 {
                own_steps.clone()
            } else {
                random_steps(&nest, &memory, (thread + turn) % THREADS, &mut rng)
            };
            unsafe { run(&mut nest, &steps, &memory, is_rich, &mut rng) };
            turns.push(steps);
            barrier.wait();
        }
        // What is leaked comes out of the budget, so the last rounds run in the least that a cache can have.
        if !is_rich {
            turns.leak();
        }
    };
    std::thread::scope(|scope| {
        for thread in 0..THREADS {
            scope.spawn(move || (rounds..rounds + rounds / 2).chain(0..rounds).for_each(|round| work(thread, round)));
        }
    });
    for (&object, mirror) in memory.objects.iter().zip(&mirrors) {
        assert!(unsafe { std::slice::from_raw_parts(object as *const u8, OBJECT_BYTES) } == mirror);
    }
    let ran = |kind| {
        farside_sections::stats()
            .iter()
            .any(|section| section.kind == kind && section.fetched_bytes + section.written_bytes > 0)
    };
    assert!(["stream", "fields", "combining", "gather", "scatter", "shared"].into_iter().all(ran));
}
