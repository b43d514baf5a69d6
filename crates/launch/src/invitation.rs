//! How a program that a job starts comes to be one of its processes.
//!
//! Many programs close a child's descriptors, so the agent has a socket with a name. The child's environment brings it that name, and a
//! token. The agent answers with a heap's key, so each end also requires the other to be the same user.

use std::ffi::{CStr, CString};
use std::io::{self, Write};
use std::os::linux::net::SocketAddrExt;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::net::{SocketAddr, UnixListener, UnixStream};
use std::path::Path;

use rustix::fs::{Access, Stat};
use serde::{Deserialize, Serialize};

use crate::{Link, layout};

/// Begins the value of [`HANDOVER_VARIABLE`](crate::HANDOVER_VARIABLE) for a child.
const MARK: &str = "child";

/// What each of a job's processes passes on to the programs that it starts.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Invitation {
    socket_name: String,
    token: String,
    /// The runtime's own path, and one that leads to the gatekeeper's open file, should another version be installed meanwhile.
    runtime_paths: [CString; 2],
    /// Its device and inode.
    runtime: (u64, u64),
}

/// Why a child calls.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Wish {
    /// For a process slot and a heap.
    Join,
    /// For what a step needs before that: a [`Welcome`](crate::Welcome).
    Begin,
    /// For a [sync by proxy](crate::proxy).
    Sync,
    /// For the same, in the name of the process with this id, whose memory the caller reads. The second number tells its copies apart.
    SyncFor(u32, u32),
}

/// Where the agent is called by those that have an invitation.
pub struct Door {
    /// It does not block.
    pub listener: UnixListener,
    /// For the job's settings.
    pub invitation: Invitation,
}

impl Door {
    /// For a job with this runtime library, which stays open at `open_file`.
    pub fn open(runtime: &Path, open_file: &Path) -> io::Result<Self> {
        let random = || farside_wire::random_bytes().map(|bytes| format!("{:x}", u128::from_ne_bytes(bytes)));
        let (socket_name, token) = (format!("farside-{}", random()?), random()?);
        let listener = UnixListener::bind_addr(&SocketAddr::from_abstract_name(&socket_name)?)?;
        listener.set_nonblocking(true)?;
        let runtime_paths =
            [CString::new(runtime.as_os_str().as_bytes())?, CString::new(open_file.as_os_str().as_bytes())?];
        let invitation =
            Invitation { socket_name, token, runtime_paths, runtime: identity(rustix::fs::stat(runtime)?) };
        Ok(Self { listener, invitation })
    }

    /// The next caller that is of our own user, if any is waiting. [Hear](Self::hear) it once it is readable.
    pub fn next_caller(&self) -> Option<UnixStream> {
        self.listener.incoming().map_while(Result::ok).find(|caller| own_users_process(caller).is_some())
    }

    /// Returns the caller's process id, if it has been invited. In another namespace it could not tell which of the others live.
    pub fn hear(&self, caller: UnixStream) -> Option<(u32, Link, Wish)> {
        let (pid, link) = (own_users_process(&caller)?, Link::new(caller));
        rustix::io::ioctl_fionbio(&link, true).ok()?;
        let (token, own_pid, wish): (String, u32, Wish) = link.receive().ok()?;
        rustix::io::ioctl_fionbio(&link, false).ok()?;
        (token == self.invitation.token && own_pid == pid).then_some((pid, link, wish))
    }
}

impl Invitation {
    /// The name by which this process can have the job's runtime loaded, if there is one. It allocates nothing.
    pub fn runtime_path(&self) -> Option<&CStr> {
        let leads_there = |path: &&CStr| {
            rustix::fs::stat(*path).map(identity) == Ok(self.runtime)
                && rustix::fs::access(*path, Access::READ_OK).is_ok()
        };
        self.runtime_paths.iter().map(CString::as_c_str).find(leads_there)
    }

    /// Writes the value of the child's variable. It allocates nothing.
    pub fn write(&self, to: &mut impl Write) -> io::Result<()> {
        write!(to, "{MARK}:{}:{}:{}", self.socket_name, self.token, layout::stack_limit())
    }

    /// The child's part: the way to the agent that `value` names. `None` if that is no invitation.
    pub fn follow(value: &str) -> Option<Call> {
        let [MARK, socket_name, token, stack_limit] = value.split(':').collect::<Vec<_>>()[..] else { return None };
        layout::restore_stack_limit(stack_limit.parse().ok()?);
        Some(Call { socket_name: socket_name.into(), token: token.into() })
    }

    /// The same for a [sync by proxy](crate::proxy).
    pub fn follow_for_sync(value: &str) -> Option<io::Result<Link>> {
        let [MARK, socket_name, token, _] = value.split(':').collect::<Vec<_>>()[..] else { return None };
        Some(call(socket_name, token, Wish::Sync))
    }

    /// The same for a forked child, which has the invitation itself.
    pub fn call(&self) -> Call {
        Call { socket_name: self.socket_name.clone(), token: self.token.clone() }
    }

    /// The same for a [sync by proxy](crate::proxy).
    pub fn call_for_sync(&self) -> io::Result<Link> {
        call(&self.socket_name, &self.token, Wish::Sync)
    }

    /// The same in the name of another process. Its `part` 0 is what it would send itself.
    pub fn call_for_sync_of(&self, pid: u32, part: u32) -> io::Result<Link> {
        call(&self.socket_name, &self.token, Wish::SyncFor(pid, part))
    }
}

/// A call to the agent that has yet to be made.
pub struct Call {
    socket_name: String,
    token: String,
}

impl Call {
    /// Asks for what the child wishes. An agent hangs up if it refuses, but also if it dies, and then its successor takes the next call.
    pub fn make<T>(&self, wish: Wish, receive: fn(Link) -> io::Result<T>) -> io::Result<T> {
        const MAX_CALLS: usize = 4;
        let ask = || call(&self.socket_name, &self.token, wish).and_then(receive);
        (1..MAX_CALLS).fold(ask(), |answer, _| answer.or_else(|_| ask()))
    }
}

fn call(socket_name: &str, token: &str, wish: Wish) -> io::Result<Link> {
    let socket = UnixStream::connect_addr(&SocketAddr::from_abstract_name(socket_name)?)?;
    own_users_process(&socket).ok_or(io::ErrorKind::PermissionDenied)?;
    let link = Link::new(socket);
    link.send(&(token, std::process::id(), wish)).map(|()| link)
}

fn identity(Stat { st_dev, st_ino, .. }: Stat) -> (u64, u64) {
    (st_dev, st_ino)
}

fn own_users_process(socket: &UnixStream) -> Option<u32> {
    let peer = farside_shelter::passing::peer(socket)?;
    (peer.uid == rustix::process::geteuid().as_raw()).then_some(peer.pid.cast_unsigned())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_child_that_is_hung_up_on_calls_again() {
        let door = Door::open("/".as_ref(), "/".as_ref()).unwrap();
        let (call, mut calls) = (door.invitation.call(), 0);
        let child = std::thread::spawn(move || call.make(Wish::Join, |link| link.receive::<u8>()).is_err());
        while !child.is_finished() {
            calls += usize::from(door.next_caller().is_some());
        }
        assert!(calls > 1);
    }

    #[test]
    fn only_a_caller_with_the_token_is_heard() {
        let door = Door::open("/".as_ref(), "/".as_ref()).unwrap();
        let call = |invitation: &Invitation| {
            let mut value = Vec::new();
            invitation.write(&mut value).unwrap();
            let Call { socket_name, token } = Invitation::follow(str::from_utf8(&value).unwrap()).unwrap();
            let _link = call(&socket_name, &token, Wish::Join).unwrap();
            door.hear(door.next_caller().unwrap()).map(|(pid, ..)| pid)
        };
        assert_eq!(call(&door.invitation), Some(std::process::id()));
        assert_eq!(call(&Invitation { token: "guess".into(), ..door.invitation.clone() }), None);
    }
}
