//! Prometheus metrics of lenders and jobs. Both keep their own counters; this only presents them when asked.

use std::fmt;
use std::net::SocketAddr;

use anyhow::{Result, anyhow};
use farside_launch::Stats;
use farside_lender::Counters;
use prometheus_client::collector::Collector;
use prometheus_client::encoding::{DescriptorEncoder, NoLabelSet};
use prometheus_client::metrics::MetricType;
use prometheus_client::registry::Registry;

use super::health::Health;
use super::http::{self, Response};
use crate::transient::transient;

const CONTENT_TYPE: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";

/// Serves `/metrics` and `/health` from a thread of its own, and returns the address. `sample` gives `None` if it got no answer,
/// and `is_ready` if there is no `/ready`.
pub fn serve<C: Collector>(
    address: SocketAddr,
    mut sample: impl FnMut() -> Option<C> + Send + 'static,
    check: impl Fn() -> Health + Send + 'static,
    is_ready: impl Fn() -> Option<bool> + Send + 'static,
) -> Result<http::Server> {
    let page = move |path: &[u8]| match path {
        b"/metrics" => match sample() {
            Some(collector) => Response { status: 200, content_type: CONTENT_TYPE, body: render(collector) },
            None => Response::plain(503, "the job does not answer\n"),
        },
        b"/health" => {
            let (status, body) = check().response();
            Response { status, content_type: "application/json", body }
        }
        b"/ready" if let Some(is_ready) = is_ready() => match is_ready {
            true => Response::plain(200, "ready\n"),
            false => Response::plain(503, "it has not joined, a lender does not answer, or data awaits repair\n"),
        },
        _ => Response::plain(404, "see /metrics and /health\n"),
    };
    http::serve(address, page).map_err(|error| {
        let message = format!("cannot serve metrics at {address}: {error}");
        if error.kind() == std::io::ErrorKind::AddrInUse { transient(message) } else { anyhow!(message) }
    })
}

fn render(collector: impl Collector) -> String {
    let mut registry = Registry::default();
    registry.register_collector(Box::new(collector));
    let mut text = String::new();
    prometheus_client::encoding::text::encode(&mut text, &registry).expect("a string takes any text");
    text
}

/// Writes metrics whose names share a prefix.
struct Family<'a>(DescriptorEncoder<'a>, &'static str);

impl Family<'_> {
    fn gauge(&mut self, name: &str, help: &str, value: f64) -> fmt::Result {
        let name = format!("{}_{name}", self.1);
        self.0.encode_descriptor(&name, help, None, MetricType::Gauge)?.encode_gauge(&value)
    }

    /// A gauge that is always 1, and says all by its labels.
    fn labels(&mut self, name: &str, help: &str, labels: &[(&str, &str)]) -> fmt::Result {
        let family = format!("{}_{name}", self.1);
        let mut encoder = self.0.encode_descriptor(&family, help, None, MetricType::Gauge)?;
        encoder.encode_family(&labels)?.encode_gauge(&1)
    }

    fn counter(&mut self, name: &str, help: &str, value: f64) -> fmt::Result {
        let name = format!("{}_{name}", self.1);
        self.0
            .encode_descriptor(&name, help, None, MetricType::Counter)?
            .encode_counter::<NoLabelSet, _, u64>(&value, None)
    }
}

/// A lender's metrics.
#[derive(Debug)]
pub struct LenderMetrics {
    /// The lender's latest counters.
    pub counters: Counters,
    /// The lender's host.
    pub host: String,
}

impl Collector for LenderMetrics {
    fn encode(&self, encoder: DescriptorEncoder) -> fmt::Result {
        let (counters, mut out) = (&self.counters, Family(encoder, "farside_lender"));
        out.labels("host", "Lenders on one host fail together.", &[("host", &self.host)])?;
        out.gauge("capacity_bytes", "All that it lends, slack included.", counters.capacity_bytes as f64)?;
        out.gauge("committed_bytes", "The memory that it has from its machine.", counters.committed_bytes as f64)?;
        out.gauge("excess_bytes", "To be given back, once its data has moved.", counters.excess_bytes as f64)?;
        out.gauge("slack_bytes", "The part of the capacity that only repair may use.", counters.slack_bytes as f64)?;
        out.gauge("held_bytes", "Free, but kept for jobs that have reserved it.", counters.held_bytes as f64)?;
        out.gauge("used_bytes", "The size of all its slabs.", counters.used_bytes as f64)?;
        out.gauge("silent_jobs", "Jobs that hold its memory and say nothing.", counters.silent_jobs as f64)?;
        out.gauge("connections", "Connections open now.", counters.connections as f64)?;
        out.counter("served_bytes", "Payload read by jobs and other lenders.", counters.served_bytes as f64)?;
        out.counter("written_bytes", "Payload written by jobs and by repair.", counters.written_bytes as f64)?;
        out.counter("requests", "Requests answered.", counters.requests as f64)?;
        out.counter("rejected_connections", "Closed for a bad proof or frame.", counters.rejected_connections as f64)?;
        out.counter("busy_seconds", "Time that its workers spent on requests.", counters.busy_ns as f64 / 1e9)?;
        let wait = demand_wait_seconds(&counters.demand_wait_histogram, 0.99);
        out.gauge("demand_wait_p99_seconds", "99% of demand reads since the start queued for less.", wait)
    }
}

/// The bound of the bucket that holds the `share`-quantile. The first ends at 1 µs.
fn demand_wait_seconds(histogram: &[u64], share: f64) -> f64 {
    let mut rest = histogram.iter().sum::<u64>() as f64 * share;
    let mut bound_seconds = 0.0;
    for (bucket, &count) in (0..).zip(histogram) {
        if rest <= 0.0 {
            break;
        }
        rest -= count as f64;
        bound_seconds = 1e-6 * f64::exp2(f64::from(bucket) / f64::from(Counters::WAIT_BUCKETS_PER_DOUBLING));
    }
    bound_seconds
}

/// A job's metrics.
#[derive(Debug)]
pub struct JobMetrics {
    /// The job's latest figures.
    pub stats: Stats,
    /// The job's name.
    pub name: String,
    /// The job's owner.
    pub owner: String,
}

impl Collector for JobMetrics {
    fn encode(&self, encoder: DescriptorEncoder) -> fmt::Result {
        let (stats, mut out) = (&self.stats, Family(encoder, "farside_job"));
        out.labels("info", "Its --name and --owner.", &[("name", &self.name), ("owner", &self.owner)])?;
        out.gauge("local_memory_bytes", "Its --local-memory.", stats.local_memory_bytes as f64)?;
        out.gauge("peak_far_bytes", "The most that it has had allocated at once.", stats.peak_far_bytes as f64)?;
        out.gauge(
            "under_replicated_bytes",
            "Fewer than two copies are in reach.",
            stats.under_replicated_bytes as f64,
        )?;
        out.gauge("no_standby_bytes", "No lender keeps room for their repair.", stats.no_standby_bytes as f64)?;
        out.counter("repaired_bytes", "Copied from lender to lender.", stats.repaired_bytes as f64)?;
        out.gauge("stall_max_seconds", "Its longest single wait for far memory.", stats.stall_max_seconds)?;
        out.counter("stall_seconds", "Waits for far memory, summed over threads.", stats.stall_seconds)?;
        out.counter("fetched_bytes", "Payload read from lenders.", stats.fetched_bytes as f64)?;
        out.counter("fault_bytes", "Payload that no compiled loop had asked for.", stats.fault_bytes as f64)?;
        out.counter("written_bytes", "Payload written, counting both copies.", stats.written_bytes as f64)?;
        out.counter("faults", "Page faults served.", stats.faults as f64)?;
        out.counter("misses", "Accesses of tuned loops that nothing had fetched ahead for.", stats.misses as f64)?;
        out.counter("fetch_rounds", "Batches of reads sent to lenders.", stats.fetch_rounds as f64)?;
        out.counter("program_seconds", "Its threads' time in the program's own code.", stats.program_seconds)?;
        out.counter("overhead_seconds", "Their time waiting for far memory or in Farside.", stats.overhead.seconds())?;
        out.counter("thrashing_seconds", "Wall time for which it has been thrashing.", stats.thrashing_seconds)?;
        out.counter("prefetch_used_bytes", "Prefetched in time.", stats.prefetch.used_bytes as f64)?;
        out.counter("prefetch_late_bytes", "Prefetched, but waited for.", stats.prefetch.late_bytes as f64)?;
        out.counter("prefetch_wasted_bytes", "Prefetched, and dropped unused.", stats.prefetch.wasted_bytes as f64)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_quantile_is_the_end_of_its_bucket() {
        assert_eq!(demand_wait_seconds(&[], 0.99), 0.0);
        assert_eq!(demand_wait_seconds(&[1000, 0, 1], 0.99), 1e-6);
        assert_eq!(demand_wait_seconds(&[10, 0, 0, 0, 0, 0, 0, 0, 1, 0], 0.99), 4e-6);
    }
}
