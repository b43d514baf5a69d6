//! Paging by the run: which pages of a program that gets its data by faults come in together, and which leave first.
//!
//! A column store keeps extents of 20 KiB to 2 MiB among unrelated ones, so a line is too coarse a unit for either choice.
//!
//! | Module | Decides | From |
//! |---|---|---|
//! | [`fetch`] | how many pages a fault takes | what is mapped beside it, and where extents end |
//! | [`extents`] | where extents end | a sample of each page that is written back |
//! | [`ghosts`] | how hot a run is | how soon after its eviction it was wanted back |
//! | [`ages`] | which runs leave | their ages, weighed by their heat |
//! | [`victims`] | which line gives up memory, and how much is kept free or fetched ahead | what each line is used for, and since when |
//! | [`files`] | when mapped files give way | their size, and the heap's evictions |
//!
//! journal/paging-by-the-run.md has the measurements.

pub mod ages;
pub mod extents;
pub mod fetch;
pub mod files;
pub mod ghosts;
mod page_set;
pub mod sweeps;
pub mod victims;

pub use page_set::{LINE_PAGES, PageSet};
