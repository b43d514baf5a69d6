//! `farside run --replaces`: a rerun ends the job that it stands for, and takes its memory and its place in the queue.
//!
//! Only the caller can know that a job is dead, since a lease outlasts its machine. So a job that lives is ended all the same.

use farside_directory::{Cancellation, Directory, Error, JobRecord, printable};

/// The jobs that `new` is to replace: the one with that id, or its owner's of that name. It gets the best of their places.
pub fn find(wanted: &str, new: &mut JobRecord, directory: &Directory) -> Result<Vec<JobRecord>, Error> {
    let (listed, wanted, owner) = (directory.jobs()?, printable(wanted), printable(&new.owner));
    let is_meant = |job: &JobRecord| job.has_id(&wanted) || (job.name == wanted && job.owner == owner);
    let old: Vec<_> = listed.leased.into_iter().chain(listed.lapsed).filter(is_meant).collect();
    new.place = old.iter().filter_map(|job| job.place).min();
    Ok(old)
}

/// Has the lenders refuse the `old` job from now on, and its agent end it, should that ever run again.
pub fn fence(old: &JobRecord, new: &JobRecord, directory: &Directory) -> Result<(), Error> {
    let by = format!("`farside run --replaces` on {}", new.host);
    directory.cancel_job(old.first_id(), &Cancellation { by, grace: std::time::Duration::ZERO })?;
    directory.announce_exit(old.id)
}
