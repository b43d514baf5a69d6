//! A selection of fields from a row.

use zerocopy::{FromBytes, Immutable, IntoBytes, KnownLayout};

/// The most fields that one request selects.
pub const MAX_FIELDS: usize = 16;

/// A range of bytes in a row.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, FromBytes, IntoBytes, Immutable, KnownLayout)]
#[repr(C)]
pub struct Field {
    /// Bytes from the row's start.
    pub offset: u16,
    /// Bytes in the field.
    pub width: u16,
}

/// One to [`MAX_FIELDS`] fields, held inline.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Fields {
    count: usize,
    fields: [Field; MAX_FIELDS],
}

impl Fields {
    /// `None` if there are no fields or too many, or if one is empty.
    pub fn new(selected: &[Field]) -> Option<Self> {
        if selected.is_empty() || selected.iter().any(|field| field.width == 0) {
            return None;
        }
        let mut fields = [Field::default(); MAX_FIELDS];
        fields.get_mut(..selected.len())?.copy_from_slice(selected);
        Some(Self { count: selected.len(), fields })
    }

    /// The fields, in the order of their columns.
    pub fn as_slice(&self) -> &[Field] {
        &self.fields[..self.count]
    }

    /// The selected bytes of one row.
    pub fn row_bytes(&self) -> usize {
        self.as_slice().iter().map(|field| usize::from(field.width)).sum()
    }

    /// Bytes from a row's start to the end of its last selected byte.
    pub fn reach_bytes(&self) -> usize {
        self.as_slice().iter().map(|field| usize::from(field.offset) + usize::from(field.width)).max().unwrap_or(0)
    }
}
