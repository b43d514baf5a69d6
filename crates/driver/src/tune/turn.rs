//! Tunings that replace libraries in one folder take turns, as each would take the other's stand-in for the real library.

use std::io;
use std::os::linux::net::SocketAddrExt;
use std::os::unix::fs::MetadataExt;
use std::os::unix::net::{SocketAddr, UnixDatagram};
use std::path::Path;
use std::time::Duration;

const RETRY_PERIOD: Duration = Duration::from_millis(100);

/// Until this is dropped, no other tuning on this machine touches the libraries of a folder.
///
/// It is a socket's name. A killed tuning would leave a file behind, and the user's own script may have locked the folder.
pub struct Turn {
    _name: UnixDatagram,
}

impl Turn {
    /// Waits until no other tuning is at work in `folder`.
    pub fn take(folder: &Path) -> io::Result<Self> {
        let metadata = folder.metadata()?;
        let name = SocketAddr::from_abstract_name(format!("farside-tune-{}-{}", metadata.dev(), metadata.ino()))?;
        let mut notice = Some(format!("farside: waiting for another tuning in {}", folder.display()));
        loop {
            match UnixDatagram::bind_addr(&name) {
                Err(error) if error.kind() == io::ErrorKind::AddrInUse => {
                    notice.take().inspect(|notice| eprintln!("{notice}"));
                    std::thread::sleep(RETRY_PERIOD);
                }
                outcome => return Ok(Self { _name: outcome? }),
            }
        }
    }
}
