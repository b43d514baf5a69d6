//! The compiler pass: analyses and rewrites the loops of unchanged programs, on LLVM IR.

pub mod analysis;
mod binding;
mod canonicalise;
mod codegen;
mod effort;
mod frames;
mod growth;
mod instrument;
pub mod ir;
mod library;
mod module;
mod partition;
mod rewrite;
mod settle;
mod shield;
mod stable_sort;
mod stock_order;

pub use canonicalise::{MAX_CALLEE_INSTRUCTIONS, canonicalise};
pub use frames::cycles::{Calls, Cycles};
pub use frames::{expect_inlining_by_link, frozen::thaw, plain::add_choices};
pub use growth::rusts::GrowthPaths;
pub use instrument::{cover, instrument, mark_sites, tag_sites};
pub use module::{LlvmError, Module};
pub use partition::Partition;
pub use rewrite::{Spoilt, fit_for_library, rewrite};
pub use settle::{
    folded_by_link, forget_types, has_floats, has_open_calls, make_copies_private, settle, with_folded_calls,
};
pub use stock_order::{StockBuild, has_open_orders, note_stock_orders, numbered_copy};
