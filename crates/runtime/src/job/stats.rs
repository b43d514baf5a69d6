//! Gathers the counters of the store, the cache and the sections into a job's [`Stats`].

use std::time::Duration;

use farside_launch::{BudgetSample, Cost, Costs, LenderStats, LineStats, PrefetchStats, SectionStats, Stats};
use rustix_futex_sync::Mutex;

use super::Job;

const FIRST_SAMPLE_INTERVAL: Duration = Duration::from_millis(25);
const MAX_SAMPLES: usize = 256;

/// The division of the budget over the whole run, however long, in bounded space.
#[derive(Default)]
pub(super) struct Timeline(Mutex<(Vec<BudgetSample>, u32)>);

impl Timeline {
    /// Takes a sample if one is due, and returns the time between samples. Whenever it is full, it drops every other
    /// sample and goes on at half the rate.
    pub(super) fn record(&self, job: &Job) -> Duration {
        let sample = job.budget_sample();
        let (samples, halvings) = &mut *self.0.lock();
        let interval = FIRST_SAMPLE_INTERVAL * (1 << *halvings);
        if samples.last().is_none_or(|last| sample.at_seconds - last.at_seconds >= interval.as_secs_f64()) {
            if samples.len() == MAX_SAMPLES {
                (*samples, *halvings) = (samples.iter().step_by(2).copied().collect(), *halvings + 1);
            }
            samples.push(sample);
        }
        interval
    }
}

impl Job {
    /// Its statistics without their long lists.
    pub(crate) fn totals(&self) -> Stats {
        self.stats().totals()
    }

    pub(super) fn stats(&self) -> Stats {
        // A worker's loops run their original code, and the sections' counters are its parent's.
        let own = self.older.is_none().then(|| (farside_sections::stats(), farside_sections::prefetch_stats()));
        let (cache, (mut sections, streams)) = (self.cache.stats(), own.unwrap_or_default());
        let peaks = self.cache.peaks();
        let (findings, totals) = (self.reporter.findings(), farside_sampler::totals());
        let lines = findings.apportion(totals);
        sections.extend(by_line(shared_misses(&cache), &lines, Cost::SharedMisses));
        sections.extend(by_line(fallback(&cache, &sections), &lines, Cost::Faults));
        let lender = |(address, traffic): (std::net::SocketAddr, farside_store::Traffic)| LenderStats {
            address: address.to_string(),
            fetched_bytes: traffic.fetched_bytes,
            written_bytes: traffic.written_bytes,
        };
        let store = self.store.stats();
        Stats {
            fetched_bytes: cache.fetched_bytes,
            fault_bytes: cache.fault_bytes,
            written_bytes: cache.written_bytes,
            stall_seconds: cache.stall_seconds,
            stall_max_seconds: cache.stall_max_seconds,
            stall_p99_seconds: cache.stall_p99_seconds,
            program: self.program.clone(),
            elapsed_seconds: self.started.elapsed().as_secs_f64(),
            local_memory_bytes: self.place.job_state.highest_budget_bytes(),
            peak_local_bytes: peaks.total_bytes as u64,
            peak_page_table_bytes: peaks.page_table_bytes as u64,
            peak_socket_bytes: peaks.socket_bytes as u64,
            peak_far_bytes: cache.peak_far_bytes,
            faults: totals[Cost::Faults],
            misses: totals[Cost::BufferMisses] + totals[Cost::SharedMisses],
            fetch_rounds: totals[Cost::FetchRounds],
            sends: store.sends,
            cut_short: true,
            program_seconds: findings.program_seconds,
            overhead: totals.into(),
            thrashing_seconds: findings.thrashing_seconds,
            lines: lines.iter().map(|&(site, costs)| LineStats::of(site, costs, &findings)).collect(),
            under_replicated_bytes: store.under_replicated_bytes,
            no_standby_bytes: store.no_standby_bytes,
            repaired_bytes: store.repaired_bytes,
            peak_reserved_bytes: store.peak_reserved_bytes,
            prefetch: PrefetchStats {
                used_bytes: streams.used_bytes + cache.prefetch_used_bytes,
                late_bytes: cache.prefetch_late_bytes,
                wasted_bytes: streams.wasted_bytes + cache.prefetch_wasted_bytes,
            },
            sections,
            loops: if self.older.is_none() { farside_sections::loop_stats() } else { Vec::new() },
            lenders: self.store.traffic().into_iter().map(lender).collect(),
            budget: self.timeline.0.lock().0.clone(),
        }
    }

    fn budget_sample(&self) -> BudgetSample {
        let usage = self.cache.usage();
        BudgetSample {
            at_seconds: self.started.elapsed().as_secs_f64(),
            pinned_bytes: usage.pinned_bytes as u64,
            mapped_bytes: usage.mapped_bytes as u64,
            fallback_bytes: usage.fallback_bytes as u64,
            buffer_bytes: usage.buffer_bytes as u64,
            other_bytes: usage.other_bytes as u64,
            page_table_bytes: usage.page_table_bytes as u64,
            socket_bytes: usage.socket_bytes as u64,
        }
    }
}

/// Divides what belongs to no loop's section among the source lines, in proportion to their `events`.
fn by_line(whole: SectionStats, lines: &[(&str, Costs)], events: Cost) -> Vec<SectionStats> {
    let all: u64 = lines.iter().map(|(_, costs)| costs[events]).sum();
    let part = |&(site, costs): &(&str, Costs)| {
        let share = |bytes| u64::try_from(u128::from(bytes) * u128::from(costs[events]) / u128::from(all));
        SectionStats {
            site: site.into(),
            fetched_bytes: share(whole.fetched_bytes).unwrap_or(u64::MAX),
            written_bytes: share(whole.written_bytes).unwrap_or(u64::MAX),
            stall_seconds: whole.stall_seconds * costs[events] as f64 / all as f64,
            misses: costs[events],
            ..whole.clone()
        }
    };
    lines.iter().filter(|(_, costs)| costs[events] > 0).map(part).collect()
}

/// The sectors that no runahead slice asked for.
fn shared_misses(cache: &farside_cache::Stats) -> SectionStats {
    SectionStats {
        kind: "shared".into(),
        line_bytes: farside_abi::SECTOR_BYTES as u64,
        fetched_bytes: cache.sector_miss_bytes,
        stall_seconds: cache.sector_miss_seconds,
        ..SectionStats::default()
    }
}

/// The faults, with the waits and write-backs that no section answers for.
fn fallback(cache: &farside_cache::Stats, sections: &[SectionStats]) -> SectionStats {
    SectionStats {
        kind: "fallback".into(),
        line_bytes: farside_abi::PAGE_BYTES as u64,
        fetched_bytes: cache.fault_bytes,
        written_bytes: cache.written_bytes.saturating_sub(sections.iter().map(|section| section.written_bytes).sum()),
        stall_seconds: (cache.stall_seconds - sections.iter().map(|section| section.stall_seconds).sum::<f64>())
            .max(0.0),
        ..SectionStats::default()
    }
}
