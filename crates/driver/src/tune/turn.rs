//! Tunings that replace one library take turns, as each would take the other's stand-in for the real library.

use std::io;
use std::os::linux::net::SocketAddrExt;
use std::os::unix::fs::MetadataExt;
use std::os::unix::net::{SocketAddr, UnixDatagram};
use std::path::Path;
use std::time::Duration;

use twox_hash::XxHash3_64;

const RETRY_PERIOD: Duration = Duration::from_millis(100);

/// Until this is dropped, no other tuning on this machine touches a library.
///
/// It is a socket's name. A killed tuning would leave a file behind, and the user's own script may have locked the folder.
pub struct Turn {
    _name: UnixDatagram,
}

impl Turn {
    /// Waits until no other tuning is at work on the `library`, whose path is a real one.
    pub fn take(library: &Path) -> io::Result<Self> {
        let folder = library.with_file_name("").metadata()?;
        let file = XxHash3_64::oneshot(library.file_name().unwrap_or_default().as_encoded_bytes());
        let name = SocketAddr::from_abstract_name(format!("farside-tune-{}-{}-{file}", folder.dev(), folder.ino()))?;
        let mut notice = Some(format!("farside: waiting for another tuning of {}", library.display()));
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
