//! One of our streams, with stock rustls at the other end, and the wire between them in the test's hands. The fuzzer uses it too.

use std::io::{self, ErrorKind, Read, Write};
use std::net::Ipv4Addr;
use std::os::unix::net::UnixStream;
use std::sync::Arc;

use farside_wire::handshake::{Caller, Challenge, Hello, Role};
use farside_wire::{LenderId, Secret};
use ring::aead::{AES_128_GCM, Aad, LessSafeKey, Nonce, UnboundKey};
use rustls::{ClientConnection, Connection, ConnectionTrafficSecrets, ServerConnection};
use zerocopy::IntoBytes;

use super::{Identity, Stream};

/// Which end of the connection is ours.
#[derive(Clone, Copy, Debug)]
pub enum End {
    Caller,
    Lender,
}

pub const ENDS: [End; 2] = [End::Caller, End::Lender];

/// Our stream, and the other end of its socket. Neither blocks.
pub struct Ours {
    pub stream: Stream,
    pub wire: UnixStream,
}

impl Ours {
    /// Reads as an event loop would, with this much room each time, until a read is short.
    pub fn read_into(&mut self, received: &mut Vec<u8>, room_bytes: usize) -> io::Result<()> {
        let mut room = vec![0; room_bytes];
        loop {
            let bytes = match self.stream.read(&mut room) {
                Ok(0) => return Err(ErrorKind::UnexpectedEof.into()),
                Err(error) if error.kind() == ErrorKind::WouldBlock => 0,
                read => read?,
            };
            received.extend_from_slice(&room[..bytes]);
            if bytes < room_bytes {
                return Ok(());
            }
        }
    }

    /// Puts `bytes` on the wire in pieces, and reads after each.
    pub fn feed(&mut self, bytes: &[u8], piece_bytes: usize, room_bytes: usize, out: &mut Vec<u8>) -> io::Result<()> {
        for piece in bytes.chunks(piece_bytes.min(64 << 10)) {
            self.wire.write_all(piece).unwrap();
            self.read_into(out, room_bytes)?;
        }
        Ok(())
    }

    /// Takes all that is on the wire.
    pub fn sent(&mut self) -> Vec<u8> {
        let mut bytes = Vec::new();
        assert_eq!(self.wire.read_to_end(&mut bytes).unwrap_err().kind(), ErrorKind::WouldBlock);
        bytes
    }
}

pub struct Stock(pub Connection);

impl Stock {
    /// Takes all the records that it has made.
    pub fn output(&mut self) -> Vec<u8> {
        let mut output = Vec::new();
        while self.0.wants_write() {
            self.0.write_tls(&mut output).unwrap();
        }
        output
    }

    pub fn seal(&mut self, text: &[u8]) -> Vec<u8> {
        self.0.writer().write_all(text).unwrap();
        self.output()
    }

    /// Returns the text of the records that `bytes` complete.
    pub fn open(&mut self, mut bytes: &[u8]) -> Vec<u8> {
        let mut text = Vec::new();
        while !bytes.is_empty() {
            self.0.read_tls(&mut bytes).unwrap();
            self.0.process_new_packets().unwrap();
            assert_eq!(self.0.reader().read_to_end(&mut text).unwrap_err().kind(), ErrorKind::WouldBlock);
        }
        text
    }

    pub fn into_forger(self) -> Forger {
        let (sequence, secrets) = self.0.dangerous_extract_secrets().unwrap().tx;
        let ConnectionTrafficSecrets::Aes128Gcm { key, iv } = secrets else { panic!("another suite was chosen") };
        let key = LessSafeKey::new(UnboundKey::new(&AES_128_GCM, key.as_ref()).unwrap());
        let iv = iv.as_ref().iter().fold(0, |iv, &byte| iv << 8 | u128::from(byte));
        Forger { key, iv, sequence }
    }
}

/// A peer with the right key, which seals what rustls never would.
pub struct Forger {
    key: LessSafeKey,
    iv: u128,
    sequence: u64,
}

impl Forger {
    /// `inner` is the text, its type and the padding.
    pub fn seal(&mut self, outer_type: u8, inner: &[u8]) -> Vec<u8> {
        let [high, low] = u16::try_from(inner.len() + 16).unwrap().to_be_bytes();
        let (header, mut body) = ([outer_type, 3, 3, high, low], inner.to_vec());
        let nonce = Nonce::try_assume_unique_for_key(&(self.iv ^ u128::from(self.sequence)).to_be_bytes()[4..]);
        self.sequence += 1;
        self.key.seal_in_place_append_tag(nonce.unwrap(), Aad::from(header), &mut body).unwrap();
        [&header[..], &body].concat()
    }
}

/// Both ends, when the challenge has passed and TLS begins. The stock end makes records of at most `record_bytes`.
pub fn begin(end: End, record_bytes: Option<usize>) -> (Ours, Stock) {
    let (near, wire) = UnixStream::pair().unwrap();
    for socket in [&near, &wire] {
        socket.set_nonblocking(true).unwrap();
    }
    let mut ours = Ours { stream: Stream::new(near), wire };
    let (secret, challenge) = (Secret::from_bytes(b"one"), Challenge::new(LenderId(1), true).unwrap());
    let identity = Identity::new(&challenge.tls_key_for(&secret, None)).unwrap();
    let mut stock: Connection = match end {
        End::Caller => {
            ours.wire.write_all(challenge.as_bytes()).unwrap();
            let unanswered = ours.stream.shake(&mut Caller::new(LenderId(1), Role::Observer), &secret);
            assert_eq!(unanswered.unwrap_err().kind(), ErrorKind::WouldBlock);
            let mut config = identity.into_server().unwrap();
            config.max_fragment_size = record_bytes;
            ServerConnection::new(Arc::new(config)).unwrap().into()
        }
        End::Lender => {
            ours.stream.demand_tls(&challenge, &secret).unwrap();
            assert_eq!(ours.sent(), challenge.as_bytes());
            let mut config = identity.into_client().unwrap();
            config.max_fragment_size = record_bytes;
            ClientConnection::new(Arc::new(config), Ipv4Addr::UNSPECIFIED.into()).unwrap().into()
        }
    };
    stock.set_buffer_limit(None);
    (ours, Stock(stock))
}

/// Does the rest of the handshake, of which our end gets `piece_bytes` at a time.
pub fn shake(end: End, (mut ours, mut stock): (Ours, Stock), piece_bytes: usize) -> (Ours, Stock) {
    let (mut heard_by_ours, mut heard_by_stock) = (Vec::new(), Vec::new());
    for _turn in 0..2 {
        heard_by_stock.extend(stock.open(&ours.sent()));
        ours.feed(&stock.output(), piece_bytes, 100, &mut heard_by_ours).unwrap();
    }
    assert!(!stock.0.is_handshaking() && heard_by_ours.is_empty());
    assert_eq!(heard_by_stock.len(), if matches!(end, End::Caller) { size_of::<Hello>() } else { 0 });
    (ours, stock)
}

pub fn connect(end: End) -> (Ours, Stock) {
    shake(end, begin(end, None), usize::MAX)
}
