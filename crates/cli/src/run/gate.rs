//! Putting the job behind the gate, and the process that keeps it.

use std::io;
use std::os::fd::{AsFd, OwnedFd};
use std::os::unix::net::UnixStream;

use anyhow::{Context, Result};
use farside_gate::gatekeeper;
use farside_launch::Link;

use super::deputy::{self, Brief};
use super::detached::spawn_detached;

/// Starts a gatekeeper, and then installs the filter, which the gatekeeper must not inherit. The arguments are for the deputy.
pub(super) fn enter(brief: &Brief, commons: OwnedFd) -> Result<()> {
    let (ours, theirs) = UnixStream::pair()?;
    spawn_detached("gatekeeper", OwnedFd::from(theirs)).context("cannot start the job's gatekeeper")?;
    let ours = Link::new(ours);
    brief.send(commons, &ours).context("the job's gatekeeper has ended")?;
    let listener = farside_gate::install()
        .context("cannot install the seccomp filter by which a job sees its own system calls on far memory")?;
    // Without one the new process is only the deputy, and the job joins the gate that it has inherited.
    listener.map_or(Ok(()), |listener| gatekeeper::hand_over(listener, &ours)).context("the job's gatekeeper has ended")
}

/// The gatekeeper's whole life. Its standard input is the socket.
pub fn keep() -> Result<()> {
    let link = Link::from(io::stdin().as_fd().try_clone_to_owned()?);
    let deputy = deputy::start(&link).context("a gatekeeper is started only by `farside run`")?;
    gatekeeper::serve(link)?;
    let _ = deputy.map(std::thread::JoinHandle::join);
    Ok(())
}
