//! Changes a running job's budget: on the order of `farside budget`, and [by itself](super::growth) under a ceiling.

use std::sync::atomic::Ordering::SeqCst;
use std::time::{Duration, Instant};

use farside_cache::MIN_BUDGET_BYTES;
use farside_cluster::admission::listing::Listing;
use farside_cluster::directory::{BudgetOrder, JobWatch};
use farside_cluster::values::show_size;
use farside_launch::SharedJobState;
use serde::{Deserialize, Serialize};

use super::budget;
use super::growth::{Growth, Observation};
use super::tree::Audience;
use super::watch::Watch;
use crate::os::checkpoint::{Checkpoint, Key};

/// The job reports this often.
const PERIOD: Duration = Duration::from_millis(500);

/// What an agent leaves to its successor.
#[derive(Clone, Serialize, Deserialize)]
pub struct Sizing {
    pub growth: Growth,
    /// The orders that have been obeyed, in their order. A restored etcd brings old ones back.
    pub obeyed: Vec<u64>,
}

pub struct Resizer {
    pub sizing: Sizing,
    pub orders: JobWatch,
    pub job_state: &'static SharedJobState,
    pub listing: Listing,
    pub watch: Watch,
    pub audience: Audience,
    pub checkpoint: Checkpoint,
}

impl Resizer {
    /// Starts the thread, which ends with the job.
    pub fn start(mut self) {
        self.publish();
        std::thread::spawn(move || {
            let (job, mut looked_at, mut said_bytes) = (self.listing.record().id, Instant::now(), 0);
            while !self.job_state.is_closed() {
                self.orders.wait(PERIOD);
                if let Some(order) = self.orders.budget_order(job).filter(|it| !self.sizing.obeyed.contains(&it.id)) {
                    self.obey(&order);
                }
                let before_bytes = self.sizing.growth.bytes();
                self.follow_need(std::mem::replace(&mut looked_at, Instant::now()).elapsed());
                let bytes = self.sizing.growth.bytes();
                // Small steps go unsaid, and so do those after each try to give memory back.
                if bytes > before_bytes.max(said_bytes + said_bytes / 2) {
                    self.audience.say(format!("this job's --local-memory grows to {} for now", show_size(bytes)));
                    said_bytes = bytes;
                }
            }
        });
    }

    /// Goes as far as the machine and the job allow.
    fn obey(&mut self, order: &BudgetOrder) {
        let Sizing { growth, obeyed } = &self.sizing;
        let least_bytes = self.least_bytes().min(growth.bytes());
        let bytes = order.bytes.min(budget::max_bytes().max(growth.bytes())).max(least_bytes);
        self.sizing = Sizing {
            growth: Growth::new(bytes, order.ceiling_bytes.or(growth.ceiling_bytes())),
            obeyed: [obeyed, &[order.id][..]].concat(),
        };
        self.publish();
        self.audience.say(format!("{} has set this job's --local-memory to {}", order.by, show_size(bytes)));
    }

    /// What the job's processes cannot evict, and room for a cache beside that.
    fn least_bytes(&self) -> u64 {
        let slots = self.job_state.slots.iter();
        let kept = slots.map(|slot| slot.local_bytes.load(SeqCst).saturating_sub(slot.cached_bytes.load(SeqCst)));
        (kept.sum::<u64>() + MIN_BUDGET_BYTES as u64 / 2).max(MIN_BUDGET_BYTES as u64)
    }

    fn follow_need(&mut self, elapsed: Duration) {
        if self.sizing.growth.ceiling_bytes().is_none() {
            return;
        }
        let unused = self.job_state.slots.iter().map(|slot| {
            slot.share_bytes.load(SeqCst).saturating_sub(slot.fixed_bytes.load(SeqCst) + slot.cached_bytes.load(SeqCst))
        });
        let before_bytes = self.sizing.growth.bytes();
        let used_bytes = before_bytes.saturating_sub(unused.sum());
        let shortfall_bytes = self.watch.thrashers_shortfall_bytes();
        self.sizing.growth.observe(Observation {
            elapsed,
            is_thrashing: shortfall_bytes.is_some(),
            shortfall_bytes: shortfall_bytes.unwrap_or(0),
            used_bytes,
            possible_bytes: budget::possible_bytes(used_bytes),
        });
        if self.sizing.growth.bytes() != before_bytes {
            self.publish();
        }
    }

    fn publish(&self) {
        self.checkpoint.write(Key::Sizing, &self.sizing, &[]);
        self.job_state.set_budget_bytes(self.sizing.growth.bytes());
        self.listing.edit(|record| {
            record.local_memory_bytes = self.sizing.growth.bytes();
            record.max_local_memory_bytes = self.sizing.growth.ceiling_bytes();
            record.budget_order = self.sizing.obeyed.last().copied();
        });
    }
}
