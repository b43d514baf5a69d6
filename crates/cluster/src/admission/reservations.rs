//! A job that has not allocated its reservation yet has no slabs that would keep a lender from being drained or shrunk.

use std::collections::BTreeMap;

use crate::directory::{Directory, JobRecord};
use anyhow::{Result, anyhow, ensure};
use farside_wire::{JobId, Member, Secret, most_heap_bytes, two_copies_bytes};

use crate::values::show_size;
use crate::{cluster, jobs};

/// Refuses to let `lender` lend only `capacity_bytes`, if running jobs could then not have the rest of what they have reserved.
///
/// What a lender that stays will no longer hold for them is held by the others beforehand. False if that has failed, and is worth another try.
pub fn protect(lender: &Member, capacity_bytes: u64, directory: &Directory, secret: &Secret) -> Result<bool> {
    let mut reserving = jobs::all(directory.jobs().map_err(cluster::with_cure)?);
    reserving.retain(|job| !job.is_waiting && job.reserved_bytes > 0);
    if reserving.is_empty() || capacity_bytes >= lender.capacity_bytes {
        return Ok(true);
    }
    let mut members = directory.members_as_ordered().map_err(cluster::with_cure)?;
    members.iter_mut().filter(|it| it.id == lender.id).for_each(|it| it.capacity_bytes = capacity_bytes);
    let answers = cluster::query_all(members.iter(), secret);
    let reports = Vec::from_iter(answers.iter().flatten());
    let copies = reports.iter().flat_map(|report| &report.copies);
    let mut heaps = BTreeMap::<JobId, u64>::new();
    for ((heap, _), bytes) in BTreeMap::from_iter(copies.map(|copy| ((copy.job, copy.slab), copy.bytes))) {
        *heaps.entry(heap.job()).or_default() += bytes;
    }
    let abandoned = jobs::abandoned(reports.iter().copied());
    heaps.retain(|job, _| !abandoned.contains(job));
    reserving.retain(|job| !abandoned.contains(&job.id) && reports.iter().any(|it| it.holders.contains(&job.id)));
    let unused = |job: &JobRecord| job.reserved_bytes.saturating_sub(heaps.get(&job.id).copied().unwrap_or(0));
    reserving.retain(|job| unused(job) > 0);
    let unused_bytes: u64 = reserving.iter().map(unused).sum();

    let others = members.iter().filter(|it| it.id != lender.id && !it.draining && it.capacity_bytes > 0);
    let others = others.map(|it| (it.host.as_str(), it.capacity_bytes));
    // Jobs do without room for repair while a lender is missing, but not after one has shrunk.
    let room_bytes = match capacity_bytes {
        0 => two_copies_bytes(others),
        _ => most_heap_bytes(&Vec::from_iter(others.chain([(lender.host.as_str(), capacity_bytes)]))),
    };
    let due_bytes = heaps.values().sum::<u64>() + unused_bytes;
    ensure!(
        unused_bytes == 0 || due_bytes <= room_bytes,
        "running jobs have or have reserved {}, and without that memory of {} there would be room for {}. Add a lender first",
        show_size(due_bytes),
        lender.address,
        show_size(room_bytes),
    );
    if capacity_bytes == 0 {
        return Ok(true);
    }
    let reports = answers.into_iter().map(Result::ok).collect();
    super::upkeep::hold_elsewhere(&reserving, lender.id, &members, reports, secret).map_err(|job| {
        let size = show_size(job.reserved_bytes);
        anyhow!(
            "running jobs have reserved that memory: {} ({}) would not get its {size}. Add a lender first",
            job.name,
            job.id
        )
    })
}
