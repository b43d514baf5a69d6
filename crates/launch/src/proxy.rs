//! A sync by proxy: a child that cannot start a runtime sends its heap to the agent, which saves it.
//!
//! The agent first sends the child its `pagemap`, as it may have no `/proc`. The child then sends pieces, each after a byte that says
//! that one follows, and the agent answers with an [`Outcome`]. For a child that cannot call the agent, the gatekeeper sends the pieces.

use std::io::{self, Read};
use std::ops::Range;
use std::os::fd::AsFd;

use rustix::net::SendFlags;

use crate::Link;

/// The size of every piece.
pub const PIECE_BYTES: usize = 256 << 10;

/// The error has an `errno`, and the reason.
pub type Outcome = Result<(), (i32, String)>;

/// Makes a sync again if the agent has died meanwhile, or has answered `EAGAIN` because it had to give up a lost part of the copy.
pub fn persist(mut sync: impl FnMut() -> io::Result<Outcome>) -> io::Result<Outcome> {
    const MAX_TRIES: usize = 4;
    let again = |result, _| if matches!(result, Err(_) | Ok(Err((libc::EAGAIN, _)))) { sync() } else { result };
    let outcome = (0..MAX_TRIES).fold(Err(io::ErrorKind::NotConnected.into()), again)?;
    Ok(outcome.map_err(|(errno, why)| (if errno == libc::EAGAIN { libc::EIO } else { errno }, why)))
}

/// Sends these runs of pages, each page as `read` gives it, and waits for the answer.
pub fn send_heap(link: &Link, runs: Vec<Range<usize>>, read: impl Fn(usize, &mut [u8]) -> bool) -> io::Result<Outcome> {
    const PAGE_BYTES: usize = 4096;
    let (mut pages, mut piece) =
        (runs.into_iter().flat_map(|run| run.step_by(PAGE_BYTES)).peekable(), vec![0; PIECE_BYTES]);
    while pages.peek().is_some() {
        if !piece.chunks_mut(PAGE_BYTES).zip(&mut pages).all(|(part, page)| read(page, part)) {
            return Err(io::ErrorKind::PermissionDenied.into());
        }
        send_piece(link, Some(&piece))?;
    }
    send_piece(link, None)?;
    link.receive()
}

/// Sends a piece, or else the end.
fn send_piece(link: &Link, piece: Option<&[u8]>) -> io::Result<()> {
    for mut bytes in [&[u8::from(piece.is_some())], piece.unwrap_or_default()] {
        while !bytes.is_empty() {
            bytes =
                &bytes[rustix::io::retry_on_intr(|| rustix::net::send(link.as_fd(), bytes, SendFlags::NOSIGNAL))?..];
        }
    }
    Ok(())
}

/// False at the end.
pub fn receive_piece(link: &Link, piece: &mut [u8]) -> io::Result<bool> {
    let (mut socket, mut follows) = (&link.socket, [0]);
    socket.read_exact(&mut follows)?;
    socket.read_exact(&mut piece[..usize::from(follows != [0]) * PIECE_BYTES]).map(|()| follows != [0])
}
