//! The copy that a sync makes of the heap's local pool. Nothing reads it, as the pool never leaves the job.

use std::ops::Range;
use std::ptr;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use farside_abi::LINE_BYTES;
use farside_store::{Class, Op, Slab};
use twox_hash::XxHash3_128;

use crate::address::{PAGE_BYTES, PageSet, narrow, page_range};
use crate::eviction::Evictor;
use crate::lanes::{Purpose, Ticket};
use crate::space::pool_room::Room;
use crate::sys::{self, Lock};

/// The unit in which changes are found, and sent. The pool starts at a multiple of it, and is made of whole ones.
const PIECE_BYTES: usize = 64 << 10;
/// This many are in flight at once.
const BATCH_PIECES: usize = 4;

pub(crate) struct PoolCopy {
    /// Of what the lenders hold of each piece, unless a write to it has failed.
    fingerprints: Lock<Vec<Option<u128>>>,
    evictor: &'static Evictor,
}

impl PoolCopy {
    pub fn new(evictor: &'static Evictor) -> Self {
        Self { fingerprints: Lock::default(), evictor }
    }

    /// Sends the pieces of `pool` that have changed, and waits for them. It gives up at the first failure since `since_ns`.
    pub fn update(&self, pool: &Range<usize>, rooms: &[Option<Room>], since_ns: u64) {
        let mut fingerprints = self.fingerprints.lock();
        let mut buffers = vec![0; BATCH_PIECES * PIECE_BYTES];
        let count = pool.len().div_ceil(PIECE_BYTES).max(fingerprints.len());
        let of_zeros = Some(XxHash3_128::oneshot(&buffers[..PIECE_BYTES]));
        fingerprints.resize(count, of_zeros);
        let lines = fingerprints.chunks_mut(LINE_BYTES / PIECE_BYTES).zip(rooms);
        lines.filter(|(_, room)| room.is_some_and(|room| room.is_new)).for_each(|(line, _)| line.fill(of_zeros));
        let offsets = (0..pool.len()).step_by(PIECE_BYTES);
        let mut pieces = offsets.zip(fingerprints.iter_mut()).peekable();
        while pieces.peek().is_some() && !self.evictor.failures.any_since(since_ns) {
            let (has_failed, mut sent) = (Arc::new(AtomicBool::new(false)), Vec::new());
            for buffer in buffers.chunks_mut(PIECE_BYTES) {
                let changed = pieces.find_map(|(offset, fingerprint)| {
                    let slab = rooms[offset / LINE_BYTES]?.slab;
                    self.read(pool.start + offset, buffer);
                    let now = Some(XxHash3_128::oneshot(buffer));
                    (std::mem::replace(fingerprint, now) != now).then_some((slab, offset, fingerprint))
                });
                let Some((slab, offset, fingerprint)) = changed else { break };
                let op = Op::Write { offset: narrow(offset % LINE_BYTES), from: ptr::from_ref(buffer) };
                // SAFETY: the buffer is left alone until the ticket is done.
                sent.push((unsafe { self.send(slab, op, &has_failed) }, fingerprint));
            }
            sent.iter().for_each(|(ticket, _)| ticket.finish());
            if has_failed.load(Relaxed) {
                sent.into_iter().for_each(|(_, fingerprint)| *fingerprint = None);
            }
        }
    }

    /// Reads a piece without touching its missing pages, whatever its protection.
    fn read(&self, start: usize, piece: &mut [u8]) {
        let (lines, line) = (self.evictor.lines, start - start % LINE_BYTES);
        let pages = PageSet::from((start - line) / PAGE_BYTES..(start - line + PIECE_BYTES) / PAGE_BYTES);
        piece.fill(0);
        for run in lines.present_pages(line).within(&pages).runs() {
            let run = page_range(line, &run);
            lines.restrictions.read_local(run.start, &mut piece[run.start - start..run.end - start]);
        }
    }

    /// # Safety
    /// The operation's memory stays valid and untouched until the ticket is done.
    unsafe fn send(&self, slab: Slab, op: Op, has_failed: &Arc<AtomicBool>) -> Ticket {
        let (evictor, has_failed, sent_ns) = (self.evictor, Arc::clone(has_failed), sys::now_ns());
        let purpose = Purpose::fallible_write(move |result| {
            if let Err(error) = result {
                has_failed.store(true, Relaxed);
                evictor.failures.report(&error, sent_ns);
            }
        });
        // SAFETY: passed on to the caller.
        unsafe { evictor.lanes.own().lock().submit(slab, Class::WriteBack, op, purpose) }
    }
}
