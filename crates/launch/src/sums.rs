//! Adding up the figures of a job's processes.

use crate::{Overhead, Stats};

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
            |to, from| add_fields!(to, from, seconds, wall_seconds, iterations),
        );
        self.lines.sort_by(|one, other| other.overhead.seconds().total_cmp(&one.overhead.seconds()));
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
