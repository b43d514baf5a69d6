//! Which lenders are reached over which [bridges](crate::repair::bridges).

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;

use farside_wire::LenderId;
use parking_lot::Mutex;

/// Each has a thread, and a lender that is cut off would seek all the others.
const MAX_SEARCHES: usize = 12;

#[derive(Default)]
pub(crate) struct Ways {
    pub agents: Mutex<Vec<SocketAddr>>,
    bridges: Mutex<BTreeMap<LenderId, SocketAddr>>,
    sought: Mutex<BTreeSet<LenderId>>,
}

impl Ways {
    pub fn bridge_to(&self, lender: LenderId) -> Option<SocketAddr> {
        self.bridges.lock().get(&lender).copied()
    }

    /// A listed agent over which some lender is reached, other than the one that has `failed`.
    pub fn bridge_besides(&self, failed: Option<SocketAddr>) -> Option<SocketAddr> {
        let in_use = BTreeSet::from_iter(self.bridges.lock().values().copied().filter(|&agent| Some(agent) != failed));
        fastrand::choice(Vec::from_iter(self.agents.lock().iter().copied().filter(|agent| in_use.contains(agent))))
    }

    /// Further calls to the lender at `address` go over this `bridge`, or directly.
    pub fn choose(&self, lender: LenderId, address: SocketAddr, bridge: Option<SocketAddr>) {
        let Some(agent) = bridge else {
            self.bridges.lock().remove(&lender);
            return;
        };
        if self.bridges.lock().insert(lender, agent).is_none() {
            tracing::warn!(%address, %agent, "cannot call this lender, and goes through a job's agent. Check the network between them");
        }
    }

    /// False if a search for this lender is under way, or too many for others.
    pub fn begin_search(&self, lender: LenderId) -> bool {
        let mut sought = self.sought.lock();
        sought.len() < MAX_SEARCHES && sought.insert(lender)
    }

    pub fn end_search(&self, lender: LenderId) {
        self.sought.lock().remove(&lender);
    }
}
