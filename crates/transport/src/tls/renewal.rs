//! When a tunnel's keys are renewed, so that the caller can do that on [the handshake's stack](super::stack).
//!
//! rustls renews a key after 2^24 records, in the middle of whichever read or write comes then. In a job the new keys would
//! land in ordinary memory, of which forked children get a copy.

/// The caller renews its keys after writing this many records, well before rustls would.
const RECORDS_PER_KEY: u32 = if cfg!(test) { 1 << 6 } else { 1 << 23 };
/// A record's type, version and length (RFC 8446, section 5.1).
const HEADER_BYTES: usize = 5;
/// The body of a record with a `KeyUpdate`: the message, its inner type, and AES-GCM's tag. rustls adds no padding.
const KEY_UPDATE_BYTES: usize = 5 + 1 + 16;

/// Follows the records that a caller writes and receives.
#[derive(Default)]
pub(super) struct Renewal {
    written_records: u32,
    /// The header of the record that is arriving, or has just arrived, of which `header_bytes` have come.
    header: [u8; HEADER_BYTES],
    header_bytes: usize,
    /// What is still to come of that record's body.
    due_bytes: usize,
    /// The latest batch has part of a record of [`KEY_UPDATE_BYTES`]. Only decrypting it shows whether it is one.
    pub may_have_key_update: bool,
}

impl Renewal {
    /// Counts a record that is about to be written, and says whether the keys are to be renewed first.
    pub fn is_due_before_write(&mut self) -> bool {
        self.written_records = (self.written_records + 1) % RECORDS_PER_KEY;
        self.written_records == 0
    }

    /// Takes note of the next `batch` of bytes from the socket. The one before has been decrypted as far as it can be.
    pub fn handle_received(&mut self, mut batch: &[u8]) {
        self.may_have_key_update = false;
        while let Some((&byte, rest)) = batch.split_first() {
            if self.due_bytes > 0 {
                self.may_have_key_update |= self.body_bytes() == KEY_UPDATE_BYTES;
                let skipped_bytes = self.due_bytes.min(batch.len());
                self.due_bytes -= skipped_bytes;
                batch = &batch[skipped_bytes..];
                continue;
            }
            self.header[self.header_bytes] = byte;
            self.header_bytes = (self.header_bytes + 1) % HEADER_BYTES;
            if self.header_bytes == 0 {
                self.due_bytes = self.body_bytes();
            }
            batch = rest;
        }
    }

    fn body_bytes(&self) -> usize {
        let [.., high, low] = self.header;
        u16::from_be_bytes([high, low]).into()
    }
}

#[cfg(test)]
mod tests {
    use std::alloc::{GlobalAlloc, Layout, System};
    use std::cell::Cell;
    use std::io::{ErrorKind, IoSlice, IoSliceMut};
    use std::ops::Range;

    use farside_wire::handshake::Challenge;
    use farside_wire::{LenderId, Secret};
    use socket2::{Domain, Socket, Type};

    use super::super::{Tunnel, is_handling_keys};
    use super::*;

    /// The size of a key for AES-GCM with its tables. Nothing else that these tiny records need is of that size.
    const KEY_BYTES: Range<usize> = 512..1024;

    thread_local! {
        /// How many keys have been put in ordinary memory, and how many in what forked children do not get.
        static KEYS: Cell<[u32; 2]> = const { Cell::new([0; 2]) };
    }

    struct KeyCounter;

    #[global_allocator]
    static ALLOCATOR: KeyCounter = KeyCounter;

    // SAFETY: it passes every call on to the system's allocator.
    unsafe impl GlobalAlloc for KeyCounter {
        unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
            let mut keys = KEYS.get();
            keys[usize::from(is_handling_keys())] += u32::from(KEY_BYTES.contains(&layout.size()));
            KEYS.set(keys);
            // SAFETY: the caller gives a layout that is not empty.
            unsafe { System.alloc(layout) }
        }

        unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
            // SAFETY: the caller gives a block that `alloc` got from there with this layout.
            unsafe { System.dealloc(block, layout) }
        }
    }

    struct End(Box<Tunnel>, Socket);

    impl End {
        fn write(&mut self, byte: u8) {
            assert_eq!(self.0.write(&self.1, &[IoSlice::new(&[byte])]).unwrap(), 1);
        }

        fn read(&mut self) -> Option<u8> {
            let mut space = [0];
            match self.0.read(&self.1, &mut [IoSliceMut::new(&mut space)]) {
                Err(error) if error.kind() == ErrorKind::WouldBlock => None,
                read => (read.unwrap() == 1).then_some(space[0]),
            }
        }
    }

    /// The caller's end and the lender's, after the handshake.
    fn connection() -> (End, End) {
        let (near, far) = Socket::pair(Domain::UNIX, Type::STREAM.nonblocking(), None).unwrap();
        let (secret, challenge) = (Secret::from_bytes(b"one"), Challenge::new(LenderId(1), true).unwrap());
        let mut caller = End(Tunnel::connect(&near, &challenge.tls_key_for(&secret, None), &[1]).unwrap(), near);
        let mut lender = End(Box::new(Tunnel::accept(&challenge, &secret).unwrap()), far);
        assert_eq!([lender.read(), caller.read(), lender.read()], [None, None, Some(1)]);
        (caller, lender)
    }

    /// Makes some round trips, and returns the counts of [`KEYS`] for the caller's part of them.
    fn callers_keys(caller: &mut End, lender: &mut End, round_trips: u32) -> [u32; 2] {
        KEYS.set([0; 2]);
        for _ in 0..round_trips {
            caller.write(2);
            let keys = KEYS.get();
            assert_eq!(lender.read(), Some(2));
            lender.write(3);
            KEYS.set(keys);
            assert_eq!(caller.read(), Some(3));
        }
        KEYS.get()
    }

    #[test]
    fn a_caller_renews_both_keys_in_time_and_keeps_them_from_forked_children() {
        let (mut caller, mut lender) = connection();
        let [exposed, protected] = callers_keys(&mut caller, &mut lender, 3 * RECORDS_PER_KEY);
        assert!(exposed == 0 && protected >= 3 * 2, "{exposed} and {protected}");
    }

    #[test]
    fn keys_that_a_lender_renews_are_kept_from_the_callers_forked_children() {
        let (mut caller, mut lender) = connection();
        lender.0.tls.refresh_traffic_keys().unwrap();
        let [exposed, protected] = callers_keys(&mut caller, &mut lender, 2);
        assert!(exposed == 0 && protected >= 2, "{exposed} and {protected}");
    }

    #[test]
    fn a_key_update_is_noticed_wherever_the_socket_splits_it() {
        let record = |bytes: usize| [&[23, 3, 3, 0, u8::try_from(bytes).unwrap()], &vec![0; bytes][..]].concat();
        let received = [record(40), record(KEY_UPDATE_BYTES), record(40)].concat();
        let update_end = 2 * HEADER_BYTES + 40 + KEY_UPDATE_BYTES;
        for split in 1..received.len() {
            let mut renewal = Renewal::default();
            renewal.handle_received(&received[..split]);
            assert!(renewal.may_have_key_update || split < update_end);
            renewal.handle_received(&received[split..]);
            assert_eq!(renewal.may_have_key_update, split < update_end);
        }
    }
}
