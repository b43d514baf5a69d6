//! JSON messages on a Unix socket, framed as in RFC 7464.
//!
//! An agent may die in the middle of a message, either way, and its successor goes on with the same socket. The marks around each
//! message occur in no JSON, so a reader skips one that lacks its start or its end.

use std::io::{self, BufWriter, ErrorKind, Read, Write};
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::os::unix::net::UnixStream;
use std::sync::{Mutex, PoisonError};

use rustix::net::{RecvFlags, SendFlags};
use serde::Serialize;
use serde::de::DeserializeOwned;

const MAX_MESSAGE_BYTES: usize = 16 << 20;
const PIECE_BYTES: usize = 8 << 10;
const START: u8 = 0x1e;
const END: u8 = b'\n';

/// One end of the socket between a job and its agent.
///
/// It never reads past a message's end, so `farside run` can take its message and leave the next for the job.
#[derive(Debug)]
pub struct Link {
    pub(crate) socket: UnixStream,
    /// Keeps the messages of several threads apart.
    sending: Mutex<()>,
}

impl Link {
    /// Wraps a connected, blocking socket.
    pub fn new(socket: UnixStream) -> Self {
        Self { socket, sending: Mutex::new(()) }
    }

    /// Sends one message. A closed peer is an error, never a `SIGPIPE`: the job's signals are its own.
    ///
    /// A job's report may be a megabyte of text, which would come out of its budget. So the message is never held whole.
    pub fn send(&self, message: &impl Serialize) -> io::Result<()> {
        let _alone = self.sending.lock().unwrap_or_else(PoisonError::into_inner);
        let mut writer =
            BufWriter::new(Sink(|piece: &[u8]| Ok(rustix::net::send(&self.socket, piece, SendFlags::NOSIGNAL)?)));
        writer.write_all(&[START])?;
        serde_json::to_writer(&mut writer, message)?;
        writer.write_all(&[END])?;
        writer.flush()
    }

    /// Waits for the next message.
    pub fn receive<T: DeserializeOwned>(&self) -> io::Result<T> {
        let (mut body, mut has_start) = (Wiped(Vec::new()), false);
        loop {
            let piece = self.next_piece()?;
            let start = piece.0.iter().rposition(|&byte| byte == START);
            if start.is_some() {
                (body, has_start) = (Wiped(Vec::new()), true);
            }
            if has_start {
                body.append(&piece.0[start.map_or(0, |at| at + 1)..])?;
            }
            if body.0.last() == Some(&END) {
                return Ok(serde_json::from_slice(&body.0)?);
            }
        }
    }

    /// Reads what has come, up to the end of a message.
    fn next_piece(&self) -> io::Result<Wiped> {
        let mut piece = Wiped(vec![0; PIECE_BYTES]);
        let (come, _) =
            rustix::io::retry_on_intr(|| rustix::net::recv(&self.socket, &mut piece.0[..], RecvFlags::PEEK))?;
        let bytes = piece.0[..come].iter().position(|&byte| byte == END).map_or(come, |at| at + 1);
        piece.0[bytes..].fill(0);
        piece.0.truncate(bytes);
        (&self.socket).read_exact(&mut piece.0)?;
        if bytes == 0 { Err(ErrorKind::UnexpectedEof.into()) } else { Ok(piece) }
    }
}

/// Bytes that may hold the secret, which a forked child must not find in freed memory.
struct Wiped(Vec<u8>);

impl Wiped {
    fn append(&mut self, more: &[u8]) -> io::Result<()> {
        let bytes = self.0.len() + more.len();
        if bytes > MAX_MESSAGE_BYTES {
            return Err(ErrorKind::InvalidData.into());
        } else if bytes > self.0.capacity() {
            let mut larger = Vec::with_capacity(bytes + self.0.len() / 2);
            larger.extend_from_slice(&self.0);
            *self = Self(larger);
        }
        self.0.extend_from_slice(more);
        Ok(())
    }
}

impl Drop for Wiped {
    fn drop(&mut self) {
        self.0.fill(0);
        std::hint::black_box(&self.0);
    }
}

/// Writes by calling a function.
struct Sink<F>(F);

impl<F: FnMut(&[u8]) -> io::Result<usize>> Write for Sink<F> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.0(bytes)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

impl From<OwnedFd> for Link {
    fn from(socket: OwnedFd) -> Self {
        Self::new(socket.into())
    }
}

impl AsFd for Link {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.socket.as_fd()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_reader_leaves_the_next_message_in_the_socket() {
        let (agent, job) = UnixStream::pair().unwrap();
        let agent = Link::new(agent);
        agent.send(&"for the launcher").unwrap();
        agent.send(&[1, 2, 3]).unwrap();
        assert_eq!(Link::new(job.try_clone().unwrap()).receive::<String>().unwrap(), "for the launcher");
        assert_eq!(Link::new(job).receive::<Vec<u8>>().unwrap(), [1, 2, 3]);
    }

    #[test]
    fn a_message_that_lacks_its_start_or_its_end_is_skipped() {
        let ((mut agent, job), long) = (UnixStream::pair().unwrap(), "\x1e\n".repeat(PIECE_BYTES));
        agent.write_all(b"rest of one\"\n\x1e\"start of another").unwrap();
        Link::new(agent).send(&long).unwrap();
        assert_eq!(Link::new(job).receive::<String>().unwrap(), long);
    }

    #[test]
    fn a_closed_peer_is_an_error() {
        let link = Link::new(UnixStream::pair().unwrap().0);
        assert!(link.send(&0).is_err());
        assert!(link.receive::<u8>().is_err());
    }
}
