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

    /// Up to `count` agents to try, unless a search for this lender is under way, or too many for others.
    pub fn begin_search(&self, lender: LenderId, count: usize) -> Option<Vec<SocketAddr>> {
        let mut sought = self.sought.lock();
        let is_new = sought.len() < MAX_SEARCHES && sought.insert(lender);
        is_new.then(|| fastrand::choose_multiple(self.agents.lock().iter().copied(), count))
    }

    pub fn end_search(&self, lender: LenderId, bridge: Option<SocketAddr>) {
        match bridge {
            Some(bridge) => self.bridges.lock().insert(lender, bridge),
            None => self.bridges.lock().remove(&lender),
        };
        self.sought.lock().remove(&lender);
    }
}
