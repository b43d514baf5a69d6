//! A request as bytes: where each piece of its frame is, in the caller's memory or here, and where its reply goes.

use std::ops::Range;
use std::ptr::{slice_from_raw_parts, slice_from_raw_parts_mut};

use farside_wire::data::{self, HEADER_BYTES, Header, MAX_PARTS, Pattern, Shape};
use farside_wire::{Checksum, Class, Epoch, Fields, MAX_PAYLOAD_BYTES, SlabId, Version};
use zerocopy::IntoBytes;

use crate::packer::Packer;
use crate::protocol::{Part, Payload, Slab};
use crate::request::{Gather, Op};

/// A bundle's frame has a header, a list, the offsets of each part, and a checksum. Any other has at most five pieces.
pub(crate) const MAX_PIECES: usize = 3 + MAX_PARTS;
const NOTHING: *mut [u8] = slice_from_raw_parts_mut(std::ptr::dangling_mut(), 0);

pub(crate) struct Transfer {
    pub shape: Shape,
    pub header: Header,
    pub slab: Slab,
    into: *mut [u8],
    bundle: Option<Bundle>,
    /// Whether a write's data goes as blocks. Its `shape`, and positions in its frame, are still those of the plain write.
    pub is_packed_write: bool,
    /// A write that is addressed, and of which nothing has been sent since.
    undecided: Option<data::Request>,
    class: Class,
    fields: Option<Fields>,
    /// The offsets, the data and the mask.
    parts: [*const [u8]; 3],
    /// Of the body's first `summed_bytes`. It is shared by the links of a write, and advanced by whichever is ahead.
    checksum: Checksum,
    summed_bytes: usize,
    checksum_bytes: [u8; 4],
}

/// A bundle's list of slabs, and each one's memory.
struct Bundle {
    parts: Box<[data::Part]>,
    elements: Box<[Elements]>,
}

/// A [`Gather`] whose lengths agree, and whose memory somebody has vouched for.
#[derive(Clone, Copy)]
pub(crate) struct Elements {
    slab: Slab,
    width: u32,
    count: u32,
    offsets: *const u32,
    into: *mut u8,
}

// SAFETY: as for a transfer.
unsafe impl Send for Elements {}

impl Elements {
    /// # Safety
    /// As for [`Transfer::new`], for every transfer that is made of it. So are the panics.
    pub unsafe fn new(width: u32, Gather { slab, offsets, into }: Gather) -> Self {
        let is_sound = offsets.len().checked_mul(width as usize) == Some(into.len()) && into.len() <= MAX_PAYLOAD_BYTES;
        let count = u32::try_from(offsets.len()).ok().filter(|_| is_sound);
        let count = count.expect("a gather is too large, or its lengths disagree");
        Self { slab, width, count, offsets: offsets.cast(), into: into.cast() }
    }

    pub fn bytes(&self) -> u32 {
        self.count * self.width
    }

    fn offset_bytes(&self) -> *const [u8] {
        slice_from_raw_parts(self.offsets.cast(), self.count as usize * size_of::<u32>())
    }

    fn room(&self) -> *mut [u8] {
        slice_from_raw_parts_mut(self.into, self.bytes() as usize)
    }
}

// SAFETY: the pointers are those of an `Op`, whose submitter vouches for them whichever thread pumps the channel.
unsafe impl Send for Transfer {}

impl Transfer {
    /// # Safety
    /// The operation's memory stays valid, and untouched by others, for as long as the transfer is used.
    ///
    /// # Panics
    /// If the operation breaks the limits or the rules on lengths that [`Op`] states.
    pub unsafe fn new(slab: Slab, op: Op, class: Class) -> Self {
        let count = |length: usize| u32::try_from(length).unwrap_or(u32::MAX);
        let list = |offsets: *const [u32]| slice_from_raw_parts(offsets.cast::<u8>(), offsets.len() * size_of::<u32>());
        let rows = |is_write, offset, stride, count, width| Shape {
            pattern: Pattern::Rows,
            stride,
            width,
            ..Shape::range(is_write, offset, count)
        };
        let elements = |is_write, offsets: *const [u32], width| Shape {
            pattern: Pattern::Elements,
            width,
            ..Shape::range(is_write, 0, count(offsets.len()))
        };
        let none = NOTHING.cast_const();
        let (mut shape, fields, offsets, from, mask, into) = match op {
            Op::Read { offset, into } => (Shape::range(false, offset, count(into.len())), None, none, none, None, into),
            Op::ReadFields { offset, stride, rows: n, fields, into } => {
                (rows(false, offset, stride, n, count(fields.row_bytes())), Some(fields), none, none, None, into)
            }
            Op::Gather { width, offsets, into } => {
                (elements(false, offsets, width), None, list(offsets), none, None, into)
            }
            Op::Write { offset, from } => {
                (Shape::range(true, offset, count(from.len())), None, none, from, None, NOTHING)
            }
            Op::WriteField { offset, stride, rows: n, width, from, mask } => {
                (rows(true, offset, stride, n, width), None, none, from, mask, NOTHING)
            }
            Op::Scatter { width, offsets, from, mask } => {
                (elements(true, offsets, width), None, list(offsets), from, mask, NOTHING)
            }
        };
        shape.is_masked = mask.is_some();
        shape.fields = fields.map_or(0, |fields| u8::try_from(fields.as_slice().len()).unwrap_or(u8::MAX));
        let (mask, mask_bytes) = (mask.unwrap_or(none), shape.part_bytes()[2]);
        let is_sound = into.len() + from.len() == shape.payload_bytes() && mask.len() >= mask_bytes;
        assert!(shape.check().is_ok() && is_sound, "a request is too large, or its lengths disagree: {op:?}");

        let parts = [offsets, from, slice_from_raw_parts(mask.cast(), mask_bytes)];
        let (header, checksum, summed_bytes, checksum_bytes) = Default::default();
        let (is_packed_write, undecided) = Default::default();
        Self {
            shape,
            header,
            slab,
            into,
            bundle: None,
            is_packed_write,
            undecided,
            class,
            fields,
            parts,
            checksum,
            summed_bytes,
            checksum_bytes,
        }
    }

    /// Settles whether a write goes packed. That reads its data, so it is left until just before the first send.
    pub fn decide(&mut self, packer: &mut Packer) {
        let Some(request) = self.undecided.take() else { return };
        // SAFETY: as `new`'s caller promised.
        if let Some(packed_bytes) = packer.measure_write(self.slab, &self.shape, unsafe { &*self.parts[1] }) {
            let stride = u32::try_from(packed_bytes).expect("less than the payload");
            self.header =
                Header::new(&data::Request { shape: Shape { is_packed: true, stride, ..self.shape }, ..request });
            self.is_packed_write = true;
        }
    }

    /// If its reply is to fill just `old`, has it go to `new` instead.
    ///
    /// # Safety
    /// As for [`Self::new`], for as many bytes at `new`. Nothing of the reply has arrived.
    pub unsafe fn redirect(&mut self, old: *mut [u8], new: *mut u8) -> bool {
        let is_meant = std::ptr::eq(self.into, old);
        if is_meant {
            self.into = slice_from_raw_parts_mut(new, old.len());
        }
        is_meant
    }

    /// The size of a write's offsets, data and mask.
    pub fn body_bytes(&self) -> usize {
        self.parts.iter().map(|part| part.len()).sum()
    }

    /// Copies those to `room`, and uses the copy from now on.
    ///
    /// # Safety
    /// As for [`Self::new`], for [`Self::body_bytes`] at `room`.
    pub unsafe fn move_body(&mut self, mut room: *mut u8) {
        for part in &mut self.parts {
            // SAFETY: both are valid, as the callers have promised, and the room is nobody else's.
            unsafe { room.copy_from_nonoverlapping(part.cast(), part.len()) };
            *part = slice_from_raw_parts(room, part.len());
            room = room.wrapping_add(part.len());
        }
    }

    /// Where these bytes of the reply's data go, in pieces that are not empty.
    pub fn room(&self, bytes: Range<usize>) -> impl Iterator<Item = *mut [u8]> {
        let bundled = self.bundle.as_ref().map_or(&[][..], |bundle| &bundle.elements);
        let pieces = bundled.iter().map(Elements::room).chain([self.into]).scan(0, move |end, into| {
            let start = std::mem::replace(end, *end + into.len());
            let [from, to] = [bytes.start, bytes.end].map(|at| at.clamp(start, *end) - start);
            (start < bytes.end)
                .then(|| slice_from_raw_parts_mut(into.cast::<u8>().wrapping_add(from), to.saturating_sub(from)))
        });
        pieces.filter(|piece| !piece.is_empty())
    }

    /// Passes the frame's bytes from `start` on to `emit`, in at most [`MAX_PIECES`] pieces, which stay valid until the transfer
    /// is moved or stamped. It stops `limit_bytes` into the body, and sums what it passes: the kernel then finds those
    /// bytes in the cache. `emit` is also told whether to pack them.
    pub fn frame(&mut self, start: usize, limit_bytes: usize, mut emit: impl FnMut(*const [u8], bool)) {
        if start < HEADER_BYTES {
            emit(&self.header.as_bytes()[start..], false);
        }
        let start = start.saturating_sub(HEADER_BYTES);
        let end = start + limit_bytes;
        let list = self.fields.as_ref().map_or(self.parts[0], |fields| fields.as_slice().as_bytes());
        let mut part_start = 0;
        let bundled = self.bundle.iter().flat_map(|it| {
            [&raw const *it.parts.as_bytes()].into_iter().chain(it.elements.iter().map(Elements::offset_bytes))
        });
        for part in bundled.chain([list, self.parts[1], self.parts[2]]).filter(|part| !part.is_empty()) {
            // SAFETY: as `new`'s caller promised.
            let part = unsafe { &*part };
            let within = |position: usize| position.saturating_sub(part_start).min(part.len());
            if within(self.summed_bytes) < within(end) {
                self.checksum.add(&part[within(self.summed_bytes)..within(end)]);
                self.summed_bytes = part_start + within(end);
            }
            if within(start) < within(end) {
                emit(&part[within(start)..within(end)], self.is_packed_write);
            }
            part_start += part.len();
        }
        if part_start > 0 && end >= part_start {
            self.checksum_bytes = self.checksum.value().to_le_bytes();
            emit(&self.checksum_bytes[start.saturating_sub(part_start)..], false);
        }
    }
}

impl Payload for Transfer {
    type Gather = Elements;

    fn is_write(&self) -> bool {
        self.shape.is_write
    }

    fn bytes(&self) -> u32 {
        self.shape.count * self.shape.width
    }

    fn stamp(&mut self, slab: SlabId, epoch: Epoch, version: Version, tag: u32) {
        let request = data::Request { slab, epoch, version, tag, class: self.class, shape: self.shape };
        self.header = Header::new(&request);
        (self.is_packed_write, self.undecided) = (false, self.shape.is_write.then_some(request));
        (self.checksum, self.summed_bytes) = (Checksum::default(), 0);
    }

    fn bundle(parts: &[Part<Elements>], tag: u32) -> Self {
        let Part { mut id, mut epoch, version, gather: first } = parts[0];
        let (width, offsets) = (first.width, slice_from_raw_parts(first.offsets, first.count as usize));
        // SAFETY: as the maker of the elements promised.
        let mut transfer =
            unsafe { Self::new(first.slab, Op::Gather { width, offsets, into: first.room() }, Class::Demand) };
        if parts.len() > 1 {
            let listed = |part: &Part<Elements>| data::Part {
                slab: part.id.0.into(),
                version: part.version.0.into(),
                epoch: part.epoch.0.into(),
                count: part.gather.count.into(),
            };
            transfer.shape.count = parts.iter().map(|part| part.gather.count).sum();
            transfer.shape.fields = u8::try_from(parts.len()).expect("a bundle has few parts");
            let elements = parts.iter().map(|part| part.gather).collect();
            transfer.bundle = Some(Bundle { parts: parts.iter().map(listed).collect(), elements });
            (transfer.into, transfer.parts, id, epoch) = (NOTHING, [NOTHING.cast_const(); 3], SlabId(0), Epoch(0));
        }
        transfer.stamp(id, epoch, version, tag);
        transfer
    }
}
