//! When a rolling update may go on to the next lender: once this one has joined a lender on another host, and no data has a single copy.
//!
//! That is never taken back. Kubernetes replaces all the pods that are not ready at once.

use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant};

use farside_cluster::directory::{Directory, Error, LEASE_TIME, SETTLING_TIME};
use farside_wire::{LenderId, Secret, are_two_hosts};

use farside_cluster::{cluster, jobs, risks};

const PAUSE: Duration = Duration::from_secs(2);
/// Those who have not noticed that etcd went away take a little longer to register again than the others.
const CATCHING_UP_TIME: Duration = SETTLING_TIME.saturating_add(Duration::from_secs(1));

#[derive(Clone, Default)]
pub struct Readiness(Arc<AtomicBool>);

impl Readiness {
    pub fn is_reached(&self) -> bool {
        self.0.load(Relaxed)
    }

    /// Call it once the lender has joined.
    pub fn watch(self, lender: LenderId, directory: Directory, secret: Secret) {
        std::thread::spawn(move || {
            let (mut listed_since, mut told) = (Instant::now(), None);
            loop {
                match obstacle(lender, listed_since.elapsed(), &directory, &secret) {
                    Ok(None) => return self.0.store(true, Relaxed),
                    Ok(Some(Obstacle::Unlisted)) | Err(_) => listed_since = Instant::now() + PAUSE,
                    Ok(Some(obstacle)) if told.replace(obstacle) != Some(obstacle) => obstacle.log(),
                    Ok(Some(_)) => {}
                }
                std::thread::sleep(PAUSE);
            }
        });
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Obstacle {
    Unlisted,
    /// No job can use both this lender and that one.
    Stranger(SocketAddr),
    /// etcd may just have come back with an empty or an old disk. A newcomer cannot tell, until the others register again.
    CatchingUp,
    Silence,
    /// No other host answers. Unless the cluster is new, the last copies are on lenders that etcd may not even list.
    OneHost,
    /// Some data has fewer than two copies in reach, or may have.
    SingleCopy,
}

impl Obstacle {
    fn log(self) {
        match self {
            Self::Unlisted | Self::CatchingUp => {}
            Self::Stranger(address) => {
                tracing::error!(%address, "not ready: that lender has another secret, or an older Farside");
            }
            Self::Silence => tracing::info!("not ready: a lender does not answer"),
            Self::OneHost => tracing::info!("not ready: no lender on another host answers"),
            Self::SingleCopy => tracing::info!("not ready: data awaits repair"),
        }
    }
}

fn obstacle(
    lender: LenderId,
    listed_for: Duration,
    directory: &Directory,
    secret: &Secret,
) -> Result<Option<Obstacle>, Error> {
    if let Some(address) = directory.living_strangers()?.pop() {
        return Ok(Some(Obstacle::Stranger(address)));
    }
    // A member that keeps losing its connection leaves the mark for good.
    let is_early = listed_for < if directory.is_settling()? { LEASE_TIME } else { CATCHING_UP_TIME };
    let leased = BTreeSet::from_iter(directory.members()?.iter().map(|member| member.id));
    if !leased.contains(&lender) {
        return Ok(Some(Obstacle::Unlisted));
    } else if is_early {
        return Ok(Some(Obstacle::CatchingUp));
    }
    // One without a lease may have a last copy all the same.
    let roster = Vec::from_iter(directory.roster()?.into_iter().map(|record| record.member));
    let answers = Vec::from_iter(roster.iter().zip(cluster::query_all(roster.iter(), secret)));
    // That includes this one, which may be listed at an address that does not lead to it.
    if answers.iter().any(|(member, answer)| answer.is_err() && leased.contains(&member.id)) {
        return Ok(Some(Obstacle::Silence));
    }
    let reports = Vec::from_iter(answers.iter().filter_map(|(member, answer)| Some((*member, answer.as_ref().ok()?))));
    if !are_two_hosts(reports.iter().map(|(member, _)| member.host.as_str())) {
        return Ok(Some(Obstacle::OneHost));
    }
    let risks = risks::assess(&roster, &reports, &jobs::list(directory, secret)?, directory, secret);
    Ok(risks.is_none_or(|it| it.under_replicated_bytes > 0).then_some(Obstacle::SingleCopy))
}
