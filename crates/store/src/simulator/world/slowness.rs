//! The story of lenders that answer every command at once, but whose writes take many times as long, the network included.

use std::time::Duration;

use farside_wire::{SLAB_UNIT_BYTES, Secret};

use super::{FAULTY_TIME, World};
use crate::protocol::{Config, Notice, Placement};
use crate::simulator::Tally;
use crate::simulator::job::Control;
use crate::simulator::network::JOB;

const LENDERS: usize = 16;

impl World {
    /// So many lenders are slow. A lone one must be left if a write takes it a second: at 200 ms it is only about twice as slow as the
    /// others, with this network. Never is a quick one left. Then the usual faults begin.
    pub fn run_beside_slow_lenders(mut self, seed: u64, slow: usize, write_ms: u64) -> Tally {
        self.may_crash = !self.is_reckless;
        self.leave_slow_lenders(seed, slow, write_ms);
        while self.network.now < 6 * FAULTY_TIME {
            if self.network.one_in(self.calm_steps) {
                self.fault();
            }
            self.step(true);
        }
        self.recover()
    }

    /// A slow lender is left. Then all others but one crash, each after the last repair.
    pub fn run_down_to_a_slow_lender(mut self, seed: u64) -> Tally {
        self.wait_for_ever();
        self.leave_slow_lenders(seed, 1, 1000);
        for index in 2..LENDERS {
            self.lenders[index].is_alive = false;
            self.wait_until("a repair", |world| world.is_repaired());
        }
        assert!(self.lenders[0].ledger.used_bytes() > 0);
        self.recover()
    }

    fn leave_slow_lenders(&mut self, seed: u64, slow: usize, write_ms: u64) {
        let config = Config { unreachable_timeout: Duration::MAX, ..Config::new(JOB, Secret::from_bytes(b"")) };
        // A fence waits for a write, and that must not pass for silence.
        let config = Config { least_patience: Duration::from_secs(5), ..config };
        self.control = Control::new(&self.view, &config, seed);
        self.is_skewed = false;
        self.lenders.clear();
        self.network.outages.clear();
        self.hosts = usize::MAX;
        (0..LENDERS).for_each(|_| self.add_lender(None, 20));
        self.announce();
        for (index, lender) in self.lenders.iter_mut().enumerate() {
            lender.write_time = Duration::from_millis(if index < slow { write_ms } else { 20 });
        }
        self.control.coordinator.handle_reserve(0, &[SLAB_UNIT_BYTES; LENDERS], Placement::new(0));
        self.reserving += 1;
        let mut was_left = false;
        while self.network.now < 5 * FAULTY_TIME {
            self.step(true);
            // Once only one other lender lives, the slow one must take the second copies again.
            if self.lenders[1..].iter().filter(|lender| lender.is_alive).count() >= 2 {
                was_left = self.lenders[0].ledger.used_bytes() == 0;
            }
            // Or a slab could move for its heat.
            self.control.notices.retain(|notice| !matches!(notice, Notice::Read(..)));
        }
        let left = Vec::from_iter((0..LENDERS).filter(|&index| self.lenders[index].ledger.used_bytes() == 0));
        let named = Vec::from_iter((0..LENDERS).filter(|&index| self.lenders[index].ledger.slowed_jobs() > 0));
        assert!(named.len() < LENDERS / 2 && named.iter().all(|&index| index < slow), "{named:?} were found slow");
        assert!(left.iter().all(|index| named.contains(index)), "{left:?} were left");
        // Lenders crash meanwhile, and a dead one's books stay as they were.
        let is_due = slow == 1 && write_ms >= 1000 && self.lenders[0].is_alive;
        assert!(!is_due || was_left, "the slow lender was not left");
        assert!(slow != LENDERS || named.is_empty(), "a busy cluster was taken for {named:?}");
    }
}
