//! How a lender that is stopping tells a restart of many lenders from their stop. In a stop it keeps its copies for as long as their jobs run.

use std::collections::BTreeMap;
use std::net::SocketAddr;

use farside_wire::{LenderId, Member};

/// What a lender has seen of the others since it was told to stop.
#[derive(Default)]
pub struct Restart {
    /// The lenders that were giving back all their memory at the same time.
    companions: BTreeMap<SocketAddr, LenderId>,
    is_under_way: bool,
}

impl Restart {
    /// Takes the lenders that are listed now.
    pub fn observe(&mut self, members: &[Member]) {
        for member in members {
            if member.draining && member.capacity_bytes == 0 {
                self.companions.insert(member.address, member.id);
            } else if self.companions.get(&member.address).is_some_and(|&companion| companion != member.id) {
                self.is_under_way = true;
            }
        }
    }

    /// Whether a lender that was stopping with this one has a successor.
    pub fn is_under_way(&self) -> bool {
        self.is_under_way
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_successor_of_a_lender_that_was_stopping_shows_a_restart() {
        let serving = |id, port| Member::new(LenderId(id), ([127, 0, 0, 1], port).into(), "", 1);
        let stopping = Member { draining: true, capacity_bytes: 0, ..serving(1, 1) };
        let mut restart = Restart::default();
        restart.observe(&[stopping, serving(2, 2)]);
        restart.observe(&[serving(1, 1), serving(3, 2), serving(4, 3)]);
        assert!(!restart.is_under_way());
        restart.observe(&[serving(5, 1)]);
        assert!(restart.is_under_way());
    }
}
