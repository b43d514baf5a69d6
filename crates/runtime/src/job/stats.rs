//! Gathers the counters of the store, the cache and the sections into a job's [`Stats`].

use std::time::Duration;

use farside_launch::{BudgetSample, LenderStats, PrefetchStats, SectionStats, Stats};
use parking_lot::Mutex;

use super::Job;

const FIRST_SAMPLE_INTERVAL: Duration = Duration::from_millis(25);
const MAX_SAMPLES: usize = 256;

/// The division of the budget over the whole run, however long, in bounded space.
#[derive(Default)]
pub(super) struct Timeline(Mutex<Vec<BudgetSample>>);

impl Timeline {
    /// Samples for ever. Whenever it is full, it drops every other sample and goes on at half the rate.
    pub(super) fn record(&self, job: &Job) {
        let mut interval = FIRST_SAMPLE_INTERVAL;
        loop {
            let sample = job.budget_sample();
            let mut samples = self.0.lock();
            if samples.len() == MAX_SAMPLES {
                *samples = samples.iter().step_by(2).copied().collect();
                interval *= 2;
            }
            samples.push(sample);
            drop(samples);
            std::thread::sleep(interval);
        }
    }
}

impl Job {
    pub(super) fn stats(&self) -> Stats {
        let (cache, streams) = (self.cache.stats(), farside_sections::prefetch_stats());
        let mut sections = farside_sections::stats();
        sections.extend(sliver_stats(&cache));
        sections.extend(fallback_stats(&cache, &sections));
        let lender = |(address, traffic): (std::net::SocketAddr, farside_store::Traffic)| LenderStats {
            address: address.to_string(),
            fetched_bytes: traffic.fetched_bytes,
            written_bytes: traffic.written_bytes,
        };
        Stats {
            fetched_bytes: cache.fetched_bytes,
            fault_bytes: cache.fault_bytes,
            written_bytes: cache.written_bytes,
            stall_seconds: cache.stall_seconds,
            stall_max_seconds: cache.stall_max_seconds,
            stall_p99_seconds: cache.stall_p99_seconds,
            program: self.program.clone(),
            elapsed_seconds: self.started.elapsed().as_secs_f64(),
            local_memory_bytes: self.budget_bytes as u64,
            peak_far_bytes: cache.peak_far_bytes,
            faults: cache.faults,
            prefetch: PrefetchStats {
                used_bytes: streams.used_bytes + cache.prefetch_used_bytes,
                late_bytes: cache.prefetch_late_bytes,
                wasted_bytes: streams.wasted_bytes + cache.prefetch_wasted_bytes,
            },
            sections,
            lenders: self.store.traffic().into_iter().map(lender).collect(),
            budget: self.timeline.0.lock().clone(),
        }
    }

    fn budget_sample(&self) -> BudgetSample {
        let usage = self.cache.usage();
        BudgetSample {
            at_seconds: self.started.elapsed().as_secs_f64(),
            resident_bytes: usage.resident_bytes as u64,
            mapped_bytes: usage.mapped_bytes as u64,
            fallback_bytes: usage.fallback_bytes as u64,
            buffer_bytes: usage.buffer_bytes as u64,
            other_bytes: usage.other_bytes as u64,
        }
    }
}

/// The slivers that no scout asked for.
fn sliver_stats(cache: &farside_cache::Stats) -> Option<SectionStats> {
    (cache.sliver_misses > 0).then(|| SectionStats {
        kind: "shared".into(),
        site: "unforeseen".into(),
        line_bytes: farside_abi::SLIVER_BYTES as u64,
        fetched_bytes: cache.sliver_miss_bytes,
        written_bytes: 0,
        stall_seconds: cache.sliver_miss_seconds,
        misses: cache.sliver_misses,
    })
}

/// The faults, with the waits and write-backs that no section answers for.
fn fallback_stats(cache: &farside_cache::Stats, sections: &[SectionStats]) -> Option<SectionStats> {
    (cache.faults > 0).then(|| SectionStats {
        kind: "fallback".into(),
        site: "elsewhere".into(),
        line_bytes: farside_abi::PAGE_BYTES as u64,
        fetched_bytes: cache.fault_bytes,
        written_bytes: cache.written_bytes.saturating_sub(sections.iter().map(|section| section.written_bytes).sum()),
        stall_seconds: (cache.stall_seconds - sections.iter().map(|section| section.stall_seconds).sum::<f64>())
            .max(0.0),
        misses: cache.faults,
    })
}
