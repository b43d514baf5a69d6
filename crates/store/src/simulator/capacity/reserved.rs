//! Reservations that hold no more than the rule for sizing asks, in a cluster that has no other room. Each must be granted whole.

use farside_wire::{MIN_LARGE_SHARE_BYTES, Member, SLAB_UNIT_BYTES, large_share_bytes, sized_heap_bytes};

use super::Cluster;
use crate::protocol::{Config, slab_limits};

const LARGE_SHARE_UNITS: u64 = MIN_LARGE_SHARE_BYTES / SLAB_UNIT_BYTES;
/// The usual slab of the cache.
const SLAB_UNITS: u64 = 32;

/// In every other seed, the last job has no reservation, and takes all that it can before the others begin.
pub fn run(seed: u64) {
    let mut rng = fastrand::Rng::with_seed(!seed);
    let (count, jobs) = (rng.choice([4, 5, 6, 8, 12]).unwrap(), rng.u64(2..5));
    let hosts = if count > 5 && rng.bool() { count / 2 } else { count };
    let share_units = rng.u64(20..2 * LARGE_SHARE_UNITS);
    let lenders = Vec::from_iter((0..count).map(|index| (index % hosts, jobs * share_units)));
    let mut cluster = Cluster::new(seed, &lenders, jobs, 1);
    let reserved_units = most_reserved_units(&cluster, share_units);
    let reserved_bytes = reserved_units * SLAB_UNIT_BYTES;
    cluster.configure(|config| Config { reserved_bytes, ..config });
    let reserving = jobs - seed % 2;
    (0..reserving).for_each(|job| cluster.hold(job, share_units));
    (0..50).for_each(|_| cluster.step());
    if reserving < jobs {
        for units in [64, 8, 1] {
            while cluster.take_array(cluster.jobs.len() - 1, units) {}
        }
    }

    // Slabs are as large as on lenders that have room for many more such jobs.
    let vast = cluster.lenders.iter().map(|it| Member { capacity_bytes: 1 << 40, ..it.member.clone() });
    let limits = slab_limits(&Vec::from_iter(vast), reserved_bytes).map(|it| SLAB_UNITS.min(it / SLAB_UNIT_BYTES));
    let mut left = Vec::from_iter((0..).zip((0..reserving).map(|_| reserved_units)));
    while let Some((job, left_units)) = rng.choice(&mut left) {
        let most_units = (reserved_units >> rng.u32(..5)).max(1);
        let units = rng.u64(1..=most_units).min(*left_units);
        assert!(
            limits.into_iter().any(|slab_units| cluster.take_cut(*job, units, slab_units)),
            "{units} of the last {left_units} of {reserved_units} units were refused, in shares of {share_units}: {:?}",
            cluster.books()
        );
        *left_units -= units;
        left.retain(|&(_, left_units)| left_units > 0);
    }
    cluster.run_until("safe", Cluster::has_room_for_any_loss);
}

/// The most for which `farside run --reserve` would make do with such a share on each lender.
fn most_reserved_units(cluster: &Cluster, share_units: u64) -> u64 {
    let sized_units = |units| {
        sized_heap_bytes(&Vec::from_iter(cluster.lenders.iter().map(|lender| (lender.member.host.as_str(), units))))
    };
    let is_large = large_share_bytes(sized_units(share_units) * SLAB_UNIT_BYTES, cluster.lenders.len()).is_some();
    let remnant_units = if is_large { 0 } else { (share_units / 16).max(8) };
    sized_units(share_units - remnant_units)
}

#[test]
fn reservations_that_hold_what_the_sizing_rule_asks_are_granted_whole_in_a_full_cluster() {
    crate::simulator::run_in_clusters(0..60, run);
}
