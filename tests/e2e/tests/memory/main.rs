//! Far memory behaves as local memory does, in programs that are not tuned.

mod advice;
mod allocators;
mod callers;
mod debugging;
mod footprint;
mod jobs;
mod mappings;
mod references;
mod runtimes;
mod stand_ins;
mod stock_programs;
mod wrappers;
