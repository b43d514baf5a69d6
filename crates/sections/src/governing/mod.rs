//! The runtime's half of the governor: the [ways] in which nests run, and the [meter] whose reports it goes by.

pub mod footprint;
pub mod meter;
pub mod overstay;
pub mod resizing;
pub mod ways;
