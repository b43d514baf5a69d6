//! When a rolling update may go on to the next lender: once this one has joined, and no data has a single copy.
//!
//! That is never taken back. Kubernetes replaces all the pods that are not ready at once.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use farside_directory::Directory;
use farside_wire::Secret;

use crate::cluster;

const PAUSE: Duration = Duration::from_secs(2);

#[derive(Clone, Default)]
pub struct Readiness(Arc<AtomicBool>);

impl Readiness {
    pub fn is_reached(&self) -> bool {
        self.0.load(Relaxed)
    }

    /// Call it once the lender has joined.
    pub fn watch(self, directory: Directory, secret: Secret) {
        std::thread::spawn(move || {
            while !is_all_safe(&directory, &secret) {
                std::thread::sleep(PAUSE);
            }
            self.0.store(true, Relaxed);
        });
    }
}

/// Every member must answer, as this one may be listed at an address that does not lead to it.
fn is_all_safe(directory: &Directory, secret: &Secret) -> bool {
    let Ok(members) = directory.members() else { return false };
    let Ok(reports) = cluster::query_all(members.iter(), secret).into_iter().collect::<Result<Vec<_>, _>>() else {
        return false;
    };
    cluster::risks(&Vec::from_iter(members.iter().zip(&reports)), secret).under_replicated_bytes == 0
}
