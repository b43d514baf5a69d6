//! A program's arrays, and who may touch what in each phase. Freedom from races follows from the roles alone.

use fastrand::Rng;

/// A heap array of records.
pub struct Array {
    pub field_bits: Vec<u64>,
    /// Without padding, so that fields straddle pages and lines.
    pub is_packed: bool,
    pub length: u64,
}

impl Array {
    pub fn random(rng: &mut Rng) -> Self {
        let field_count = pick(rng, &[1, 1, 1, 2, 3, 5, 9, 20]);
        let field_bits = (0..field_count).map(|_| pick(rng, &[8, 16, 32, 32, 32, 64, 64, 64, 64, 128])).collect();
        let mut array = Self { field_bits, is_packed: rng.u8(..5) == 0, length: 0 };
        // From one that shares an arena to one that cannot be pinned.
        let kibibytes = pick(rng, &[200, 3_000, 6_000, 12_000, 24_000, 24_000, 40_000]);
        array.length = kibibytes * 1024 / array.record_bytes() + rng.u64(..1000);
        array
    }

    /// One that cannot be pinned, and whose first field is an atomic word.
    pub fn large(rng: &mut Rng) -> Self {
        let field_bits = pick(rng, &[&[64][..], &[32], &[32, 32], &[64, 16, 32]]).to_vec();
        let mut array = Self { field_bits, is_packed: false, length: 0 };
        array.length = 40_000 * 1024 / array.record_bytes() + rng.u64(..1000);
        array
    }

    pub fn record_bytes(&self) -> u64 {
        let alignment = |bits: u64| if self.is_packed { 1 } else { bits / 8 };
        let end = self.field_bits.iter().fold(0u64, |end, &bits| end.next_multiple_of(alignment(bits)) + bits / 8);
        end.next_multiple_of(self.field_bits.iter().map(|&bits| alignment(bits)).max().unwrap_or(1))
    }

    pub fn can_be_atomic(&self, field: usize) -> bool {
        !self.is_packed && self.field_bits[field] <= 64
    }
}

/// How a phase's threads share an array.
#[derive(Clone, Copy, PartialEq)]
pub enum Role {
    /// Anyone reads; nobody writes.
    Shared,
    /// Each thread has a contiguous share to itself. Shares change hands between rounds.
    Blocks,
    /// As blocks, but neighbouring records belong to different threads.
    Interleaved,
    /// As blocks, but nobody writes the first field, and anyone may read it.
    Keyed,
    /// Anyone adds atomically; nobody looks.
    Atomic,
    /// Anyone adds under the lock; nobody looks.
    Locked,
}

impl Role {
    pub fn random(rng: &mut Rng, array: &Array) -> Self {
        use Role::*;
        match pick(
            rng,
            &[Shared, Shared, Shared, Shared, Blocks, Blocks, Blocks, Blocks, Interleaved, Keyed, Atomic, Locked],
        ) {
            Atomic if !array.can_be_atomic(0) => Shared,
            Keyed if array.field_bits.len() == 1 => Blocks,
            role => role,
        }
    }

    pub fn is_owned(self) -> bool {
        matches!(self, Self::Blocks | Self::Interleaved | Self::Keyed)
    }

    pub fn is_readable(self) -> bool {
        self == Self::Shared || self.is_owned()
    }

    /// Whether the bytes of a record may be written without regard to its fields.
    pub fn owns_whole_records(self) -> bool {
        matches!(self, Self::Blocks | Self::Interleaved)
    }
}

/// A pointer that a phase is given. Two views of one array alias, and the compiler cannot tell.
#[derive(Clone)]
pub struct View {
    pub array: usize,
    pub role: Role,
    /// The expression for its first record.
    pub start: String,
    /// How many records one thread may choose from.
    pub extent: u64,
}

/// One of `choices`. Repeating a choice makes it likelier.
pub fn pick<T: Copy>(rng: &mut Rng, choices: &[T]) -> T {
    choices[rng.usize(..choices.len())]
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn records_are_laid_out_as_in_c() {
        let bytes = |is_packed| Array { field_bits: vec![8, 64, 16], is_packed, length: 1 }.record_bytes();
        assert_eq!((bytes(false), bytes(true)), (24, 11));
    }
}
