//! What the store's lanes need of the cache.

use farside_store::lanes::Job;
use farside_store::{SocketShare, Unreachable};

use crate::budget::Budget;
use crate::budget::footprint::socket_share;
use crate::config::Config;
use crate::stats::Counters;

pub(crate) struct LaneJob {
    pub config: &'static Config,
    pub counters: &'static Counters,
    pub budget: &'static Budget,
}

impl Job for LaneJob {
    fn socket_share(&self) -> SocketShare {
        socket_share(self.budget.total_bytes())
    }

    fn first_socket_share(&self) -> SocketShare {
        socket_share(self.config.budget_bytes)
    }

    fn expect_reply(&self, bytes: usize) {
        self.budget.expect_reply(bytes);
    }

    fn forget_reply(&self, bytes: usize) {
        self.budget.replies().remove(bytes);
    }

    fn stall(&self, wait: &mut dyn FnMut()) {
        let _stall = self.counters.stall();
        wait();
    }

    fn before_write(&self) {
        (self.config.before_write)();
    }

    fn end(&self, error: &Unreachable) -> ! {
        self.config.end_job(error)
    }
}
