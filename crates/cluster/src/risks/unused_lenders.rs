//! An agent lists the absent lenders that its job [does without](crate::directory::JobRecord::unused_lenders).
//!
//! Their loss then puts none of the job's data in doubt, even if the agent cannot be asked. While no lender is absent, this calls nobody.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::thread;
use std::time::{Duration, Instant};

use farside_launch::SharedJobState;
use farside_wire::{LenderId, Secret};

use super::{Network, judgement};
use crate::admission::listing::Listing;
use crate::directory::{Directory, HolderKeeper, LEASE_TIME, MemberWatch, STRIKE_NOTICE_TIME};

const PERIOD: Duration = Duration::from_secs(1);
/// A lender that returns holds a lease for longer than this, however soon it is lost again.
const MAX_BLINDNESS: Duration = LEASE_TIME.saturating_sub(PERIOD);
/// A check asks all lenders. So the pause after one doubles, between these bounds, until the absent lenders change.
const SHORTEST_PAUSE: Duration = Duration::from_secs(2);
const LONGEST_PAUSE: Duration = Duration::from_mins(1);

/// Starts the thread that keeps the job's entry current. It also keeps the list of holders, as the job may outlive all lenders.
pub fn keep_listed(
    listing: Listing,
    job_state: &'static SharedJobState,
    directory: Arc<Directory>,
    members: &MemberWatch,
    secret: Secret,
) {
    let keeper = directory.holder_keeper(members);
    thread::spawn(move || {
        let mut inquiry = Network { directory: &directory, secret: &secret, ask_sizes: |_| Some(job_state.into()) };
        follow(&listing, keeper, || judgement::unused_lenders(&listing.record(), &mut inquiry));
    });
}

fn follow(listing: &Listing, mut keeper: HolderKeeper, mut check: impl FnMut() -> Option<BTreeSet<LenderId>>) {
    let mut seen_at = Instant::now();
    let mut absent = BTreeSet::new();
    let (mut pause, mut check_at) = (SHORTEST_PAUSE, Instant::now());
    loop {
        thread::sleep(PERIOD);
        if seen_at.elapsed() >= MAX_BLINDNESS {
            absent.clear();
            listing.edit(|record| record.unused_lenders.clear());
        }
        // It would write back lenders that were struck off while it was away.
        if seen_at.elapsed() >= STRIKE_NOTICE_TIME / 2 {
            keeper.forget();
        }
        keeper.keep(|_| false);
        let Some(now_absent) = keeper.lists().map(|lists| lists.absent()) else { continue };
        seen_at = Instant::now();
        if !now_absent.is_subset(&absent) {
            // All agents see the loss together.
            (pause, check_at) = (SHORTEST_PAUSE, seen_at + SHORTEST_PAUSE.mul_f64(2.0 * fastrand::f64()));
        }
        absent = now_absent;
        listing.edit(|record| record.unused_lenders.retain(|lender| absent.contains(lender)));
        if seen_at >= check_at && listing.record().unused_lenders != absent {
            if let Some(unused) = check() {
                listing.edit(|record| record.unused_lenders = unused);
            }
            check_at = Instant::now() + pause;
            pause = LONGEST_PAUSE.min(2 * pause);
        }
    }
}
