//! The compiler pass: analyses and rewrites the loops of unchanged programs, on LLVM IR.

mod canonicalise;
mod codegen;
mod module;

pub use canonicalise::canonicalise;
pub use module::{LlvmError, Module};
