//! Shows others on this machine that a job's gatekeeper lives, even while it is stopped: it holds a socket that is named after the job.

use std::io;
use std::os::linux::net::SocketAddrExt;
use std::os::unix::net::{SocketAddr, UnixDatagram};

use farside_wire::JobId;

fn address(job: JobId) -> io::Result<SocketAddr> {
    SocketAddr::from_abstract_name(format!("farside-gatekeeper-{job}"))
}

/// The gatekeeper is found for as long as it keeps the result.
pub fn light(job: JobId) -> io::Result<UnixDatagram> {
    UnixDatagram::bind_addr(&address(job)?)
}

/// Whether the job is known to have no gatekeeper here.
pub fn is_out(job: JobId) -> bool {
    let call = || UnixDatagram::unbound()?.connect_addr(&address(job)?);
    call().is_err_and(|error| error.kind() == io::ErrorKind::ConnectionRefused)
}
