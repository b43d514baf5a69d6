//! TLS that behaves like the socket under it, so that the event loops above need not know of it.
//!
//! The usual TLS stream takes bytes that it then cannot send, and its user has to remember to flush. Here bytes count as
//! taken only when the whole of their record is with the kernel. That is also the first moment at which the peer can
//! act on them, so no reply comes to a request that its sender believes to be unsent.
//!
//! rustls does the [handshake] and derives every key. The [records](keys) are made here, in a [buffer](scratch) that is borrowed
//! for one call, because rustls would allocate and copy for each. An idle tunnel holds no buffers, as a job has thousands.

mod handshake;
mod identity;
mod incoming;
mod keys;
mod outgoing;
mod record;
mod registers;
mod scratch;
mod stack;
#[cfg(test)]
mod tests;

use std::io::{self, ErrorKind, IoSlice, IoSliceMut};

use farside_wire::Secret;
use farside_wire::handshake::{Challenge, TlsKey};
use socket2::Socket;

use handshake::{Finished, Handshake};
use incoming::Incoming;
use keys::Keys;
use outgoing::Outgoing;
pub use stack::is_handling_keys;
use stack::on_own_stack;

/// A caller's is allocated on the handshake's stack, so forked children find it wiped, and with it the keys.
pub(crate) struct Tunnel {
    /// It has neither this nor `keys` if the handshake has failed.
    handshake: Option<Box<Handshake>>,
    keys: Option<Keys>,
    incoming: Incoming,
    outgoing: Outgoing,
}

impl Tunnel {
    /// The caller's end. It says `first_words` as soon as the other end has proved itself.
    pub fn connect(socket: &Socket, key: &TlsKey, first_words: &[u8]) -> io::Result<Box<Self>> {
        on_own_stack(|| Handshake::connect(socket, key, first_words).map(Self::new))
    }

    /// The lender's end. It has to read before it writes.
    pub fn accept(challenge: &Challenge, secret: &Secret) -> Box<Self> {
        Self::new(Handshake::accept(challenge, secret))
    }

    fn new(handshake: Handshake) -> Box<Self> {
        let handshake = Some(Box::new(handshake));
        Box::new(Self { handshake, keys: None, incoming: Incoming::default(), outgoing: Outgoing::default() })
    }

    /// Whether a read would return something without the socket's help.
    pub fn has_input(&self) -> bool {
        self.incoming.has_input()
    }

    pub fn read(&mut self, socket: &Socket, pieces: &mut [IoSliceMut<'_>]) -> io::Result<usize> {
        while let Some(handshake) = &mut self.handshake {
            if handshake.receive(socket)? == 0 {
                return Ok(0);
            }
            if handshake.is_callers() { on_own_stack(|| self.shake(socket)) } else { self.shake(socket) }?;
        }
        self.incoming.read(socket, self.keys.as_mut().ok_or(ErrorKind::NotConnected)?, pieces)
    }

    /// Answers what the handshake has received. Never inlined, so that its keys pass through no other stack than the one it is called on.
    #[inline(never)]
    fn shake(&mut self, socket: &Socket) -> io::Result<()> {
        let mut handshake = self.handshake.take().expect("the handshake is under way");
        if handshake.answer(socket)? {
            let Finished { keys, early_records } = handshake.finish(socket)?;
            self.keys = Some(keys);
            self.incoming = Incoming::beginning_with(early_records);
        } else {
            self.handshake = Some(handshake);
        }
        Ok(())
    }

    /// The plain size of what is encrypted, and not yet taken.
    pub fn encrypted_bytes(&self) -> usize {
        self.outgoing.owed_bytes()
    }

    pub fn write(&mut self, socket: &Socket, pieces: &[IoSlice<'_>]) -> io::Result<usize> {
        self.outgoing.write(socket, self.keys.as_mut().ok_or(ErrorKind::NotConnected)?, pieces)
    }
}
