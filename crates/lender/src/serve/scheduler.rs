//! Which connection gets the next turn. Turns are short and about equally long.
//!
//! Commands go first, then demand, write-back and prefetch; but a class that has been passed over for long gets one
//! turn, so that none starves. Within a class jobs take turns, however many connections each has.
//!
//! Putting demand first shortens its wait only while there are gaps in it. Once it has had no gap for long, it would merely
//! take the lender from jobs that prefetch. So then the prefetches of a job that has no demand waiting count as demand.
//!
//! Putting write-back first helps only the job that writes. So the prefetches of a job that has no writes waiting take turns with
//! other jobs' writes. A small job asks for a line or two at a time, and would wait half of that time if turns merely alternated. So among
//! write-backs and prefetches, a job that has lately had far more turns than the others gets fewer. See journal/lender-fair-shares.md.
//!
//! A job's pulls are demand, since its writes may wait for them, and take turns as if they were another job. Among its own
//! reads they would be slowest just when the lender is hot, and they are the cure. But a repair fills a slow link for
//! minutes, and the writes and prefetches of healthy slabs must move meanwhile, or their jobs give their connections up.
//!
//! A pull is of no use until it is complete, so pulls that share equally all end late. Hence the oldest goes first: other
//! jobs' pulls get only a read's short turn, which tells them that the source is alive, and each leaves a long one to the oldest.

use std::cmp::Reverse;
use std::collections::hash_map::Entry;
use std::collections::{BTreeMap, BinaryHeap};

use farside_wire::{Class, JobId};
use rustc_hash::FxHashMap;

/// A waiting class gets at least one turn in this many.
const MAX_PASSED_OVER: u32 = 16;
/// A job that has had more than its share gets a turn in one round of this many.
const HEAVY_ROUNDS: u64 = MAX_PASSED_OVER as u64 / 2;
/// How many turns one of a pull's counts as, for a class that it passes over. A write takes little of the way out.
const PULL_PASSES: [(Class, u32); 2] = [(Class::WriteBack, MAX_PASSED_OVER), (Class::Prefetch, 4)];

/// The queue in which a connection waits.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) enum Queue {
    /// Handshakes and commands.
    Control,
    Data(JobId, Class),
    Pull(JobId),
}

/// Start-time fair queueing: each job has one turn in a round.
struct Rounds<T> {
    /// By round, and then by arrival; each with its own queue.
    waiting: BinaryHeap<Reverse<(u64, u64, T, Queue)>>,
    round: u64,
    last_round: FxHashMap<Queue, u64>,
    passed_over: u32,
}

pub(crate) struct Scheduler<T> {
    /// The control queue, then one for each class.
    queues: [Rounds<T>; 4],
    arrivals: u64,
    /// How many connections each job has waiting with real demand, if any.
    demands: FxHashMap<JobId, u32>,
    /// Likewise with writes.
    writes: FxHashMap<JobId, u32>,
    /// Each job's turns of any class, which count half as much after each [`Self::prune`], and their sum.
    recent_turns: FxHashMap<JobId, u64>,
    recent_sum: u64,
    /// The turns that demand has had since there was none.
    gapless_turns: u32,
    /// The pulls that are waiting, oldest first.
    pulls: BTreeMap<T, JobId>,
    /// The turns that younger pulls have left to the oldest.
    ceded_turns: usize,
}

impl<T: Copy + Ord> Scheduler<T> {
    pub fn new() -> Self {
        let rounds =
            |_| Rounds { waiting: BinaryHeap::new(), round: 0, last_round: FxHashMap::default(), passed_over: 0 };
        Self {
            queues: std::array::from_fn(rounds),
            arrivals: 0,
            demands: FxHashMap::default(),
            writes: FxHashMap::default(),
            recent_turns: FxHashMap::default(),
            recent_sum: 0,
            gapless_turns: 0,
            pulls: BTreeMap::new(),
            ceded_turns: 0,
        }
    }

    pub fn push(&mut self, own: Queue, connection: T) {
        let queue = match own {
            Queue::Data(job, Class::Demand) => {
                *self.demands.entry(job).or_default() += 1;
                own
            }
            Queue::Data(job, Class::Prefetch)
                if self.gapless_turns >= MAX_PASSED_OVER && !self.demands.contains_key(&job) =>
            {
                Queue::Data(job, Class::Demand)
            }
            Queue::Data(job, Class::WriteBack) => {
                *self.writes.entry(job).or_default() += 1;
                own
            }
            Queue::Data(job, Class::Prefetch) if !self.writes.is_empty() && !self.writes.contains_key(&job) => {
                Queue::Data(job, Class::WriteBack)
            }
            _ => own,
        };
        let is_heavy = matches!(queue, Queue::Data(job, class) if class != Class::Demand && self.is_heavy(job));
        let rounds = &mut self.queues[match queue {
            Queue::Control => 0,
            Queue::Data(_, class) => 1 + class as usize,
            Queue::Pull(_) => 1 + Class::Demand as usize,
        }];
        if let Queue::Pull(job) = own {
            self.pulls.insert(connection, job);
        }
        let round = if self.ceded_turns > 0 && self.pulls.keys().next() == Some(&connection) {
            self.ceded_turns -= 1;
            rounds.round
        } else {
            // Not by `queue`, or a demand read would wait for all its job's prefetches that count as demand.
            let last_round = rounds.last_round.entry(own).or_default();
            *last_round = rounds.round.max(*last_round + if is_heavy { HEAVY_ROUNDS } else { 1 });
            *last_round
        };
        self.arrivals += 1;
        rounds.waiting.push(Reverse((round, self.arrivals, connection, own)));
    }

    /// The next connection, from the control queue or a class that `is_open`, and the queue whose turn it gets.
    pub fn pop(&mut self, is_open: impl Fn(Class) -> bool) -> Option<(T, Queue)> {
        if self.demands.is_empty() {
            self.gapless_turns = 0;
        }
        let mut chosen = None;
        for (index, rounds) in self.queues.iter_mut().enumerate() {
            if !rounds.waiting.is_empty() && (index == 0 || is_open(Class::ALL[index - 1])) {
                rounds.passed_over += 1;
                if chosen.is_none() || rounds.passed_over >= MAX_PASSED_OVER {
                    chosen = Some(index);
                }
            }
        }
        let index = chosen?;
        let rounds = &mut self.queues[index];
        let Reverse((round, _, connection, own)) = rounds.waiting.pop()?;
        (rounds.round, rounds.passed_over) = (round, 0);
        if let Queue::Pull(job) = own {
            let is_younger = self.pulls.values().next() != Some(&job);
            self.pulls.remove(&connection);
            self.ceded_turns = self.pulls.len().min(self.ceded_turns + usize::from(is_younger));
            for (class, passes) in PULL_PASSES {
                let rounds = &mut self.queues[1 + class as usize];
                if !rounds.waiting.is_empty() {
                    rounds.passed_over = rounds.passed_over.saturating_add(passes - 1);
                }
            }
            if is_younger {
                return Some((connection, Queue::Data(job, Class::Demand)));
            }
        }
        let Queue::Data(job, class) = own else { return Some((connection, own)) };
        match class {
            Class::Demand => {
                self.gapless_turns = self.gapless_turns.saturating_add(1);
                count_down(&mut self.demands, job);
            }
            Class::WriteBack => count_down(&mut self.writes, job),
            Class::Prefetch => {}
        }
        *self.recent_turns.entry(job).or_default() += 1;
        self.recent_sum += 1;
        Some((connection, Queue::Data(job, Class::ALL[index - 1])))
    }

    /// Whether a job has lately had a quarter more turns than the mean, and more than a few. Equal jobs stay within that.
    fn is_heavy(&self, job: JobId) -> bool {
        let turns = self.recent_turns.get(&job).copied().unwrap_or(0).saturating_sub(HEAVY_ROUNDS);
        4 * turns * self.recent_turns.len() as u64 > 5 * self.recent_sum
    }

    pub fn is_waiting(&self, class: Class) -> bool {
        !self.queues[1 + class as usize].waiting.is_empty()
    }

    /// Forgets the jobs that are not ahead of the current round: they would start from it anyway. Call it every second.
    pub fn prune(&mut self) {
        for Rounds { last_round, round, .. } in &mut self.queues {
            last_round.retain(|_, last| last > round);
        }
        self.recent_turns.retain(|_, turns| {
            *turns /= 2;
            *turns > 0
        });
        self.recent_sum = self.recent_turns.values().sum();
    }
}

fn count_down(counts: &mut FxHashMap<JobId, u32>, job: JobId) {
    if let Entry::Occupied(mut count) = counts.entry(job) {
        *count.get_mut() -= 1;
        if *count.get() == 0 {
            count.remove();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// How many of 1,600 turns each connection gets, if all always have work.
    fn turns(queues: &[Queue]) -> Vec<usize> {
        let mut scheduler = Scheduler::new();
        queues.iter().enumerate().for_each(|(index, queue)| scheduler.push(*queue, index));
        let mut turns = vec![0; queues.len()];
        for _ in 0..1600 {
            let (index, _) = scheduler.pop(|_| true).unwrap();
            turns[index] += 1;
            scheduler.push(queues[index], index);
        }
        turns
    }

    #[test]
    fn demand_goes_first_but_starves_nobody() {
        let turns = turns(&Class::ALL.map(|class| Queue::Data(JobId(1), class)));
        assert!(turns[0] >= 1400 && turns[1] >= 90 && turns[2] >= 90, "{turns:?}");
    }

    #[test]
    fn endless_demand_takes_no_more_than_its_share_from_a_job_that_prefetches() {
        let (demand, prefetch) = (Queue::Data(JobId(1), Class::Demand), Queue::Data(JobId(2), Class::Prefetch));
        assert!(turns(&[demand, demand, demand, prefetch])[3].abs_diff(800) <= MAX_PASSED_OVER as usize);
    }

    #[test]
    fn endless_writes_take_no_more_than_their_share_from_a_job_that_prefetches() {
        let (write, prefetch) = (Queue::Data(JobId(1), Class::WriteBack), Queue::Data(JobId(2), Class::Prefetch));
        assert!(turns(&[write, write, write, prefetch])[3].abs_diff(800) <= MAX_PASSED_OVER as usize);
    }

    #[test]
    fn a_job_that_has_had_few_turns_gets_most_for_a_while_and_the_other_does_not_starve() {
        let queues = [Queue::Data(JobId(1), Class::WriteBack), Queue::Data(JobId(2), Class::Prefetch)];
        let mut scheduler = Scheduler::new();
        let mut newcomers_turns = |count: usize, arrival: usize| {
            scheduler.push(queues[arrival], arrival);
            let turn = |_: &usize| {
                let (index, _) = scheduler.pop(|_| true).unwrap();
                scheduler.push(queues[index], index);
                index == 1
            };
            (0..count).filter(turn).count()
        };
        newcomers_turns(1000, 0);
        assert!((70..90).contains(&newcomers_turns(90, 1)));
    }

    #[test]
    fn after_a_gap_demand_goes_first_again() {
        let (demand, prefetch) = (Queue::Data(JobId(1), Class::Demand), Queue::Data(JobId(2), Class::Prefetch));
        let mut scheduler = Scheduler::new();
        for _ in 0..100 {
            scheduler.push(demand, 0);
            scheduler.pop(|_| true);
        }
        assert_eq!(scheduler.pop(|_| true), None);
        scheduler.push(prefetch, 1);
        scheduler.push(demand, 0);
        assert_eq!([(); 2].map(|()| scheduler.pop(|_| true)), [Some((0, demand)), Some((1, prefetch))]);
    }

    #[test]
    fn a_demand_read_does_not_wait_for_its_jobs_prefetches_that_count_as_demand() {
        let mut scheduler = Scheduler::new();
        for _ in 0..MAX_PASSED_OVER {
            scheduler.push(Queue::Data(JobId(1), Class::Demand), 0);
            scheduler.pop(|_| true);
        }
        for connection in 1..=16 {
            scheduler.push(Queue::Data(JobId(2), Class::Prefetch), connection);
        }
        scheduler.push(Queue::Data(JobId(2), Class::Demand), 17);
        let order = Vec::from_iter(std::iter::from_fn(|| scheduler.pop(|_| true)).map(|(connection, _)| connection));
        assert!(order[..3].contains(&17), "{order:?}");
    }

    #[test]
    fn a_pull_gets_as_much_as_all_its_jobs_reads() {
        let mut queues = vec![Queue::Data(JobId(1), Class::Demand); 16];
        queues[0] = Queue::Pull(JobId(1));
        assert!(turns(&queues)[0].abs_diff(800) <= 2);
    }

    #[test]
    fn the_oldest_pull_gets_half_the_turns_and_none_starves() {
        let turns = turns(&[1, 2, 3, 4, 5, 6, 7, 8].map(|job| Queue::Pull(JobId(job))));
        assert!(turns[0] >= 800 && turns.iter().all(|&turns| turns >= 90), "{turns:?}");
    }

    #[test]
    fn pulls_leave_turns_for_writes_and_prefetches() {
        let turns = turns(&[
            Queue::Pull(JobId(1)),
            Queue::Data(JobId(1), Class::WriteBack),
            Queue::Data(JobId(1), Class::Prefetch),
        ]);
        assert!(turns[0] >= 600 && turns[1] >= 600 && turns[2] >= 200, "{turns:?}");
    }

    #[test]
    fn many_connections_win_a_job_nothing() {
        let mut queues = vec![Queue::Data(JobId(1), Class::Prefetch); 16];
        queues[0] = Queue::Data(JobId(2), Class::Prefetch);
        assert!(turns(&queues)[0].abs_diff(800) <= 2);
    }
}
