//! Keeps a lender at the size that its operator wants and its machine can afford.
//!
//! Free memory is given back at once. If that is not enough, the lender lists itself as draining until it fits, and jobs
//! move their copies away as in any drain. The lender drops no copy, not even an abandoned job's, so there are two throughout.

use std::path::PathBuf;
use std::sync::{Arc, Mutex, PoisonError};
use std::time::{Duration, Instant};

use farside_cluster::directory::{LenderRecord, OrderWatch, Orders, Registration};
use farside_lender::{Counters, Lender};
use farside_wire::LenderId;

use super::pressure::Pressure;
use farside_cluster::host;
use farside_cluster::values::show_size;

/// The alert is raised when memory is owed to the machine and none has been given back or been moving for this long.
const ALERT_AFTER: Duration = Duration::from_secs(5);
/// Every job hears of a change of the listed capacity, so one that only follows the machine must be this part of the whole.
const LISTED_STEP_DIVISOR: u64 = 32;
/// A lender looks at its machine again after taking this much. Other lenders, and the machine's own work, may be growing into the
/// same spare memory.
const GROWTH_STEP_BYTES: u64 = 8 << 20;

/// What an operator should know about a lender now.
pub type Warnings = Arc<Mutex<Vec<String>>>;

/// The sizes that a lender was started with.
pub struct Limits {
    pub capacity_bytes: u64,
    pub keep_free_bytes: u64,
    pub meminfo: PathBuf,
}

/// How far a lender has got with stopping.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Stage {
    Lending,
    /// It drains. Meanwhile it is still there for the repairs of another lender's crash.
    Draining,
    /// It is empty, or time is running out. It offers nothing, so that jobs go on as after its crash.
    Leaving,
}

pub struct Sizing {
    limits: Limits,
    pressure: Pressure,
    watch: OrderWatch,
    /// The last that were heard. They hold while etcd is down.
    orders: Orders,
    registration: Registration<LenderRecord>,
    record: LenderRecord,
    /// What its data needed, and the [notes of moves](Lender::notes_of_moves), when either last changed; and when that was.
    progress: Option<([u64; 2], Instant)>,
    was_stuck: bool,
    warnings: Warnings,
}

impl Sizing {
    pub fn new(
        limits: Limits,
        watch: OrderWatch,
        registration: Registration<LenderRecord>,
        record: LenderRecord,
        warnings: Warnings,
    ) -> Self {
        let (pressure, orders) = (Pressure::new(limits.keep_free_bytes), Orders::default());
        Self { limits, pressure, watch, orders, registration, record, progress: None, was_stuck: false, warnings }
    }

    pub fn orders_for(&self, other: LenderId) -> Option<Orders> {
        self.watch.orders_for(other)
    }

    /// Whether, at the latest adjustment, it had been unable for a while to give back memory that it owes.
    pub fn was_stuck(&self) -> bool {
        self.was_stuck
    }

    pub fn list_again(&self) {
        self.registration.restore();
    }

    /// Resizes the lender, and returns its counters after that.
    pub fn adjust(&mut self, lender: &Lender, stage: Stage) -> Counters {
        let (heard, now) = (self.watch.orders(), Instant::now());
        self.orders = heard.or(lender.heard_orders()).unwrap_or(self.orders);
        let ordered_bytes = self.orders.capacity_bytes.unwrap_or(u64::MAX).min(self.limits.capacity_bytes);
        let wanted_bytes = if stage == Stage::Leaving { 0 } else { ordered_bytes };
        let is_draining = self.orders.is_draining || stage != Stage::Lending;
        let affordable_bytes = loop {
            let committed_bytes = lender.counters().committed_bytes;
            let spare_bytes =
                (self.limits.keep_free_bytes > 0).then(|| host::spare_bytes(&self.limits.meminfo)).flatten();
            let affordable_bytes = self.pressure.affordable_bytes(committed_bytes, spare_bytes, now);
            let next_bytes = wanted_bytes.min(affordable_bytes).min(committed_bytes + GROWTH_STEP_BYTES);
            if is_draining || !lender.commit_up_to(next_bytes) {
                break affordable_bytes;
            }
        };
        let target_bytes = lender.resize(wanted_bytes.min(affordable_bytes), is_draining);

        let counters = lender.counters();
        // An entry that is about to be deleted must not be written again behind the deletion.
        if stage == Stage::Lending {
            self.list(target_bytes, &counters, wanted_bytes <= affordable_bytes);
        } else if counters.used_bytes + counters.slack_bytes > 0 {
            self.list(0, &counters, true);
        }
        let warnings = [
            self.alert(&counters, lender.notes_of_moves(), now),
            heard.is_none().then(|| "etcd is out of reach. Running jobs are served as usual".to_owned()),
        ];
        *self.warnings.lock().unwrap_or_else(PoisonError::into_inner) = warnings.into_iter().flatten().collect();
        counters
    }

    fn list(&mut self, capacity_bytes: u64, counters: &Counters, is_as_wanted: bool) {
        let member = &mut self.record.member;
        let draining = counters.capacity_bytes > capacity_bytes || capacity_bytes == 0;
        let least_change_bytes = if is_as_wanted { 0 } else { self.limits.capacity_bytes / LISTED_STEP_DIVISOR };
        if draining != member.draining || capacity_bytes.abs_diff(member.capacity_bytes) > least_change_bytes {
            let cause = if is_as_wanted { "as asked" } else { "to suit the machine's spare memory" };
            tracing::info!(capacity_bytes, excess_bytes = counters.excess_bytes, cause, "resized");
            (member.draining, member.capacity_bytes) = (draining, capacity_bytes);
            self.registration.update(self.record.clone());
        }
    }

    /// Whether memory is owed, and none has been given back or been moving for a while.
    fn is_stuck(&mut self, counters: &Counters, notes_of_moves: u64, now: Instant) -> bool {
        let needed_bytes = counters.capacity_bytes.min(counters.used_bytes + counters.slack_bytes);
        let marks = [needed_bytes, notes_of_moves];
        let unchanged = self.progress.filter(|&(old, _)| old == marks);
        self.progress = (counters.excess_bytes > 0).then(|| unchanged.unwrap_or((marks, now)));
        self.progress.is_some_and(|(_, since)| now - since >= ALERT_AFTER)
    }

    fn alert(&mut self, counters: &Counters, notes_of_moves: u64, now: Instant) -> Option<String> {
        let alert = self.is_stuck(counters, notes_of_moves, now).then(|| {
            format!(
                "cannot give {} back yet, and keeps the data in it: no job has moved any for {ALERT_AFTER:?}. Either its jobs are silent, \
                 or no other lender in reach has room. If this lasts, add a lender or end a job",
                show_size(counters.excess_bytes)
            )
        });
        if !std::mem::replace(&mut self.was_stuck, alert.is_some()) {
            alert.iter().for_each(|alert| tracing::error!(excess_bytes = counters.excess_bytes, "{alert}"));
        }
        alert
    }
}
