//! The keys of an open tunnel, which stay with rustls. Its unbuffered interface seals and opens single records.

use rustls::client::UnbufferedClientConnection;
use rustls::server::UnbufferedServerConnection;
use rustls::unbuffered::{ConnectionState, UnbufferedStatus};

use super::record::{BadRecord, HEADER_BYTES, MAX_RECORD_BYTES, OVERHEAD_BYTES};
use super::stack::on_own_stack;

/// A key is renewed before the first batch after this many records, well before rustls would.
pub(super) const RECORDS_PER_KEY: u64 = if cfg!(test) { 1 << 6 } else { 1 << 23 };
const KEY_UPDATE_BYTES: usize = 5 + OVERHEAD_BYTES;

pub(super) enum Connection {
    Caller(Box<UnbufferedClientConnection>),
    Lender(Box<UnbufferedServerConnection>),
}

pub(super) struct Keys {
    tls: Connection,
    sealed_records: u64,
    is_renewal_requested: bool,
}

/// What an authentic record held.
pub(super) enum Opened {
    /// This much data, which now lies at the start of the destination.
    Delivered(usize),
    /// This much data, which now lies behind the record's header.
    InPlace(usize),
    /// A renewal of the peer's key.
    Renewal,
    /// The peer's word that it will send no more.
    End,
}

macro_rules! process {
    ($keys:expr, $input:expr, $obey:ident($($argument:expr),*)) => {
        match &mut $keys.tls {
            Connection::Caller(tls) => $obey(tls.process_tls_records($input), $($argument),*),
            Connection::Lender(tls) => $obey(tls.process_tls_records($input), $($argument),*),
        }
    };
}

impl Keys {
    pub fn new(tls: Connection) -> Self {
        Self { tls, sealed_records: 0, is_renewal_requested: false }
    }

    pub fn seal(&mut self, text: &[u8], out: &mut [u8]) -> usize {
        self.sealed_records += 1;
        process!(self, &mut [], encrypt(text, out))
    }

    /// rustls takes its text in one piece, and not from where the record goes.
    pub fn seal_in_place(&mut self, text_bytes: usize, out: &mut [u8]) -> usize {
        let spare_start = out.len() - text_bytes;
        out.copy_within(HEADER_BYTES..HEADER_BYTES + text_bytes, spare_start);
        let (out, text) = out.split_at_mut(spare_start);
        debug_assert!(out.len() >= MAX_RECORD_BYTES);
        self.seal(text, out)
    }

    pub fn renew_if_due(&mut self, out: &mut [u8]) -> usize {
        if self.sealed_records < RECORDS_PER_KEY && !self.is_renewal_requested {
            return 0;
        }
        (self.sealed_records, self.is_renewal_requested) = (0, false);
        on_own_stack(|| (0..3).map(|_| process!(self, &mut [], renew(out))).sum())
    }

    pub fn open(&mut self, record: &mut [u8], destination: &mut [u8]) -> Result<Opened, BadRecord> {
        let is_maybe_renewal = record.len() == KEY_UPDATE_BYTES;
        let mut overflow = Vec::new();
        let mut open = || process!(self, record, decrypt(destination, &mut overflow));
        let opened = if is_maybe_renewal { on_own_stack(open) } else { open() }?;
        record[HEADER_BYTES..][..overflow.len()].copy_from_slice(&overflow);
        self.is_renewal_requested |= matches!(opened, Opened::Renewal);
        Ok(opened)
    }
}

fn encrypt<Data>(status: UnbufferedStatus<'_, '_, Data>, text: &[u8], out: &mut [u8]) -> usize {
    let Ok(ConnectionState::WriteTraffic(mut traffic)) = status.state else { unreachable!("nothing else is due") };
    traffic.encrypt(text, out).expect("there is room")
}

/// One of the three steps of a renewal.
fn renew<Data>(status: UnbufferedStatus<'_, '_, Data>, out: &mut [u8]) -> usize {
    match status.state {
        Ok(ConnectionState::WriteTraffic(traffic)) => traffic.refresh_traffic_keys().expect("it is TLS 1.3"),
        Ok(ConnectionState::EncodeTlsData(mut message)) => return message.encode(out).expect("there is room"),
        Ok(ConnectionState::TransmitTlsData(message)) => message.done(),
        _ => {}
    }
    0
}

fn decrypt<Data>(
    status: UnbufferedStatus<'_, '_, Data>,
    destination: &mut [u8],
    overflow: &mut Vec<u8>,
) -> Result<Opened, BadRecord> {
    match status.state.map_err(|_| BadRecord::NotAuthentic)? {
        ConnectionState::ReadTraffic(mut traffic) => {
            let text = traffic.next_record().and_then(Result::ok).ok_or(BadRecord::Unexpected)?.payload;
            let Some(place) = destination.get_mut(..text.len()) else {
                overflow.extend_from_slice(text);
                return Ok(Opened::InPlace(text.len()));
            };
            place.copy_from_slice(text);
            Ok(Opened::Delivered(text.len()))
        }
        ConnectionState::PeerClosed => Ok(Opened::End),
        _ => Ok(Opened::Renewal),
    }
}
