//! A sync by proxy: a child that cannot start a runtime sends its heap to the agent, which saves it.
//!
//! The agent first sends the child its `pagemap`, as it may have no `/proc`. The child then sends pieces, each after a byte that says
//! that one follows, and the agent answers with an [`Outcome`].

use std::io::{self, Read};
use std::os::fd::AsFd;

use rustix::net::SendFlags;

use crate::Link;

/// The size of every piece.
pub const PIECE_BYTES: usize = 256 << 10;

/// The error has an `errno`, and the reason.
pub type Outcome = Result<(), (i32, String)>;

/// Sends a piece, or else the end.
pub fn send_piece(link: &Link, piece: Option<&[u8]>) -> io::Result<()> {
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
