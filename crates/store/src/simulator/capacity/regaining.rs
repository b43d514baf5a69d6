//! Full clusters in which the room for repair was once given away, or did not return, or in which a drain stood still.

use farside_wire::control::{Command, Help};
use farside_wire::{JobId, SLAB_UNIT_BYTES, SlabId};

use super::{Cluster, MAX_STEPS};
use crate::simulator::run_in_clusters;

impl Cluster {
    /// The jobs allocate until they are refused, and no slab is without room for its repair at any step.
    fn fill_safely(&mut self) {
        self.fill(|it| assert!(it.has_room_for_any_loss(), "a slab has no room for its repair: {:?}", it.books()));
    }

    /// For longer than a heartbeat, the lender tells the jobs that another wants it to make way for a copy.
    fn appeal_through(&mut self, index: usize, check: impl Fn(&Self)) {
        for _ in 0..150 {
            self.send_as_stranger(
                index,
                Command::Appeal(Help::MakeWay { bytes: SLAB_UNIT_BYTES, fruitless_rounds: None }),
            );
            self.step();
            check(self);
        }
    }

    /// A job that has no coordinator here gives the lender a command.
    pub(super) fn send_as_stranger(&mut self, index: usize, command: Command) {
        let (stranger, ledger) = (JobId(u64::MAX), self.lenders[index].ledger.as_mut().unwrap());
        ledger.open_session(stranger, 1);
        ledger.handle_command(stranger, 1, command, |_| Some(()));
    }
}

/// Three lenders are granted their whole bound. The fourth adds nothing to that, and brings a margin with it.
#[test]
fn a_loss_is_over_although_a_tiny_lender_joins_with_the_replacement() {
    run_in_clusters(0..20, |seed| {
        let mut cluster = Cluster::new(seed, &[(0, 47), (1, 47), (2, 47)], 3, 1);
        assert!(cluster.take(0, &[1; 20]));
        cluster.lose(0);
        cluster.join("0".into(), 47);
        cluster.join("2".into(), 1);
        cluster.run_until("safe again", Cluster::has_room_for_any_loss);
        cluster.fill_safely();
    });
}

/// Without its largest lender, the second host holds 128 units. No holder of a copy is nearly full by then.
#[test]
fn a_job_with_stale_hints_is_not_granted_the_margin_of_two_unequal_hosts() {
    run_in_clusters(0..100, |seed| {
        let lenders = [(0, 64), (0, 64), (0, 160), (0, 160), (1, 64), (1, 64), (1, 160)];
        let mut cluster = Cluster::new(seed, &lenders, 2, 1);
        (0..seed).for_each(|_| cluster.step());
        assert!(cluster.take_array(0, 120));
        while cluster.take_array(1, 2) {}
        assert_eq!(cluster.granted_units(), 124);
    });
}

/// The lenders shrink until the heap is all that they could repair, which is more than they would grant.
#[test]
fn the_room_for_repair_returns_after_a_shrink_has_taken_the_margin() {
    run_in_clusters(0..100, |seed| {
        let mut cluster = Cluster::new(seed, &[(0, 32), (1, 40), (2, 32), (3, 32), (4, 32)], 2, 1);
        (0..49).for_each(|slab| assert!(cluster.take(slab % 2, &[1])));
        for _ in 0..50 {
            cluster.shrink(&[2, 40, 32, 32, 32]);
            (0..20).for_each(|_| cluster.step());
        }
        cluster.run_until("safe", Cluster::has_room_for_any_loss);
        (1..5).for_each(|index| cluster.replace(index));
    });
}

#[test]
fn jobs_still_move_copies_for_each_other_after_a_lender_has_died_in_an_appeal() {
    run_in_clusters(0..60, |seed| {
        let mut cluster = Cluster::new(seed, &Vec::from_iter((0..7).map(|index| (index % 3, 64))), 4, 1);
        for units in [18, 2] {
            let mut rng = cluster.rng.fork();
            while cluster.take_array(rng.usize(..4), units) {}
        }
        for index in 0..3 {
            cluster.appeal_through(index, |_| ());
            cluster.replace(index);
        }
    });
}

/// The first drain is taken back while a copy is moving within its host, so that slab has three copies when the second begins.
#[test]
fn a_drain_ends_although_a_slabs_other_copy_was_moving_when_it_began() {
    run_in_clusters(0..100, |seed| {
        let mut cluster = Cluster::new(seed, &[(0, 128), (1, 64)].repeat(5), 1, 1);
        while cluster.granted_units() < 240 {
            assert!(cluster.take(0, &[4]));
        }
        cluster.lenders[0].member.draining = true;
        cluster.announce();
        let moving = |it: &Cluster| it.slabs().into_iter().find(|slab| slab.holders.len() == 3);
        cluster.run_until("moving", |it| moving(it).is_some());
        cluster.lenders[0].member.draining = false;
        cluster.drain(moving(&cluster).unwrap().holders.into_iter().find(|holder| holder % 2 == 1).unwrap());
    });
}

/// Only the newcomer has free memory, all of it promised. It refuses so many pulls that some are always under way.
#[test]
fn a_drain_ends_although_its_refused_pulls_never_cease() {
    run_in_clusters(0..20, |seed| {
        let mut cluster = Cluster::new(seed, &Vec::from_iter((0..6).map(|host| (host, 128))), 1, 1);
        while cluster.granted_units() < 304 {
            assert!(cluster.take(0, &[1; 4]));
        }
        cluster.replace(0);
        cluster.drain(1);
    });
}

/// Three lenders cannot repair this heap, so the job must give up on a standby elsewhere. Each of its rounds lasts for 13 s.
#[test]
fn a_drain_ends_beside_a_living_job_that_never_answers_appeals() {
    run_in_clusters(0..20, |seed| {
        let mut cluster = Cluster::new(seed, &[(0, 32), (1, 32), (2, 32), (3, 32)], 1, 1);
        cluster.send_as_stranger(0, Command::Reserve { slab: SlabId(0), bytes: SLAB_UNIT_BYTES, replaces: None });
        assert!(cluster.take(0, &[1; 36]));
        cluster.lenders[1].member.draining = true;
        cluster.announce();
        // Time for an effort's eight rounds, and for those that lead to giving up.
        let has_ended = (0..3 * MAX_STEPS).any(|_| {
            cluster.send_as_stranger(0, Command::Ping);
            cluster.step();
            cluster.lenders[1].ledger.as_ref().unwrap().needed_bytes() == 0
        });
        assert!(has_ended, "never drained: {:?}", cluster.books());
    });
}

#[test]
fn no_promise_is_given_back_for_an_appeal_that_is_older_than_a_drain() {
    run_in_clusters(0..10, |seed| {
        let mut cluster = Cluster::new(seed, &[(0, 32), (1, 32), (2, 32), (3, 32)], 1, 1);
        assert!(cluster.take(0, &[1; 46]));
        cluster.lenders[1].member.draining = true;
        cluster.announce();
        for index in [0, 2] {
            cluster
                .appeal_through(index, |it| assert!(it.has_room_for_any_loss(), "a promise is gone: {:?}", it.books()));
        }
    });
}
