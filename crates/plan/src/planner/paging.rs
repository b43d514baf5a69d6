//! Leaves to the pager what it serves well, by the [page faults](crate::AccessProfile::page_faults) that the profile has simulated.
//!
//! Sectors cost something at every access, and the pager only at a miss. So they are only for what would miss often.

use super::shape::FarAccess;
use crate::scales::{MOVES_PER_FAULT, NEGLIGIBLE_RATIO};

/// Whether the page faults of these accesses could cost more than sectors. The real pager is no ideal one, so they must be negligible.
pub fn would_miss<'a>(accesses: impl IntoIterator<Item = &'a FarAccess<'a>>) -> bool {
    faults_exceed(accesses, NEGLIGIBLE_RATIO.into())
}

/// Whether the page faults of these accesses would take longer than their own work.
pub fn mostly_wait<'a>(accesses: impl IntoIterator<Item = &'a FarAccess<'a>>) -> bool {
    faults_exceed(accesses, MOVES_PER_FAULT)
}

fn faults_exceed<'a>(accesses: impl IntoIterator<Item = &'a FarAccess<'a>>, touches_per_fault: f64) -> bool {
    let excess = |access: &FarAccess| access.profile.page_faults as f64 * touches_per_fault - access.touches;
    accesses.into_iter().map(excess).sum::<f64>() > 0.0
}
