//! The port of `farside run --metrics`.

use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::mpsc::{self, RecvTimeoutError};
use std::thread;
use std::time::Duration;

use anyhow::Result;
use farside_cluster::directory::JobRecord;

use super::watch::Watch;
use farside_cluster::monitoring::health;
use farside_cluster::monitoring::metrics::{self, JobMetrics};
use farside_cluster::transient::is_transient;

const RETRY_PAUSE: Duration = Duration::from_millis(100);

/// Dropping it frees the port.
pub struct Port {
    _stop: mpsc::Sender<()>,
    /// It was in use, and is opened as soon as it is free.
    pub is_awaited: bool,
}

impl Port {
    /// With `may_wait`, a port that is in use is no error: the job's predecessor has it until its agent has ended.
    pub fn open(
        address: SocketAddr,
        may_wait: bool,
        record: &JobRecord,
        watch: &Watch,
        has_begun: &Arc<AtomicBool>,
    ) -> Result<Self> {
        let (record, watch, has_begun) = (record.clone(), watch.clone(), Arc::clone(has_begun));
        let serve = move || {
            let (scrape, sample, has_begun) = (watch.scraper(), watch.scraper(), Arc::clone(&has_begun));
            let check = move || match has_begun.load(Ordering::Relaxed) {
                true => health::of_job(sample().as_ref()),
                false => health::Health::Serving(vec!["the job is waiting to start".to_owned()]),
            };
            let JobRecord { name, owner, .. } = record.clone();
            let label = move |stats| JobMetrics { stats, name: name.clone(), owner: owner.clone() };
            metrics::serve(address, move || scrape().map(&label), check, || None)
        };
        let mut server = match serve() {
            Err(error) if may_wait && is_transient(&error) => None,
            result => Some(result?),
        };
        let ((stop, is_to_stop), is_awaited) = (mpsc::channel(), server.is_none());
        thread::spawn(move || {
            while server.is_none() && is_to_stop.recv_timeout(RETRY_PAUSE) == Err(RecvTimeoutError::Timeout) {
                server = serve().ok();
            }
            (is_to_stop.recv(), server.map(farside_cluster::monitoring::http::Server::stop))
        });
        Ok(Self { _stop: stop, is_awaited })
    }
}
