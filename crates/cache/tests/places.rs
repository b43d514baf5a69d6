//! Objects commit and free lines at random under a quota, against a plain map.

#[expect(dead_code, reason = "the other tests use the rest")]
mod support;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use farside_abi::LINE_BYTES;
use farside_cache::{Object, ObjectSpec};

const QUOTA_LINES: usize = 48;
const OBJECT_LINES: usize = 32;

/// One of two words of a committed line.
fn word(line: usize, half: usize) -> &'static AtomicU64 {
    // SAFETY: far addresses stay valid, and a line is aligned.
    unsafe { &*((line + half * LINE_BYTES / 2) as *const AtomicU64) }
}

#[test]
fn lines_are_granted_up_to_the_quota_and_keep_their_words_whoever_had_their_places() {
    let cache = support::start_with(48 << 20, |config| config.limit_bytes = Some((QUOTA_LINES * LINE_BYTES) as u64));
    let create = |stripe_width| {
        cache.space.create(ObjectSpec { stripe_width, ..ObjectSpec::new(OBJECT_LINES * LINE_BYTES) }).unwrap()
    };
    let mut objects: Vec<Object> = (0..4).map(create).collect();
    let (mut rng, mut model) = (fastrand::Rng::with_seed(1), BTreeMap::<usize, [u64; 2]>::new());
    for step in 1..=300 {
        let (index, first) = (rng.usize(..objects.len()), rng.usize(..OBJECT_LINES));
        let (object, end) = (objects[index], rng.usize(first..OBJECT_LINES.min(first + 16)) + 1);
        let range = object.range().start + first * LINE_BYTES..object.range().start + end * LINE_BYTES;
        match rng.u8(..16) {
            0 => {
                model.retain(|line, _| !object.range().contains(line));
                cache.space.destroy(object);
                objects[index] = create(index);
            }
            1..7 => {
                model.retain(|line, _| !range.contains(line));
                cache.space.decommit(object, range);
            }
            _ => {
                let new: Vec<_> = range.clone().step_by(LINE_BYTES).filter(|line| !model.contains_key(line)).collect();
                let fits = model.len() + new.len() <= QUOTA_LINES;
                assert_eq!(cache.space.commit(object, range).is_ok(), fits, "at step {step}");
                for line in new.into_iter().filter(|_| fits) {
                    let (half, words) = (rng.usize(..2), model.entry(line).or_default());
                    words[half] = step;
                    word(line, half).store(step, Relaxed);
                    cache.pager.retire(line);
                }
            }
        }
        for (&line, &words) in &model {
            assert_eq!([0, 1].map(|half| word(line, half).load(Relaxed)), words, "at step {step}");
        }
        let places: BTreeSet<_> = model.keys().map(|&line| cache.place(line).unwrap()).collect();
        assert_eq!(places.len(), model.len());
    }
    objects.into_iter().for_each(|object| cache.space.destroy(object));
    assert_eq!(cache.space.spare_bytes(), 0);
}
