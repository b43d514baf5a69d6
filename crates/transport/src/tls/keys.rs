//! The keys of an open tunnel, which seal and open single records, and their renewal (RFC 8446, sections 4.6.3 and 5).
//!
//! rustls hands them over as it would to the kernel's TLS, and derives each next one.

use ring::aead::{AES_128_GCM, Aad, LessSafeKey, NONCE_LEN, Nonce, UnboundKey};
use rustls::client::ClientConnectionData;
use rustls::kernel::KernelConnection;
use rustls::server::ServerConnectionData;
use rustls::{ConnectionTrafficSecrets, ExtractedSecrets};

use super::record::{self, ALERT, BadRecord, DATA, HANDSHAKE, HEADER_BYTES, OVERHEAD_BYTES, TAG_BYTES};
use super::registers::leaving_no_key;
use super::stack::on_own_stack;

/// A key is renewed before the first batch after this many records. That is under half of AES-GCM's limit (section 5.5).
pub(super) const RECORDS_PER_KEY: u64 = if cfg!(test) { 1 << 6 } else { 1 << 23 };
/// A `KeyUpdate`, by which the sender says that it renews its key. With the second it asks the receiver to renew its own too.
const KEY_UPDATE: &[u8] = &[24, 0, 0, 1, 0];
const REQUESTING_KEY_UPDATE: &[u8] = &[24, 0, 0, 1, 1];
const CLOSE_NOTIFY: u8 = 0;

/// What derives the next keys.
pub(super) enum Schedule {
    Caller(KernelConnection<ClientConnectionData>),
    Lender(KernelConnection<ServerConnectionData>),
}

pub(super) struct Keys {
    sealing: Key,
    opening: Key,
    is_renewal_requested: bool,
    schedule: Box<Schedule>,
}

/// What an authentic record held.
pub(super) enum Opened {
    /// This much data, which now lies behind the record's header.
    InPlace(usize),
    /// A renewal of the peer's key.
    Renewal,
    /// The peer's word that it will send no more.
    End,
}

impl Keys {
    pub fn new(secrets: ExtractedSecrets, schedule: Schedule) -> Self {
        let (sealing, opening) = (Key::new(secrets.tx), Key::new(secrets.rx));
        Self { sealing, opening, is_renewal_requested: false, schedule: Box::new(schedule) }
    }

    /// Makes a record of `text` at the start of `out`, and returns its length.
    pub fn seal(&mut self, text: &[u8], out: &mut [u8]) -> usize {
        self.sealing.seal(DATA, text, out)
    }

    /// Makes a record at the start of `out`, whose text is in its place already, and returns its length.
    pub fn seal_in_place(&mut self, text_bytes: usize, out: &mut [u8]) -> usize {
        self.sealing.seal_in_place(DATA, text_bytes, out)
    }

    /// Renews the sealing key if it is worn, or if the peer has asked for that. Returns the length of the record that says so,
    /// which is at the start of `out`, or 0.
    pub fn renew_if_due(&mut self, out: &mut [u8]) -> usize {
        if self.sealing.sequence < RECORDS_PER_KEY && !self.is_renewal_requested {
            return 0;
        }
        let bytes = self.sealing.seal(HANDSHAKE, KEY_UPDATE, out);
        on_own_stack(|| self.renew_sealing());
        self.is_renewal_requested = false;
        bytes
    }

    /// Opens a whole record. After an error the keys must open no other.
    pub fn open(&mut self, record: &mut [u8]) -> Result<Opened, BadRecord> {
        let padded = self.opening.open_in_place(record)?;
        let text_bytes = padded.iter().rposition(|&byte| byte != 0).ok_or(BadRecord::Unexpected)?;
        match (padded[text_bytes], &padded[..text_bytes]) {
            (DATA, _) => Ok(Opened::InPlace(text_bytes)),
            (HANDSHAKE, message @ (KEY_UPDATE | REQUESTING_KEY_UPDATE)) => {
                self.is_renewal_requested |= message == REQUESTING_KEY_UPDATE;
                on_own_stack(|| self.renew_opening());
                Ok(Opened::Renewal)
            }
            (ALERT, &[_, CLOSE_NOTIFY]) => Ok(Opened::End),
            (ALERT, &[_, description]) => Err(BadRecord::Alert(description)),
            _ => Err(BadRecord::Unexpected),
        }
    }

    /// Never inlined, so that the key passes through no other stack than the one it is called on.
    #[inline(never)]
    fn renew_sealing(&mut self) {
        let secrets = match &mut *self.schedule {
            Schedule::Caller(schedule) => schedule.update_tx_secret(),
            Schedule::Lender(schedule) => schedule.update_tx_secret(),
        };
        self.sealing = Key::new(secrets.expect("TLS 1.3 can renew its keys"));
    }

    /// Never inlined, so that the key passes through no other stack than the one it is called on.
    #[inline(never)]
    fn renew_opening(&mut self) {
        let secrets = match &mut *self.schedule {
            Schedule::Caller(schedule) => schedule.update_rx_secret(),
            Schedule::Lender(schedule) => schedule.update_rx_secret(),
        };
        self.opening = Key::new(secrets.expect("TLS 1.3 can renew its keys"));
    }
}

/// One direction's key.
struct Key {
    cipher: LessSafeKey,
    iv: [u8; NONCE_LEN],
    /// The number of the next record. It only grows, so no nonce is used twice.
    sequence: u64,
}

impl Key {
    fn new((sequence, secrets): (u64, ConnectionTrafficSecrets)) -> Self {
        let ConnectionTrafficSecrets::Aes128Gcm { key, iv } = secrets else { unreachable!("it is our only suite") };
        let cipher = LessSafeKey::new(UnboundKey::new(&AES_128_GCM, key.as_ref()).expect("it is the suite's key"));
        Self { cipher, iv: iv.as_ref().try_into().expect("it is the suite's IV"), sequence }
    }

    fn next_nonce(&mut self) -> Nonce {
        let mut nonce = self.iv;
        for (byte, count) in nonce[NONCE_LEN - size_of::<u64>()..].iter_mut().zip(self.sequence.to_be_bytes()) {
            *byte ^= count;
        }
        self.sequence = self.sequence.checked_add(1).expect("2^64 records take centuries");
        Nonce::assume_unique_for_key(nonce)
    }

    fn seal(&mut self, kind: u8, text: &[u8], out: &mut [u8]) -> usize {
        out[HEADER_BYTES..][..text.len()].copy_from_slice(text);
        self.seal_in_place(kind, text.len(), out)
    }

    fn seal_in_place(&mut self, kind: u8, text_bytes: usize, out: &mut [u8]) -> usize {
        let (header, nonce) = (record::header(text_bytes), self.next_nonce());
        out[..HEADER_BYTES].copy_from_slice(&header);
        let (body, rest) = out[HEADER_BYTES..].split_at_mut(text_bytes + 1);
        body[text_bytes] = kind;
        let tag = leaving_no_key(|| self.cipher.seal_in_place_separate_tag(nonce, Aad::from(header), body));
        rest[..TAG_BYTES].copy_from_slice(tag.expect("a record is short").as_ref());
        text_bytes + OVERHEAD_BYTES
    }

    /// Returns the text, its type and the padding. The tag covers the header too.
    fn open_in_place<'a>(&mut self, record: &'a mut [u8]) -> Result<&'a [u8], BadRecord> {
        let (nonce, (header, body)) = (self.next_nonce(), record.split_at_mut(HEADER_BYTES));
        if header[0] != DATA {
            return Err(BadRecord::NotAuthentic);
        }
        let text = leaving_no_key(|| self.cipher.open_in_place(nonce, Aad::from(header), body));
        Ok(text.map_err(|_| BadRecord::NotAuthentic)?)
    }
}

#[cfg(all(test, target_arch = "x86_64"))]
mod tests {
    use super::*;

    const KEY: [u8; 16] = *b"sixteen byte key";

    fn is_in_a_register() -> bool {
        #[repr(align(16))]
        struct Saved([u8; 512]);
        let mut saved = const { Saved([0; 512]) };
        // SAFETY: the area has the size and the alignment that the instruction needs.
        unsafe { std::arch::asm!("fxsave [{}]", in(reg) &raw mut saved, options(nostack, preserves_flags)) };
        saved.0.chunks(KEY.len()).any(|register| register == KEY)
    }

    #[test]
    fn no_register_keeps_the_key() {
        let key = || {
            let cipher = LessSafeKey::new(UnboundKey::new(&AES_128_GCM, &KEY).unwrap());
            Key { cipher, iv: [0; NONCE_LEN], sequence: 0 }
        };
        let (mut sealing, mut opening) = (key(), key());
        for text_bytes in [1, 255, 1000, 4095] {
            let mut record = vec![0; text_bytes + OVERHEAD_BYTES];
            sealing.seal_in_place(DATA, text_bytes, &mut record);
            assert!(!is_in_a_register(), "after sealing {text_bytes} bytes");
            assert!(opening.open_in_place(&mut record).is_ok());
            assert!(!is_in_a_register(), "after opening {text_bytes} bytes");
        }
    }
}
