//! The part of a child that has to run locally in [a sync by proxy](farside_launch::proxy). It needs no thread, and no lock of the C library's.

use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::unix::fs::FileExt;

use farside_abi::FAR_BASE;
use farside_cache::MAX_POOL_BYTES;
use farside_launch::Invitation;
use farside_launch::proxy::{Outcome, persist, send_heap};

use crate::c_library::environment;
use crate::c_library::glibc::read_memory;
use crate::job::{self, JOB, dormancy, local_ranges};
use crate::mappings;

/// Saves all but what the guardian serves. `None` if the heap cannot be brought to the agent.
pub(crate) fn sync() -> Option<Outcome> {
    let by_itself = (!job::are_workers_forbidden()).then(|| persist(send_to_agent)).and_then(io::Result::ok);
    by_itself.or_else(|| {
        let heap = dormancy::job_state().map(|_| heap()).transpose().ok()?;
        match farside_gate::sync_from_outside(heap.as_deref()).map_err(|error| error.raw_os_error()) {
            Ok(()) => Some(Ok(())),
            Err(Some(libc::ENOMEM)) => Some(Err((libc::ENOMEM, "there is no room for a copy of this heap".into()))),
            Err(Some(libc::EIO)) => Some(Err((libc::EIO, "two lenders were not in reach".into()))),
            Err(_) => None,
        }
    })
}

fn send_to_agent() -> io::Result<Outcome> {
    let inherited = super::children::invitation().map(Invitation::call_for_sync);
    let link = inherited.or_else(|| Invitation::follow_for_sync(environment::INVITATION.get()?));
    let link = link.ok_or(io::ErrorKind::NotConnected)??;
    let page_map = File::from(farside_shelter::passing::receive(&link)?.ok_or(io::ErrorKind::ConnectionRefused)?);
    let mut runs = Vec::new();
    heap()?.iter().try_for_each(|range| farside_cache::visit_private(&page_map, range, |run| runs.push(run)))?;
    // Only this file gives the pages that are protected. What it lacks has been unmapped meanwhile.
    let memory = File::open("/proc/self/mem").ok();
    let read = |address: usize, part: &mut [u8]| match &memory {
        Some(memory) => (memory.read_at(part, address as u64), true).1,
        None => read_memory(address, part) == Some(part.len()),
    };
    send_heap(&link, runs, read)
}

/// A step that has never had a runtime has kept no list, and nothing in it is the runtime's.
fn heap() -> io::Result<Vec<Range<usize>>> {
    Ok(match JOB.get() {
        Some(job) => {
            let inherited = FAR_BASE - MAX_POOL_BYTES..job.cache.space.untouched().start;
            local_ranges::all().into_iter().chain([inherited]).collect()
        }
        None if dormancy::is_dormant() => local_ranges::all(),
        None => {
            let all = mappings::private_mappings().map_err(io::Error::from_raw_os_error)?;
            // The kernel lists a page of its own too.
            all.into_iter().map(|(range, _)| range).filter(|range| range.start.cast_signed() >= 0).collect()
        }
    })
}
