//! Adding up the figures of a job's processes, and the loops' costs from its earlier runs.

use std::collections::BTreeSet;

use crate::{LoopStats, Overhead, Stats};

macro_rules! add_fields {
    ($to:expr, $from:expr, $($field:ident),*) => {{ $($to.$field += $from.$field;)* }};
}

macro_rules! keep_highest {
    ($to:expr, $from:expr, $($field:ident),*) => { $($to.$field = $to.$field.max($from.$field);)* };
}

impl Stats {
    /// Counts another process in. The program's name, its times of day and the chart of its budget stay this one's.
    pub fn add(&mut self, other: &Self) {
        add_fields!(self, other, fetched_bytes, fault_bytes, written_bytes, stall_seconds, faults, misses, sends);
        add_fields!(self, other, fetch_rounds, under_replicated_bytes, no_standby_bytes, repaired_bytes);
        add_fields!(self, other, program_seconds, thrashing_seconds);
        add_fields!(self.prefetch, other.prefetch, used_bytes, late_bytes, wasted_bytes);
        keep_highest!(self, other, stall_max_seconds, stall_p99_seconds, peak_page_table_bytes, peak_socket_bytes);
        keep_highest!(self, other, peak_local_bytes, peak_far_bytes, peak_reserved_bytes);
        self.overhead.add(&other.overhead);
        merge(
            &mut self.lenders,
            &other.lenders,
            |it| it.address.clone(),
            |to, from| add_fields!(to, from, fetched_bytes, written_bytes),
        );
        merge(
            &mut self.sections,
            &other.sections,
            |it| (it.kind.clone(), it.site.clone(), it.line_bytes),
            |to, from| add_fields!(to, from, fetched_bytes, written_bytes, stall_seconds, misses),
        );
        merge(
            &mut self.lines,
            &other.lines,
            |it| it.site.clone(),
            |to, from| {
                to.overhead.add(&from.overhead);
                add_fields!(to, from, faults, misses, fetch_rounds);
            },
        );
        merge(
            &mut self.loops,
            &other.loops,
            |it| (it.site.clone(), it.way.clone()),
            |to, from| {
                add_fields!(to, from, seconds, iterations);
                // In the next run, each process stakes a share of this.
                keep_highest!(to, from, wall_seconds);
            },
        );
        self.lines.sort_by(|one, other| other.overhead.seconds().total_cmp(&one.overhead.seconds()));
    }

    /// Adds what loops have cost in earlier runs, in the ways that this one has not measured. Call it once, on the whole job's sum.
    ///
    /// The record of a plan that was shunned loses half its weight, so that the plan is tried again after some runs. A loop that
    /// a complete run did not have is forgotten, as the program may have changed.
    pub fn carry_loops(&mut self, earlier: &[LoopStats]) {
        let measured: BTreeSet<_> = self.loops.iter().map(|one| (one.site.clone(), one.way.clone())).collect();
        let sites: BTreeSet<_> = measured.iter().map(|(site, _)| site).collect();
        for one in earlier.iter().filter(|one| !measured.contains(&(one.site.clone(), one.way.clone()))) {
            let has_run = sites.contains(&one.site);
            if has_run && one.way == "planned" {
                self.loops.extend(one.halved());
            } else if has_run || self.cut_short || sites.is_empty() {
                self.loops.push(one.clone());
            }
        }
    }
}

impl LoopStats {
    /// The same cost, over half as many iterations, if there are any.
    fn halved(&self) -> Option<Self> {
        let iterations = self.iterations / 2;
        let share = iterations as f64 / self.iterations as f64;
        let (seconds, wall_seconds) = (share * self.seconds, share * self.wall_seconds);
        (iterations > 0).then(|| Self { seconds, wall_seconds, iterations, ..self.clone() })
    }
}

impl Overhead {
    fn add(&mut self, other: &Self) {
        add_fields!(self, other, fault_seconds, miss_seconds, wait_seconds, look_ahead_seconds, runtime_seconds);
    }
}

fn merge<T: Clone, K: Ord>(rows: &mut Vec<T>, others: &[T], key: fn(&T) -> K, add: fn(&mut T, &T)) {
    let places: std::collections::BTreeMap<_, _> = rows.iter().map(key).zip(0..).collect();
    for other in others {
        match places.get(&key(other)) {
            Some(&place) => add(&mut rows[place], other),
            None => rows.push(other.clone()),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn row(site: &str, way: &str, seconds: u32) -> LoopStats {
        let (iterations, seconds) = (1000 * u64::from(seconds), f64::from(seconds));
        LoopStats { site: site.into(), way: way.into(), seconds, wall_seconds: seconds, iterations }
    }

    #[test]
    fn a_loops_time_by_the_clock_is_that_of_one_process() {
        let step = Stats { loops: vec![row("a", "paged", 2)], ..Stats::default() };
        let mut sum = step.clone();
        sum.add(&step);
        assert_eq!(sum.loops, [LoopStats { wall_seconds: 2.0, ..row("a", "paged", 4) }]);
    }

    #[test]
    fn earlier_costs_are_carried_only_where_this_run_has_none() {
        let earlier = [row("a", "planned", 8), row("a", "general", 4), row("a", "paged", 2), row("b", "planned", 6)];
        let carried = |loops, cut_short| {
            let mut stats = Stats { loops, cut_short, ..Stats::default() };
            stats.carry_loops(&earlier);
            stats.loops
        };
        let of_a = [row("a", "paged", 3), row("a", "planned", 4), row("a", "general", 4)];
        assert_eq!(carried(vec![row("a", "paged", 3)], false), of_a);
        assert_eq!(carried(vec![row("a", "paged", 3)], true), [&of_a[..], &earlier[3..]].concat());
        assert_eq!(carried(Vec::new(), false), earlier);
    }
}
