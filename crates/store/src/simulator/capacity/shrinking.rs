//! Some lenders, or all, are told at once to lend less. They keep what the cluster could not repair without them.

use farside_wire::SLAB_UNIT_BYTES;

use super::Cluster;
use super::sizing::Sizing;

impl Cluster {
    /// Moves each lender towards its target and lists it, as `farside lend` does. A lender drains until it fits.
    pub(super) fn shrink(&mut self, target_units: &[u64]) {
        let mut has_changed = false;
        for (lender, units) in self.lenders.iter_mut().zip(target_units) {
            let Some(ledger) = &mut lender.ledger else { continue };
            ledger.resize(units * SLAB_UNIT_BYTES);
            let listed = (units * SLAB_UNIT_BYTES, ledger.excess_bytes() > 0);
            has_changed |= listed != (lender.member.capacity_bytes, lender.member.draining);
            (lender.member.capacity_bytes, lender.member.draining) = listed;
        }
        if has_changed {
            self.announce();
        }
    }
}

pub fn run(seed: u64) {
    let mut rng = fastrand::Rng::with_seed(!seed);
    let count = rng.choice([3, 3, 4, 4, 5]).unwrap();
    let lenders: Vec<_> = (0..count).map(|host| (host, rng.choice([32, 32, 40]).unwrap())).collect();
    let mut cluster = Cluster::new(seed, &lenders, rng.u64(1..3), 1);
    let heap_units = rng.u64(1..=cluster.sized_units(Sizing::Tight));
    while cluster.granted_units() < heap_units {
        assert!(cluster.take(rng.usize(..cluster.jobs.len()), &[1]));
    }
    let shrinking = rng.usize(1..=count);
    let target = |&(index, units): &(usize, u64)| if index < shrinking { rng.u64(1..units) } else { units };
    let target_units: Vec<u64> = lenders.iter().map(target).collect();
    let could_fit = heap_units <= cluster.most_heap_units(target_units.iter().copied());
    for step in 0..1000 {
        if step % 20 == 0 {
            cluster.shrink(&target_units);
        }
        cluster.step();
        assert!(could_fit || cluster.has_room_for_any_loss(), "{target_units:?}: {:?}", cluster.books());
    }
    cluster.run_until("safe", Cluster::has_room_for_any_loss);
    cluster.lose(rng.usize(..count));
}
