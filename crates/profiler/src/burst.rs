//! Measures a burst: the heap addresses of consecutive executions of one access, in one thread.
//!
//! In the order of time they show steps and jumps. In the order of address they show the rest: neighbours that were
//! touched one after the other are appends, however many cursors took turns; the gaps' greatest common divisor is the
//! record's size, however few records were touched; and the small gaps add up to the range that was worked in.

use std::ops::Range;

use farside_plan::{AccessProfile, Layout, Motion};

use crate::heap::Heap;
use crate::shadow::Owner;

/// A move of up to this many bytes is a step, for it stays within a stream's line.
const STEP_BYTES: usize = 32 << 10;
/// Addresses this close together can be successive appends.
const NEIGHBOUR_BYTES: usize = 256;
/// A gap of more than this part of the heap's peak separates two ranges. It is several times the mean gap of a full
/// burst that is spread over the whole heap.
const RANGE_RESOLUTION: u64 = 1024;

#[derive(Clone, Copy)]
pub struct Sample {
    pub address: usize,
    pub owner: Owner,
    /// Its position in the burst.
    pub time: u32,
}

/// Measures `samples`, and replaces the previous burst's `ranges` with this one's.
pub fn measure(samples: &mut [Sample], ranges: &mut Vec<Range<usize>>, heap: &Heap) -> AccessProfile {
    let mut profile = AccessProfile::default();
    profile.motion.touches = samples.len() as f64;
    measure_steps(samples, &mut profile.motion);

    samples.sort_by_key(|sample| sample.address);
    measure_appends(samples, &mut profile.motion);
    let gap_bytes = usize::try_from(heap.peak_bytes() / RANGE_RESOLUTION).unwrap_or(usize::MAX).max(NEIGHBOUR_BYTES);
    measure_ranges(samples, gap_bytes, ranges, &mut profile.motion);
    measure_objects(samples, heap, &mut profile);
    let Motion { touches, repeats, forward, backward, .. } = profile.motion;
    if (forward + backward) * 2.0 < touches - repeats {
        profile.jumping = profile.motion;
    }
    profile
}

fn measure_steps(in_time: &[Sample], motion: &mut Motion) {
    for [from, to] in in_time.array_windows() {
        let bytes = to.address.abs_diff(from.address);
        if bytes == 0 {
            motion.repeats += 1.0;
        } else if bytes <= STEP_BYTES && to.address > from.address {
            motion.forward += 1.0;
            motion.forward_bytes += bytes as f64;
        } else if bytes <= STEP_BYTES {
            motion.backward += 1.0;
            motion.backward_bytes += bytes as f64;
        }
    }
}

fn measure_appends(by_address: &[Sample], motion: &mut Motion) {
    for [low, high] in by_address.array_windows() {
        match high.address - low.address {
            1..=NEIGHBOUR_BYTES if low.time < high.time => motion.appends += 1.0,
            0..=NEIGHBOUR_BYTES => motion.disorders += 1.0,
            _ => {}
        }
    }
    motion.cursors = (motion.touches - motion.appends) * motion.touches;
}

fn measure_ranges(by_address: &[Sample], gap_bytes: usize, ranges: &mut Vec<Range<usize>>, motion: &mut Motion) {
    if !ranges.is_empty() {
        let revisited = |sample: &&Sample| {
            let next = ranges.partition_point(|range| range.end <= sample.address);
            ranges.get(next).is_some_and(|range| range.contains(&sample.address))
        };
        motion.compared = motion.touches;
        motion.revisits = by_address.iter().filter(revisited).count() as f64;
    }
    let runs = by_address.chunk_by(|low, high| high.address - low.address <= gap_bytes);
    *ranges = runs.map(|run| run[0].address..run[run.len() - 1].address + 1).collect();
    motion.ranges = ranges.len() as f64 * motion.touches;
    motion.range_bytes = ranges.iter().map(Range::len).sum::<usize>() as f64 * motion.touches;
}

fn measure_objects(by_address: &[Sample], heap: &Heap, profile: &mut AccessProfile) {
    // Small allocations lie differently in a far arena, so their spacing here says nothing.
    let (mut stride, mut first_offset, mut in_large) = (0, None, 0.0);
    for run in by_address.chunk_by(|low, high| low.owner == high.owner) {
        let context = match run[0].owner {
            Owner::Small(context) => context,
            Owner::Large(number) => {
                let object = heap.object(number);
                for offset in run.iter().map(|sample| sample.address - object.range.start) {
                    stride = gcd(offset.abs_diff(*first_offset.get_or_insert(offset)), stride);
                }
                in_large += run.len() as f64;
                object.context
            }
        };
        *profile.contexts.entry(context).or_default() += run.len() as f64;
    }
    if let Some(offset) = first_offset.and_then(|offset| offset.checked_rem(stride))
        && let (Ok(stride), Ok(offset)) = (stride.try_into(), offset.try_into())
    {
        profile.layouts.push((Layout { stride, offset }, in_large));
    }
}

fn gcd(mut a: usize, mut b: usize) -> usize {
    while b != 0 {
        (a, b) = (b, a % b);
    }
    a
}

#[cfg(test)]
mod tests {
    use super::*;

    const BASE: usize = (1 << 32) + 16;
    const BYTES: usize = 64 << 20;

    fn scramble(i: usize) -> usize {
        let x = (i + 1).wrapping_mul(0x9e37_79b9_7f4a_7c15);
        (x ^ (x >> 32)).wrapping_mul(0xbf58_476d_1ce4_e5b9) >> 32
    }

    fn burst(ranges: &mut Vec<Range<usize>>, mut offset: impl FnMut(usize) -> usize) -> AccessProfile {
        let heap = Heap::new();
        heap.allocate(BASE, BYTES, 0);
        let sample = |time: u32| Sample { address: BASE + offset(time as usize), owner: Owner::Large(0), time };
        measure(&mut (0..16_384).map(sample).collect::<Vec<_>>(), ranges, &heap)
    }

    #[test]
    fn a_filtered_scan_still_shows_its_record() {
        let profile = burst(&mut Vec::new(), |i| (i * 10 + scramble(i) % 10) * 128 + 24);
        assert_eq!(profile.layouts, [(Layout { stride: 128, offset: 24 }, 16_384.0)]);
        assert_eq!(profile.motion.forward, 16_383.0);
    }

    #[test]
    fn interleaved_appends_count_their_cursors() {
        let mut ends: Vec<_> = (0..1000).map(|bin| bin << 16).collect();
        let motion = burst(&mut Vec::new(), |i| {
            ends[scramble(i) % 1000] += 8;
            ends[scramble(i) % 1000]
        })
        .motion;
        assert_eq!((motion.cursors / motion.touches, motion.disorders), (1000.0, 0.0));
    }

    #[test]
    fn random_accesses_show_their_range_and_whether_it_moved() {
        let mut ranges = Vec::new();
        let mut tile = |start| burst(&mut ranges, |i| start + scramble(i + start) % (1 << 17) * 8).motion;
        let (first, moved, stayed) = (tile(0), tile(8 << 20), tile((8 << 20) + 8));
        assert!((1.0e6..1.1e6).contains(&(first.range_bytes / first.touches)));
        assert!(first.disorders > first.appends / 2.0);
        assert_eq!((first.compared, moved.revisits), (0.0, 0.0));
        assert!(stayed.revisits > 0.99 * stayed.compared);
    }
}
