//! The lent memory, how records lie in it, and the loops that copy bytes in and out.

pub mod access;
pub mod bulk;
pub mod layout;
pub mod memory;
#[cfg(feature = "regenerating")]
pub mod regenerating;
