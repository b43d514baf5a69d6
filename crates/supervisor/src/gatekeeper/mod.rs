//! Putting the job behind the gate, and the process that keeps it. That process also [starts the job's agents](self::restart).

pub(crate) mod fallback;
pub(crate) mod restart;

use std::fs::File;
use std::io;
use std::os::fd::{AsFd, AsRawFd, OwnedFd};
use std::os::unix::fs::FileExt;
use std::os::unix::net::UnixStream;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use farside_gate::{Syncer, gatekeeper};
use farside_launch::proxy::{Outcome, persist, send_heap};
use farside_launch::{Invitation, Link, SharedJobState};
use farside_shelter::passing;
use rustix::process::{PTracer, Pid, set_ptracer};

use super::agent::Request;
use crate::os::beacon;
use crate::os::checkpoint::{Key, Pages};
use crate::os::detached::spawn_detached;
use crate::os::mark::Mark;

const ENDED: &str = "the job's gatekeeper has ended";

/// A gatekeeper that has no gate yet.
pub struct Keeper {
    link: Link,
    /// Leads to the runtime for as long as the job lasts, whatever is installed meanwhile.
    pub runtime: PathBuf,
}

impl Keeper {
    /// Starts a gatekeeper, which keeps the file `runtime` open for the job.
    pub fn start(runtime: &Path) -> Result<Self> {
        let (ours, theirs) = UnixStream::pair()?;
        spawn_detached("gatekeeper", OwnedFd::from(theirs)).context("cannot start the job's gatekeeper")?;
        let link = Link::new(ours);
        passing::send(&link, File::open(runtime)?).context(ENDED)?;
        let (pid, file): (i32, i32) = link.receive().context(ENDED)?;
        // Where Yama lets only ancestors trace a process, this gives leave to the gatekeeper's children, the agents. Elsewhere it fails.
        let _ = Pid::from_raw(pid).map(|pid| set_ptracer(PTracer::ProcessID(pid)));
        Ok(Self { link, runtime: format!("/proc/{pid}/fd/{file}").into() })
    }

    /// Has the gatekeeper start the job's first agent, from these pages.
    pub fn start_agent(&self, pages: &Pages) -> Result<()> {
        pages.send(&self.link).context(ENDED)
    }

    /// Installs the filter, which neither the gatekeeper nor an agent may inherit.
    pub fn enter(self) -> Result<()> {
        let listener = farside_gate::install()
            .context("cannot install the seccomp filter by which a job sees its own system calls on far memory")?;
        // Without one the new process only keeps the agent, and the job joins the gate that it has inherited.
        listener.map_or(Ok(()), |listener| gatekeeper::hand_over(listener, &self.link)).context(ENDED)
    }
}

/// The gatekeeper's whole life. Its standard input is the socket.
pub fn keep() -> Result<()> {
    let link = Link::from(io::stdin().as_fd().try_clone_to_owned()?);
    let runtime = passing::receive(&link).ok().flatten().context("a gatekeeper is started only by `farside run`")?;
    link.send(&(std::process::id(), runtime.as_raw_fd()))?;
    let pages = Pages::receive(&link)?;
    let request: Request = pages.read(Key::Request).context("there is no request")?;
    let mark = Mark::of(request.record.id);
    Mark::shed();
    // Without it, a rerun on this machine kills the job even while that is suspended.
    let _beacon = beacon::light(request.record.id);
    let invitation = request.settings.invitation.clone();
    let save = move |syncer| {
        let outcome = invitation.as_ref().and_then(|invitation| persist(|| sync_for(&syncer, invitation)).ok());
        outcome.ok_or(libc::ENOTSUP)?.map_err(|(errno, _)| errno)
    };
    let job_state = SharedJobState::map(pages.files().next().context("there is no shared job state")?)?;
    let restart = restart::start(request, pages, job_state)?;
    // The socket of a `farside run` that has been refused may be reset.
    let served =
        gatekeeper::serve(link, |thread| mark.renew_on(thread), || _ = job_state.unseen.announce(|| true), save);
    let _ = restart.join();
    Ok(served?)
}

/// Takes a child's part in a sync by proxy.
fn sync_for(Syncer { process, thread, memory, heap }: &Syncer, invitation: &Invitation) -> io::Result<Outcome> {
    let (page_map, mut runs) = (File::open(farside_gate::file_of(*thread, "pagemap").unwrap_or_default())?, Vec::new());
    heap.iter().try_for_each(|range| farside_cache::visit_private(&page_map, range, |run| runs.push(run)))?;
    // What the file lacks has been unmapped meanwhile.
    let read = |address, page: &mut [u8]| (memory.read_at(page, address as u64), true).1;
    send_heap(&invitation.call_for_sync_of(process.cast_unsigned(), 0)?, runs, read)
}
