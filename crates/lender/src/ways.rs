//! Which lenders are reached over which [bridges](crate::bridges).

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;

use farside_wire::LenderId;
use parking_lot::Mutex;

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

    /// Up to `count` agents to try, unless a search for this lender is under way.
    pub fn begin_search(&self, lender: LenderId, count: usize) -> Option<Vec<SocketAddr>> {
        let is_new = self.sought.lock().insert(lender);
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
