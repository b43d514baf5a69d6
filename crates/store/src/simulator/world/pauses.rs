//! The story of lenders that pause one at a time beside a suspended job. Its copies must end up where it had placed them.

use std::time::Duration;

use super::World;
use crate::simulator::Tally;

impl World {
    pub fn run_suspended_beside_pauses(mut self) -> Tally {
        self.wait_for_ever();
        self.fill();
        self.settle();
        self.network.are_caretakers_prompt = true;
        self.suspend(Duration::MAX);
        let placed = self.newest_copies();
        for _ in 0..2 {
            let holders = Vec::from_iter(placed.values().flatten().copied());
            let Some(index) = self.network.rng.choice(holders) else { break };
            let until = self.network.now + Duration::from_secs(12);
            self.lenders[index].paused_until = until;
            self.wait_until("the end of the pause", |world| world.network.now >= until);
            if self.newest_copies() != placed {
                self.network.count("paused lender replaced");
            }
            self.wait_until("the copies to be where they were", |world| world.newest_copies() == placed);
        }
        self.suspend(self.network.now);
        self.recover()
    }
}
