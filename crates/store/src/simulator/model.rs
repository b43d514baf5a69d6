//! What the job has written, and so what it may read. A slab is a few cells, and each write numbers those it sets.

use farside_wire::{Epoch, SlabId, Version};
use fastrand::Rng;

use crate::protocol::{Part, Payload, Slab};

pub const CELLS: usize = 6;
/// The most reads in a round.
pub const MAX_PARTS: usize = 4;

/// Who wrote a cell, and their how-manyth write to it this was. Never written, it is all zeros.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Value {
    owner: usize,
    version: u32,
}

impl Value {
    pub const BYTES: usize = size_of::<usize>() + size_of::<u32>();

    pub fn to_bytes(self) -> Vec<u8> {
        [&self.owner.to_le_bytes()[..], &self.version.to_le_bytes()].concat()
    }

    pub fn from_bytes(bytes: &[u8]) -> Self {
        let (owner, version) = (bytes.first_chunk().unwrap(), bytes[..Self::BYTES].last_chunk().unwrap());
        Self { owner: usize::from_le_bytes(*owner), version: u32::from_le_bytes(*version) }
    }
}

pub type Cells = [Value; CELLS];

/// A request's token, slab, epoch and version.
pub type Addressed = (u64, SlabId, Epoch, Version);

/// A request.
#[derive(Clone, Copy, Debug)]
pub struct Frame {
    pub token: u64,
    pub slab: SlabId,
    pub epoch: Epoch,
    pub version: Version,
    pub tag: u32,
    /// Its size as far as credit goes.
    pub bytes: u32,
    /// What a write sets. A read reads all cells.
    pub writes: Option<[Option<Value>; CELLS]>,
    /// If it is a bundle, its reads.
    pub parts: Option<[Option<Addressed>; MAX_PARTS]>,
}

impl Frame {
    /// All that it stands for.
    pub fn each(&self) -> Vec<Addressed> {
        self.parts.map_or(vec![(self.token, self.slab, self.epoch, self.version)], |parts| {
            parts.into_iter().flatten().collect()
        })
    }
}

impl Payload for Frame {
    type Gather = Self;

    fn is_write(&self) -> bool {
        self.writes.is_some()
    }

    fn bytes(&self) -> u32 {
        self.bytes
    }

    fn stamp(&mut self, slab: SlabId, epoch: Epoch, version: Version, tag: u32) {
        (self.slab, self.epoch, self.version, self.tag) = (slab, epoch, version, tag);
    }

    fn bundle(parts: &[Part<Self>], tag: u32) -> Self {
        let each =
            std::array::from_fn(|index| parts.get(index).map(|it| (it.gather.token, it.id, it.epoch, it.version)));
        let (Part { id: slab, epoch, version, gather }, bytes) =
            (parts[0], parts.iter().map(|part| part.gather.bytes).sum());
        Self { slab, epoch, version, tag, bytes, parts: (parts.len() > 1).then_some(each), ..gather }
    }
}

/// One slab, from its reservation on.
#[derive(Debug)]
pub struct Model {
    pub slab: Slab,
    /// False once it is released, or a write to it has failed: nothing is promised then.
    pub is_checked: bool,
    pub is_released: bool,
    owner: usize,
    submitted: [u32; CELLS],
    pub completed: [u32; CELLS],
    /// The channel that last wrote each cell. Another may write it only when those writes have completed.
    writers: [usize; CELLS],
    /// How many writes to each cell have been withdrawn since one last completed. A copy may have those or not.
    withdrawn: [u32; CELLS],
}

impl Model {
    pub fn new(slab: Slab, owner: usize) -> Self {
        let (submitted, completed, writers) = Default::default();
        Self { slab, is_checked: true, is_released: false, owner, submitted, completed, writers, withdrawn: [0; CELLS] }
    }

    pub fn begin_write(&mut self, channel: usize, rng: &mut Rng) -> [Option<Value>; CELLS] {
        std::array::from_fn(|cell| {
            let is_free = self.writers[cell] == channel || self.is_at_rest(cell);
            (is_free && rng.bool()).then(|| {
                (self.writers[cell], self.submitted[cell]) = (channel, self.submitted[cell] + 1);
                Value { owner: self.owner, version: self.submitted[cell] }
            })
        })
    }

    fn is_at_rest(&self, cell: usize) -> bool {
        self.submitted[cell] == self.completed[cell] + self.withdrawn[cell]
    }

    /// Whether a write that has just begun is the only one in flight to each of its cells, as a line's write-back is.
    pub fn is_alone(&self, writes: &[Option<Value>; CELLS]) -> bool {
        (0..CELLS).all(|it| writes[it].is_none() || self.submitted[it] == self.completed[it] + self.withdrawn[it] + 1)
    }

    pub fn withdraw_write(&mut self, writes: &[Option<Value>; CELLS]) {
        for (withdrawn, write) in self.withdrawn.iter_mut().zip(writes) {
            *withdrawn += u32::from(write.is_some());
        }
    }

    pub fn complete_write(&mut self, writes: &[Option<Value>; CELLS]) {
        for (cell, write) in writes.iter().enumerate() {
            if let Some(Value { version, .. }) = *write {
                let due = self.completed[cell] + std::mem::take(&mut self.withdrawn[cell]) + 1;
                assert!(version == due || !self.is_checked, "writes completed out of order");
                self.completed[cell] = version;
            }
        }
    }

    /// Checks that the cells are this slab's, and no older than `floor`.
    pub fn check(&self, cells: &Cells, floor: &[u32; CELLS], what: &str) {
        assert!(
            !self.is_checked || self.accepts(cells, floor),
            "{what} has {cells:?}, with {floor:?} acknowledged: {self:?}"
        );
    }

    pub fn accepts(&self, cells: &Cells, floor: &[u32; CELLS]) -> bool {
        cells.iter().enumerate().all(|(cell, value)| {
            let is_ours = value.owner == self.owner || value.version == 0;
            is_ours && (floor[cell]..=self.submitted[cell]).contains(&value.version)
        })
    }
}
