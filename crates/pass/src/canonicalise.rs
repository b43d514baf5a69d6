//! Brings a module to the form that the profiler and the rewrites both start from.

use crate::module::{LlvmError, Module};

/// Inlines what loops call, and leaves loops scalar, rolled, and in loop-simplify and LCSSA form.
///
/// The result depends on the input alone, so an access has the same place in it every time.
pub fn canonicalise(module: &Module) -> Result<(), LlvmError> {
    module.run_passes("thinlto-pre-link<O3>,elim-avail-extern,globaldce,function(loop-simplify,lcssa)")
}
