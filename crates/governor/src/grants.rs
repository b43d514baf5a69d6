//! Divides the room that is left beside pinned objects and loops' buffers, among those who would keep data in it.
//!
//! Each states a [`Want`]: the bytes that it could use, and the time that is at stake. Room goes in proportion to the stakes, and
//! what one cannot use goes to the others. That is the best division if every doubling of a cache saves as much as the last.
//!
//! Paged memory is always one of the parties. Its stake is the time spent on fetching what was evicted a moment ago, so it grows
//! as grants squeeze it, and a job that only scans has none.

/// Paged memory keeps one part in this many whatever its stake, so that scans have room to read ahead and to write behind.
const PAGED_PARTS: usize = 8;

/// A case for room.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Want {
    /// The most that could be used.
    pub bytes: usize,
    /// The seconds of threads' time that having all of it saves in each second, against having none.
    pub stake: f64,
}

/// What each of the `wants` gets of `room_bytes`. Paged memory has the rest, and at least `withheld_bytes`.
pub fn divide(room_bytes: usize, withheld_bytes: usize, paging_stake: f64, wants: &[Want]) -> Vec<usize> {
    let mut order: Vec<_> = (0..wants.len()).filter(|&one| wants[one].stake > 0.0).collect();
    let bytes_a_stake = |one: usize| wants[one].bytes as f64 / wants[one].stake;
    order.sort_by(|&a, &b| bytes_a_stake(a).total_cmp(&bytes_a_stake(b)));

    let mut grants = vec![0; wants.len()];
    let mut left_bytes = room_bytes.saturating_sub(withheld_bytes.max(room_bytes / PAGED_PARTS));
    for (place, &one) in order.iter().enumerate() {
        let stakes = paging_stake + order[place..].iter().map(|&other| wants[other].stake).sum::<f64>();
        #[expect(clippy::cast_possible_truncation, clippy::cast_sign_loss, reason = "it is a part of `left_bytes`")]
        let share_bytes = (left_bytes as f64 * (wants[one].stake / stakes)) as usize;
        grants[one] = wants[one].bytes.min(share_bytes).min(left_bytes);
        left_bytes -= grants[one];
    }
    grants
}

#[cfg(test)]
mod tests {
    use super::*;

    fn grants<const N: usize>(room_bytes: usize, paging_stake: f64, wants: [(usize, f64); N]) -> Vec<usize> {
        divide(room_bytes, 0, paging_stake, &wants.map(|(bytes, stake)| Want { bytes, stake }))
    }

    #[test]
    fn room_follows_the_stakes_and_what_one_cannot_use_goes_to_the_others() {
        assert_eq!(grants(800, 0.0, [(1000, 0.01)]), [700]);
        assert_eq!(grants(800, 0.0, [(1000, 0.0)]), [0]);
        assert_eq!(grants(800, 1.0, [(1000, 1.0)]), [350]);
        assert_eq!(grants(800, 1.0, [(1000, 3.0), (100, 4.0)]), [450, 100]);
        assert_eq!(divide(800, 300, 0.0, &[Want { bytes: 1000, stake: 1.0 }]), [500]);
    }

    #[test]
    fn more_room_never_shrinks_a_grant_or_paged_memory() {
        let mut random = fastrand::Rng::with_seed(1);
        for _ in 0..1000 {
            let (wants, stake) = ([(); 3].map(|()| (random.usize(..1 << 30), random.f64())), random.f64());
            let room_bytes = random.usize(..1 << 30);
            let [less, more] = [room_bytes, room_bytes + (1 << 20)].map(|bytes| {
                let grants = grants(bytes, stake, wants);
                [grants[0], grants[1], grants[2], bytes - grants.iter().sum::<usize>()]
            });
            assert!(less.iter().zip(more).all(|(&less, more)| less <= more), "{less:?} {more:?}");
        }
    }
}
