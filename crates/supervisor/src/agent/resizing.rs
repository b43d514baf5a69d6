//! Changes a running job's budget: on the order of `farside budget`, and [by itself](super::growth) under a ceiling.

use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::time::{Duration, Instant};

use farside_cluster::admission::listing::Listing;
use farside_cluster::directory::{BudgetAnswer, BudgetOrder, JobWatch};
use farside_cluster::values::show_size;
use farside_launch::SharedJobState;
use serde::{Deserialize, Serialize};

use super::budget;
use super::growth::{Growth, Observation};
use super::lowering::{Lowering, least_budget_beside};
use super::tree::{Audience, Census};
use super::watch::Watch;
use crate::os::checkpoint::{Checkpoint, Key};

/// The job reports this often.
const PERIOD: Duration = Duration::from_millis(500);
/// While a budget is being lowered, a look is followed by a pause of this many times as long, or of this long at least.
const PAUSE_FACTOR: u32 = 4;
const SHORTEST_PAUSE: Duration = Duration::from_millis(50);

/// What an agent leaves to its successor.
#[derive(Clone, Serialize, Deserialize)]
pub struct Sizing {
    pub growth: Growth,
    /// All orders that have been obeyed, in their order. A restored etcd brings old ones back.
    pub obeyed: Vec<BudgetAnswer>,
}

pub struct Resizer {
    pub sizing: Sizing,
    pub orders: JobWatch,
    pub job_state: &'static SharedJobState,
    pub census: Arc<Census>,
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
                for order in self.orders.budget_orders(job) {
                    let answers = |answer: &BudgetAnswer| answer.order == order.id;
                    if !self.sizing.obeyed.iter().any(answers) {
                        self.obey(&order);
                    } else if !self.listing.record().budget_answers.iter().any(answers) {
                        // The entry was last written while no order was in sight.
                        self.publish();
                    }
                }
                let before_bytes = self.sizing.growth.bytes();
                self.follow_need(looked_at.elapsed());
                looked_at = Instant::now();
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
        let present_bytes = self.sizing.growth.bytes();
        let wanted_bytes = order.size.bytes_from(present_bytes);
        let mut answer = BudgetAnswer {
            order: order.id,
            wanted_bytes,
            granted_bytes: wanted_bytes,
            ceiling_bytes: order.ceiling_bytes,
            is_pending: true,
            process_bound_bytes: None,
        };
        let bytes = if wanted_bytes < present_bytes {
            self.listing.edit(|record| record.budget_answers.push(answer));
            self.lower(present_bytes, wanted_bytes)
        } else {
            wanted_bytes.min(budget::max_bytes().max(present_bytes))
        };
        // Under its old ceiling, a job that thrashes would undo a lowering within a second.
        let kept_ceiling_bytes = self.sizing.growth.ceiling_bytes().filter(|_| wanted_bytes >= present_bytes);
        self.sizing.growth = Growth::new(bytes, order.ceiling_bytes.or(kept_ceiling_bytes));
        (answer.granted_bytes, answer.ceiling_bytes, answer.is_pending) =
            (bytes, self.sizing.growth.ceiling_bytes(), false);
        answer.process_bound_bytes = farside_cluster::host::process_bound_below(bytes);
        self.sizing.obeyed.push(answer);
        self.publish();
        self.audience.say(format!("{} has set this job's --local-memory to {}", order.by, show_size(bytes)));
    }

    /// Has the job evict towards `wanted_bytes`, and returns the budget that it has been measured to fit.
    /// The checkpoint keeps the old one meanwhile, so a successor begins again.
    fn lower(&self, present_bytes: u64, wanted_bytes: u64) -> u64 {
        self.job_state.set_budget_bytes(wanted_bytes);
        let (mut lowering, mut pause) = (Lowering::new(wanted_bytes), SHORTEST_PAUSE);
        loop {
            std::thread::sleep(pause);
            let start = Instant::now();
            // The pause stands for the time between two looks, so a job that was suspended has lost none of its patience.
            if let Some(bytes) = lowering.observe(pause, self.census.measure()) {
                return bytes.min(present_bytes);
            }
            pause = (PAUSE_FACTOR * start.elapsed()).clamp(SHORTEST_PAUSE, PERIOD);
        }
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
        let (shortfall_bytes, measure) = (self.watch.thrashers_shortfall_bytes(), self.census.recall());
        self.sizing.growth.observe(Observation {
            elapsed,
            is_thrashing: shortfall_bytes.is_some(),
            shortfall_bytes: shortfall_bytes.unwrap_or(0),
            used_bytes,
            is_over_budget: measure.bytes > before_bytes,
            least_bytes: least_budget_beside(measure.kept_bytes.saturating_sub(measure.file_bytes)),
            possible_bytes: budget::possible_bytes(used_bytes),
        });
        let bytes = self.sizing.growth.bytes();
        if bytes < before_bytes {
            self.sizing.growth.note_reached(self.lower(before_bytes, bytes));
        }
        if bytes != before_bytes {
            self.publish();
        }
    }

    fn publish(&self) {
        self.checkpoint.write(Key::Sizing, &self.sizing, &[]);
        self.job_state.set_budget_bytes(self.sizing.growth.bytes());
        // Under a ceiling, a job that passes its present budget grows.
        if self.sizing.growth.ceiling_bytes().is_none() {
            self.job_state.lower_bound_to_budget();
        }
        let standing = self.orders.budget_orders(self.listing.record().id);
        self.listing.edit(|record| {
            record.local_memory_bytes = self.sizing.growth.bytes();
            record.max_local_memory_bytes = self.sizing.growth.ceiling_bytes();
            record.budget_answers.clone_from(&self.sizing.obeyed);
            record.budget_answers.retain(|answer| standing.iter().any(|order| order.id == answer.order));
        });
    }
}
